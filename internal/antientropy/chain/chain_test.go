package chain

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
	"emberline/internal/wire"
)

const testStretch, beat = 32 << 10, 140 * time.Millisecond

// A fedLog is a history with a chain, and a count of the commits that have been coded for its camps.
type fedLog struct {
	*Chain
	t       *testing.T
	entries []bayou.Entry
	beat    time.Duration
	segment int // commits

	mu     sync.Mutex
	coded  int
	frames map[string]bool
}

func newFedLog(t *testing.T) *fedLog {
	history, err := store.OpenHistory(new(storetest.Memory), 10)
	if err != nil {
		t.Fatal(err)
	}
	return &fedLog{Chain: New(history, testStretch), t: t, segment: 200, frames: map[string]bool{}}
}

func (l *fedLog) head() bayou.CSN { return bayou.CSN(len(l.entries)) }

// grow appends blocks of 20 commits. A segment has 200 at first, as it would with long notes.
func (l *fedLog) grow(commits int) {
	result := (&schema.Result{Outcome: schema.Applied, By: "ana"}).Encode()
	id := func(n int) string { return fmt.Sprintf("%016x", uint64(n)*0x9e3779b97f4a7c15) } // about as dear as a real commit
	for range commits / 20 {
		first := len(l.entries)
		for n := first; n < first+20; n++ {
			l.entries = append(l.entries, bayou.Entry{Name: bayou.Name{Stream: 1, Seq: uint64(n + 1)}, ID: id(n), Result: result})
		}
		l.history.Append(bayou.Block{First: bayou.CSN(first + 1), Entries: l.entries[first:], Seal: bayou.Seal{EndsSegment: len(l.entries)%l.segment == 0}})
	}
}

// A camp is the far end of a link.
type camp struct {
	log     *fedLog
	reader  *Reader
	head    bayou.CSN
	waiting uint32
	link    uint16
	encoder wire.Encoder
	decoder wire.Decoder

	frames        int
	moved         bool // the link has brought something new
	shared        int  // commits
	bytes, wasted int  // the latter are of frames that brought nothing new
}

func (l *fedLog) campAt(head bayou.CSN) *camp {
	return &camp{log: l, reader: l.NewReader(), head: head, link: release.LinkMax, encoder: wire.Encoder{Far: true}}
}

// fetch takes one turn of the link, checks what arrives, and reports whether anything did.
func (c *camp) fetch() bool {
	l := c.log
	if c.head == l.head() {
		return false
	}
	messages, last, err := c.reader.Read(Due{After: c.head, UpTo: l.head(), Link: c.link, Waiting: c.waiting, NextBeat: l.beat + beat})
	for _, m := range messages {
		frame := c.encoder.Encode(m)
		decoded, err := c.decoder.Decode(frame)
		b, _ := decoded.(wire.Commits)
		if err != nil || b.First > c.head+1 || !slices.Equal(b.Entries, l.entries[b.First-1:b.Last()]) {
			l.t.Errorf("the commits after %d arrive wrong: %v", c.head, err)
			return false
		}
		if b.First <= c.head && c.moved && c.waiting == 0 {
			l.t.Errorf("a link that has brought commit %d goes back to %d", c.head, b.First)
		}
		c.moved = c.moved || b.Last() > c.head
		_, shared := m.(wire.Shared)
		if c.bytes += len(frame); b.Last() <= c.head {
			c.wasted += len(frame)
		}
		if c.head, c.frames = max(c.head, b.Last()), c.frames+1; shared {
			c.shared += len(b.Entries)
		}
		l.mu.Lock()
		if !shared || !l.frames[string(frame)] {
			l.coded, l.frames[string(frame)] = l.coded+len(b.Entries), true
		}
		l.mu.Unlock()
	}
	if err != nil || last != c.head {
		l.t.Errorf("commit %d is said to be sent, and %d was: %v", last, c.head, err)
	}
	return len(messages) > 0
}

// catchUp lets the links take turns until all have every commit.
func (l *fedLog) catchUp(camps ...*camp) {
	for !l.t.Failed() && slices.ContainsFunc(camps, func(c *camp) bool { return c.head < l.head() }) {
		l.beat += beat
		for _, c := range camps {
			c.fetch()
		}
	}
}

func TestTheLogIsCodedAboutOnceForManyCamps(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ segment, apart, most int }{{1000, 777, 180_000}, {200, 1777, 200_000}, {1000, 20, 141_000}} {
		l := newFedLog(t)
		l.segment = c.segment
		l.grow(140_000)
		var camps []*camp
		for i := range 8 {
			camps = append(camps, l.campAt(bayou.CSN(i*c.apart)))
		}
		if l.catchUp(camps...); l.coded > c.most {
			t.Errorf("%+v: %d commits were coded for a log of %d", c, l.coded, l.head())
		}
	}
}

func TestASiteThatReturnsAloneKeepsItsOwnModel(t *testing.T) {
	l := newFedLog(t)
	l.grow(70_000)
	large, small, none := l.campAt(4000), l.campAt(4000), l.campAt(4000)
	large.waiting, small.waiting = 200_000, 100
	if l.catchUp(large, small, none); large.shared > 0 || small.shared < 66_000 || none.shared < 66_000 {
		t.Errorf("the camps got %d, %d and %d commits in spans", large.shared, small.shared, none.shared)
	}
}

func TestSitesThatReturnTogetherShareTheChain(t *testing.T) {
	t.Parallel()
	l := newFedLog(t)
	l.grow(70_000)
	var camps []*camp
	for range 12 {
		c := l.campAt(0)
		camps, c.waiting = append(camps, c), 20_000
	}
	if l.catchUp(camps...); l.coded > 71_000 {
		t.Errorf("%d commits were coded for a log of %d", l.coded, l.head())
	}
}

