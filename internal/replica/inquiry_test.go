package replica

import (
	"testing"
	"time"

	"emberline/internal/partner"
	"emberline/internal/wire"
)

// underServer returns a laptop whose only link is to its server, which claims to be so far from the primary.
func underServer(t *testing.T, hops uint8) (*rig, *Link) {
	g := newLaptop(t)
	l := g.Open(server.Name, server.Role, keyOf(server.Name), &partner.Target{Local: true})
	status := wire.Status{Hops: hops, Ready: true, Primary: office.Name}
	for _, m := range []wire.Message{wire.Hello{Self: server}, status, wire.Have{}, wire.Members{List: []wire.Member{office}}} {
		g.must(g.Receive(l, m))
	}
	return g, l
}

// inquiriesOver keeps the link alive for some time, and returns when the laptop inquired.
func (g *rig) inquiriesOver(d time.Duration, l *Link, answered bool) (at []time.Duration) {
	for began := g.now; g.now-began < d; g.now += time.Second {
		g.must(g.Receive(l, l.status))
		if g.Tick(); g.Effects().Inquire == nil {
			continue
		}
		if at = append(at, g.now-began); answered {
			g.Answered(nil)
		}
	}
	return at
}

func TestLaptopInquiresSoonEnoughAndSeldomEnough(t *testing.T) {
	for name, c := range map[string]struct {
		hops             uint8
		writes, answered bool
		over             time.Duration
		first, gapMax    time.Duration
		countMax         int
	}{
		"cut off":               {partner.NoRoute, true, false, time.Hour, inquireLost, inquireEvery, 360},
		"with no primary":       {partner.NoRoute, false, true, time.Hour, inquireLost, inquireBackoffMax, 20},
		"lied to, with a write": {2, true, true, time.Hour, inquireStalled, inquireBackoffMax, 20},
		"idle":                  {2, false, true, 7 * time.Hour, inquireAnyway, inquireAnyway, 2},
	} {
		g, l := underServer(t, c.hops)
		if c.writes {
			must(g.Submit(new(Session), []Submission{{ID: "own:1", Body: cancelBody}}))
		}
		at := g.inquiriesOver(c.over, l, c.answered)
		if len(at) == 0 || len(at) > c.countMax || at[0] < c.first || at[0] > c.first+2*inquiryLookEvery {
			t.Fatalf("%s: it inquired at %v", name, at)
		}
		for i, next := range append(at[1:], c.over) {
			if next-at[i] > c.gapMax {
				t.Errorf("%s: no inquiry from %v to %v", name, at[i], next)
			}
		}
	}
}

func TestOnlyAVotersAnswerDeposesAServer(t *testing.T) {
	g, l := underServer(t, 2)
	revoked := wire.Inquiry{keyOf(server.Name)}
	for _, from := range []*Link{g.greeted(thief), g.Open("stranger", wire.Laptop, keyOf("stranger"), nil)} {
		if err := g.Receive(from, revoked); err == nil || l.closed {
			t.Errorf("a laptop's word gives %v, and the link is closed: %v", err, l.closed)
		}
	}
	if g.Answered(revoked); !l.closed || g.Open(server.Name, server.Role, keyOf(server.Name), nil) != nil {
		t.Error("the server still gets a link")
	}
}
