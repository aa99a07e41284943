package antientropy

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/state"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
	"emberline/internal/wire"
)

// A fedLog is a history with a feed, and a count of the commits that have been coded for its camps.
type fedLog struct {
	*Feed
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
	return &fedLog{Feed: NewFeed(history, bayou.BlockEntriesMax/2), t: t, segment: 200, frames: map[string]bool{}}
}

func (l *fedLog) head() bayou.CSN { return bayou.CSN(len(l.entries)) }

// grow appends blocks of 20 commits by one stream. A segment has 200 at first, as it would with long notes.
func (l *fedLog) grow(commits int, stream bayou.Stream) {
	result := (&state.Result{Outcome: state.Applied, By: "ana"}).Encode()
	for range commits / 20 {
		first := len(l.entries)
		for n := first; n < first+20; n++ {
			l.entries = append(l.entries, bayou.Entry{Name: bayou.Name{Stream: stream, Seq: uint64(n + 1)}, ID: fmt.Sprint("a:", n), Result: result})
		}
		l.history.Append(bayou.Block{First: bayou.CSN(first + 1), Entries: l.entries[first:], Seal: bayou.Seal{EndsSegment: len(l.entries)%l.segment == 0}})
	}
}

// A camp is the far end of a link.
type camp struct {
	log     *fedLog
	cursor  *cursor
	head    bayou.CSN
	own     []bayou.Stream
	encoder wire.Encoder
	decoder wire.Decoder

	frames, shared int // the latter counts commits
}

func (l *fedLog) campAt(head bayou.CSN, own ...bayou.Stream) *camp {
	return &camp{log: l, cursor: l.newCursor(), head: head, own: own, encoder: wire.Encoder{Far: true}}
}

