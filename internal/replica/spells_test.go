package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// backlog gives the replica so many tentative writes of a size.
func (g *rig) backlog(writes, size int) {
	for i := range writes {
		g.db.log.Accept(fmt.Sprint("b:", i), strings.Repeat("x", size), time.Unix(1e9, 0))
	}
}

// answeredBy has the office greet a link.
func (g *rig) answeredBy(l *Link, hello wire.Hello) {
	for _, m := range []wire.Message{hello, wire.Status{Commit: hello.Commit, Hops: 1, Primary: "office"}, wire.Have{}} {
		g.say(l, m)
	}
}

// offered returns the writes that the link sends next.
func (g *rig) offered(l *Link) wire.Writes {
	return slices.Concat(only[wire.Writes](g.step(Writable{Link: l}).Send.Messages)...)
}

// A megabyte takes a satellite uplink over three seconds, and is lost if the spell ends first.
func TestLongWritesGoUpInShortMessagesWithoutAPause(t *testing.T) {
	const writes, size = 3000, 1000
	g := newLaptop(t)
	g.backlog(writes, size)
	l := g.dial(office)
	g.answeredBy(l, wire.Hello{Self: office})
	for sent := 0; sent < writes; {
		n := len(g.offered(l))
		if sent += n; n == 0 || n*size > 300<<10 {
			t.Fatalf("a message of %d writes brings the count to %d", n, sent)
		}
	}
}

// The writes don't commit here meanwhile, as the download is still far behind.
func TestUploadGoesOnFromWhatTheVoterHoldsInEachSpell(t *testing.T) {
	const writes = 20_000
	g, held := newLaptop(t), uint64(0)
	g.backlog(writes, 20)
	for held < writes {
		l := g.dial(office)
		if first := g.offered(l); len(first) == 0 {
			t.Fatal("nothing goes up before the voter has answered")
		}
		g.say(l, wire.Hello{Self: office, Commit: antientropy.CatchingUpLag}, wire.Status{Commit: antientropy.CatchingUpLag, Hops: 1, Primary: "office"})
		held = max(held, uint64(antientropy.OfferQuota.Writes))
		g.say(l, wire.Have{Names: []bayou.Name{{Stream: g.db.log.Own().Stream, Seq: held}}})
		next := g.offered(l)
		if len(next) == 0 || next[0].Seq != held+1 {
			t.Fatalf("the voter holds %d, and is not sent the next", held)
		}
		held += uint64(len(next))
		g.drop(l)
		g.pass(time.Second, nil)
	}
}

func TestAReturningCampSoonGivesUpASilentLinkIfANewOneIsCheap(t *testing.T) {
	const drop = 5 * time.Second // after which TCP would wait nearly three more
	for name, c := range map[string]struct {
		roundTrip time.Duration
		hello     wire.Hello
		outlasts  bool
	}{
		"returning on leo": {50 * time.Millisecond, wire.Hello{Self: office, Commit: antientropy.CatchingUpLag}, false},
		"idle on leo":      {50 * time.Millisecond, wire.Hello{Self: office}, true},
		"returning on geo": {600 * time.Millisecond, wire.Hello{Self: office, Commit: antientropy.CatchingUpLag}, true},
	} {
		g := newLaptop(t)
		l := g.dial(office)
		g.now += c.roundTrip
		g.answeredBy(l, c.hello)
		g.pass(4*time.Second, nil)
		if silence := g.step(Writable{Link: l}).Send.Silence; silence <= antientropy.Far.Pace().Heartbeat || (silence > drop) != c.outlasts {
			t.Errorf("%s: the link may be silent for %v", name, silence)
		}
	}
}