func TestEachLinkVersionHasItsOwnFrames(t *testing.T) {
	l := newFedLog(t)
	l.grow(2000)
	camps := []*camp{l.campAt(0), l.campAt(0), l.campAt(0), l.campAt(0)}
	camps[1].link, camps[3].link = release.LinkStored, release.LinkStored
	if l.catchUp(camps...); len(l.spans) != 2 || l.spans[0].link == l.spans[1].link {
		t.Errorf("there are %d spans", len(l.spans))
	}
}

func TestLiveLinksShareOneFrameInABeat(t *testing.T) {
	for _, segment := range []int{1000, 200} {
		l := newFedLog(t)
		l.segment = segment
		camps := []*camp{l.campAt(0), l.campAt(0), l.campAt(0), l.campAt(0), l.campAt(0)}
		const beats = 400
		for range beats {
			l.beat += beat
			for _, c := range camps {
				l.grow(20) // the head moves on between their turns
				if c.fetch(); l.head()-c.head > 200 {
					t.Fatalf("a camp is at %d of %d", c.head, l.head())
				}
			}
		}
		if l.coded > len(l.entries) || camps[4].frames > beats+len(l.entries)/segment { // the end of a segment cuts one too
			t.Errorf("%d commits were coded for a log of %d, in %d frames", l.coded, l.head(), camps[4].frames)
		}
	}
}

func TestLinksThatKeepOpeningCostLittleWorkAndFewBytes(t *testing.T) {
	t.Parallel()
	l := newFedLog(t)
	l.segment = 1000
	var camps []*camp
	for range 150 {
		camps = append(camps, l.campAt(l.head()))
		l.grow(420)
		l.catchUp(camps...)
	}
	worst := slices.MaxFunc(camps, func(a, b *camp) int { return a.wasted - b.wasted })
	if l.coded > 3*len(l.entries) || worst.wasted > 4*wasteStep {
		t.Errorf("%d commits were coded for a log of %d, and a link wasted %d bytes", l.coded, l.head(), worst.wasted)
	}
}

func TestALinkThatKeepsBreakingMovesOnInEachSpell(t *testing.T) {
	l := newFedLog(t)
	l.grow(40_000)
	l.catchUp(l.campAt(0))
	for at := bayou.CSN(0); at < l.head(); {
		l.beat += 10 * time.Second
		c := l.campAt(at)
		if c.fetch(); c.head == at || c.wasted > wasteMin {
			t.Fatalf("a spell took a camp from %d to %d, and wasted %d bytes", at, c.head, c.wasted)
		}
		at = c.head
	}
}

func TestACampThatIsBehindGetsNoFramesThatWereCutForLiveLinks(t *testing.T) {
	l := newFedLog(t)
	l.segment = 1000
	live := l.campAt(0)
	for range 1500 {
		l.grow(20)
		l.catchUp(live)
	}
	l.beat += time.Minute
	late := l.campAt(0)
	if l.catchUp(late); late.frames > 30 {
		t.Errorf("30 segments came in %d frames", late.frames)
	}
	if n := len(live.reader.span.frames); n > cutsMax {
		t.Errorf("a span has %d frames", n)
	}
}

func TestAPeerThatGetsCommitsElsewhereLeavesItsSpan(t *testing.T) {
	l := newFedLog(t)
	l.grow(40_000)
	a, b := l.campAt(0), l.campAt(0)
	a.fetch()
	a.head += 12_345
	if l.catchUp(a, b); a.shared < 25_000 || a.shared > 28_000 {
		t.Errorf("%d commits came in spans", a.shared)
	}
}

func TestSpansAreForgottenAfterAReturn(t *testing.T) {
	l := newFedLog(t)
	l.grow(70_000)
	c := l.campAt(0)
	l.catchUp(c, l.campAt(0))
	kept := len(l.spans)
	l.beat += spanKeptFor + beat
	l.grow(20)
	if l.catchUp(c); kept == 0 || len(l.spans) > 0 {
		t.Errorf("%d of %d spans are still kept", len(l.spans), kept)
	}
}

func TestCampsFindWhatTheyHaveMissedCodedAlready(t *testing.T) {
	l := newFedLog(t)
	l.segment = 1000
	coder, live := l.NewCoder(0), l.campAt(0)
	codeAhead := func() (steps int) {
		for more := true; more; steps++ {
			more, _ = coder.Step(l.head(), l.beat)
		}
		return steps - 1
	}
	for range 700 {
		l.grow(100)
		l.catchUp(live)
		codeAhead()
	}
	l.beat += 36 * time.Hour
	c := l.campAt(30_000)
	for c.head < 66_000 && c.fetch() {
		if s := c.reader.span; s != nil && c.head > 33_000 && !slices.Contains(l.kept, s) {
			t.Fatalf("commit %d is coded again", c.head)
		}
	}
	if c.frames != 36 {
		t.Errorf("36 segments came in %d frames", c.frames)
	}
	l.grow(40_000)
	c.waiting = 20_000
	if c.fetch(); codeAhead() > 0 {
		t.Error("the log is coded ahead amid a return")
	}
}

func TestLinksReadAChainAtOnce(t *testing.T) {
	l := newFedLog(t)
	l.grow(40_000)
	var links sync.WaitGroup
	for range 4 {
		links.Go(func() {
			c := l.campAt(0)
			for c.fetch() {
			}
			if c.head != l.head() {
				t.Errorf("a camp stops at %d", c.head)
			}
		})
	}
	links.Wait()
}
