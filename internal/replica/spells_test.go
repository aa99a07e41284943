package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"emberline/internal/topology"
	"emberline/internal/wire"
)

// backlog gives the replica so many tentative writes of a size.
func (g *rig) backlog(writes, size int) {
	for i := range writes {
		g.log.Accept(fmt.Sprint("b:", i), strings.Repeat("x", size), time.Unix(1e9, 0))
	}
}

func (g *rig) dialOffice() *Link {
	l := g.Open(office.Name, office.Role, keyOf(office.Name), &topology.Target{Addr: "afar:1", Uplink: true})
	g.Effects()
	return l
}

// answeredBy has the office greet a link.
func (g *rig) answeredBy(l *Link, hello wire.Hello) {
	for _, m := range []wire.Message{hello, wire.Status{Commit: hello.Commit, Hops: 1, Primary: "office"}, wire.Have{}} {
		g.must(g.Receive(l, m))
	}
	g.Effects()
}

// offered returns the writes that the link sends next.
func (g *rig) offered(l *Link) wire.Writes {
	for _, m := range g.Outbox(l).Messages {
		if writes, ok := m.(wire.Writes); ok {
			return writes
		}
	}
	return nil
}

// A megabyte takes a satellite uplink over three seconds, and is lost if the spell ends first.
func TestLongWritesGoUpInShortMessagesWithoutAPause(t *testing.T) {
	const writes, size = 3000, 1000
	g := newLaptop(t)
	g.backlog(writes, size)
	l := g.dialOffice()
	g.answeredBy(l, wire.Hello{Self: office})
	for sent := 0; sent < writes; {
		n := len(g.offered(l))
		if sent += n; n == 0 || n*size > 300<<10 {
			t.Fatalf("a message of %d writes brings the count to %d", n, sent)
		}
	}
}

func TestUploadDoesNotStartOverInEachSpellOfADownload(t *testing.T) {
	for name, behind := range map[string]bool{"behind": true, "caught up": false} {
		g, hello := newLaptop(t), wire.Hello{Self: office}
		if behind {
			hello.Commit = catchingUpLag
		}
		g.backlog(earlyWritesMax, 20)
		l := g.dialOffice()
		if g.answeredBy(l, hello); g.offered(l) == nil {
			t.Fatalf("%s: nothing goes up", name)
		}
		g.Close(l)
		g.pass(2*uploadForgotten, nil)
		if early := g.offered(g.dialOffice()); (early == nil) != behind {
			t.Errorf("%s: %d writes go before the voter has said what it holds", name, len(early))
		}
	}
}

func TestAHaulerSoonGivesUpASilentLinkIfANewOneIsCheap(t *testing.T) {
	const drop = 5 * time.Second // after which TCP would wait nearly three more
	for name, c := range map[string]struct {
		roundTrip time.Duration
		hello     wire.Hello
		outlasts  bool
	}{
		"hauling on leo": {50 * time.Millisecond, wire.Hello{Self: office, Commit: catchingUpLag}, false},
		"idle on leo":    {50 * time.Millisecond, wire.Hello{Self: office}, true},
		"hauling on geo": {600 * time.Millisecond, wire.Hello{Self: office, Commit: catchingUpLag}, true},
	} {
		g := newLaptop(t)
		l := g.dialOffice()
		g.now += c.roundTrip
		g.answeredBy(l, c.hello)
		g.pass(2*haulLinger, nil)
		if silence := g.Outbox(l).Silence; silence <= farTiming.heartbeat || (silence > drop) != c.outlasts {
			t.Errorf("%s: the link may be silent for %v", name, silence)
		}
	}
}