// fetch takes one turn of the link, checks what arrives, and reports whether anything did.
func (c *camp) fetch() bool {
	l := c.log
	if c.head == l.head() {
		return false
	}
	messages, last, err := c.cursor.read(&Commits{After: c.head, UpTo: l.head(), own: c.own, nextBeat: l.beat + 1})
	for _, m := range messages {
		frame := c.encoder.Encode(m)
		decoded, err := c.decoder.Decode(frame)
		b, _ := decoded.(wire.Commits)
		if err != nil || b.First != c.head+1 || !slices.Equal(b.Entries, l.entries[c.head:b.Last()]) {
			l.t.Errorf("the commits after %d arrive wrong: %v", c.head, err)
			return false
		}
		_, shared := m.(wire.Shared)
		if c.head, c.frames = b.Last(), c.frames+1; shared {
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
		l.beat++
		for _, c := range camps {
			c.fetch()
		}
	}
}

func TestTheLogIsCodedAboutOnceForManyCamps(t *testing.T) {
	for _, c := range []struct{ segment, apart, most int }{{1000, 777, 180_000}, {200, 1777, 200_000}} {
		l := newFedLog(t)
		l.segment = c.segment
		l.grow(140_000, 1)
		var camps []*camp
		for i := range 8 {
			camps = append(camps, l.campAt(bayou.CSN(i*c.apart)))
		}
		if l.catchUp(camps...); l.coded > c.most {
			t.Errorf("%+v: %d commits were coded for a log of %d", c, l.coded, l.head())
		}
	}
}

func TestALinkThatIsAloneKeepsItsOwnModel(t *testing.T) {
	l := newFedLog(t)
	l.grow(30_000, 1)
	for range 2 {
		c := l.campAt(4000)
		if l.catchUp(c); c.shared > 0 {
			t.Errorf("%d commits came in spans", c.shared)
		}
	}
}

func TestACampsBacklogIsCodedByItsOwnLink(t *testing.T) {
	l := newFedLog(t)
	l.grow(40_000, 1)
	l.grow(20_000, 2)
	l.grow(20, 3)
	large, small, none := l.campAt(0, 2), l.campAt(0, 3), l.campAt(0)
	if l.catchUp(large, small, none); large.shared < 15_000 || large.shared > 35_000 || small.shared != none.shared || none.shared < 50_000 {
		t.Errorf("the camps got %d, %d and %d commits in spans", large.shared, small.shared, none.shared)
	}
}

func TestLiveLinksShareOneFrameInABeat(t *testing.T) {
	followLive(t, 1000)
	followLive(t, 200)
}

func followLive(t *testing.T, segment int) {
	l := newFedLog(t)
	l.segment = segment
	camps := []*camp{l.campAt(0), l.campAt(0), l.campAt(0), l.campAt(0), l.campAt(0)}
	const beats = 400
	for range beats {
		l.beat++
		for _, c := range camps {
			l.grow(20, 1) // the head moves on between their turns
			if c.fetch(); l.head()-c.head > 200 {
				t.Fatalf("a camp is at %d of %d", c.head, l.head())
			}
		}
	}
	if l.coded > 2*len(l.entries) || camps[4].frames > beats+len(l.entries)/segment { // the end of a segment cuts one too
		t.Errorf("%d commits were coded for a log of %d, in %d frames", l.coded, l.head(), camps[4].frames)
	}
}

func TestAPeerThatGetsCommitsElsewhereLeavesItsSpan(t *testing.T) {
	l := newFedLog(t)
	l.grow(40_000, 1)
	a, b := l.campAt(0), l.campAt(0)
	for a.shared == 0 && a.fetch() && b.fetch() {
	}
	a.head += 1234
	if l.catchUp(a, b); a.shared < 25_000 {
		t.Errorf("only %d commits came in spans", a.shared)
	}
}

func TestSpansAreForgottenAfterAReturn(t *testing.T) {
	l := newFedLog(t)
	l.grow(20_000, 1)
	c := l.campAt(0)
	l.catchUp(c, l.campAt(0))
	kept := l.spans.Len()
	l.beat += spanKeptFor
	for range kept {
		l.grow(20, 1)
		l.catchUp(c)
	}
	if kept == 0 || l.spans.Len() > 0 {
		t.Errorf("%d of %d spans are still kept", l.spans.Len(), kept)
	}
}

func TestLinksReadAFeedAtOnce(t *testing.T) {
	l := newFedLog(t)
	l.grow(40_000, 1)
	var links sync.WaitGroup
	for range 4 {
		links.Go(func() {
			c := l.campAt(0, 2)
			for c.fetch() {
			}
			if c.head != l.head() {
				t.Errorf("a camp stops at %d", c.head)
			}
		})
	}
	links.Wait()
}

func TestReceiptsAreFoundBeyondPagesWithoutAny(t *testing.T) {
	l := newFedLog(t)
	for _, others := range []int{1020, 5000, 30_000} {
		l.grow(others, 1)
		l.grow(20, 2)
	}
	e := &Excerpt{feed: l.Feed, streams: []bayou.Stream{2}, sign: func(*wire.Receipts) {}, upTo: l.head(), sent: bayou.Vector{}, last: bayou.Vector{2: uint64(l.head())}}
	m, err := e.message()
	if err != nil || len(m.List) != 60 || m.List[0].Commit != 1021 || m.Last() != l.head() {
		t.Errorf("%d receipts were found: %v", len(m.List), err)
	}
}

func TestALinkGoesOnUnaskedOnlyWhileItsPeerIsFarBehind(t *testing.T) {
	l := newFedLog(t)
	l.grow(20_000, 1)
	for _, kind := range []Kind{Near, Far} {
		out, last := Outgoing{Messages: []wire.Message{wire.Status{}}, Commits: &Commits{History: l.history, UpTo: l.head(), Kind: kind}}, bayou.CSN(0)
		for want := 2; out.Commits != nil; out, want = out.Rest(last), 1 {
			after := last
			messages, end, err := out.Read()
			if last = end; err != nil || len(messages) != want || out.Commits.After != after {
				t.Fatalf("%d messages follow commit %d, after %d: %v", len(messages), out.Commits.After, after, err)
			}
		}
		if last+gatheredCommitsMax < l.head() {
			t.Errorf("it has stopped at commit %d", last)
		}
	}
	if rest := (Outgoing{Commits: &Commits{UpTo: l.head(), Kind: Group}}).Rest(1); rest.Commits != nil {
		t.Error("a voter's heartbeats wait")
	}
}
