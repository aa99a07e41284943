package replica

import (
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// underServer returns a laptop whose only link is to its server, which claims to be so far from the primary.
func underServer(t *testing.T, hops uint8) (*rig, *Link) {
	g := newLaptop(t)
	l := g.Open(server.Name, server.Role, keyOf(server.Name), &topology.Target{Local: true})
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
			g.Answered(wire.Answer{})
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
		"cut off":               {topology.NoRoute, true, false, time.Hour, inquireLost, inquireEvery, 360},
		"with no primary":       {topology.NoRoute, false, true, time.Hour, inquireLost, inquireBackoffMax, 20},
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

// A laptop that has heard no roster can't tell a revoked voter that still votes from a stolen
// one, and believes neither.
func TestVotersThatAreOfNoUseDoNotHoldAnInquiryUp(t *testing.T) {
	g, l := underServer(t, topology.NoRoute)
	for _, name := range []string{"second", "third"} {
		g.learn(wire.Member{Name: name, Site: "afar", Role: wire.Voter, Addr: name})
	}
	var asked []string
	failAll := func() {
		g.must(g.Receive(l, l.status))
		g.now += planEvery
		g.Tick()
		if q := g.Effects().Inquire; q != nil {
			asked = append(asked, q.Voter.Addr)
			g.Unanswered()
		}
	}
	for g.now < inquireLost+4*inquiryLookEvery {
		failAll()
	}
	if slices.Sort(asked); len(slices.Compact(asked)) != 3 {
		t.Fatalf("after %v it has asked only %q", g.now, asked)
	}
	for g.now < time.Hour {
		failAll()
	}
	if most := 3 * int(time.Hour/(inquireEvery/2)); len(asked) > most {
		t.Errorf("with nobody to answer, it made %d attempts in an hour", len(asked))
	}
}

// amongLiars runs an idle laptop whose neighbours, when dialled, all say that nothing has
// happened. Voters answer with their head. It returns those that have been discredited.
func (g *rig) amongLiars(d time.Duration, head bayou.CSN) (discredited []string) {
	liars, claim := []string{"liar-1", "liar-2", "liar-3"}, wire.Status{Hops: 2, Ready: true, Primary: office.Name}
	member := func(name string) wire.Member {
		return wire.Member{Name: name, Site: "here", Role: wire.Laptop, Addr: name}
	}
	g.learn(office, member(liars[0]), member(liars[1]), member(liars[2]))
	for end := g.now + d; g.now < end; g.now += planGapMax {
		for _, l := range g.links {
			g.must(g.Receive(l, claim))
		}
		g.Tick()
		e := g.Effects()
		if e.Inquire != nil {
			g.Answered(wire.Answer{Commit: head})
		}
		for _, to := range e.Dial {
			if slices.Contains(liars, to.Addr) {
				l := g.Open(to.Addr, wire.Laptop, keyOf(to.Addr), &to)
				for _, m := range []wire.Message{wire.Hello{Self: member(to.Addr)}, claim, wire.Have{}} {
					g.must(g.Receive(l, m))
				}
			}
		}
	}
	return slices.DeleteFunc(liars, func(name string) bool { return !g.discredited(keyOf(name)) })
}

func TestHubsThatHideCommitsAreFoundOutOneAfterAnother(t *testing.T) {
	const soon = flowGap + 3*parentCredit
	for name, c := range map[string]struct {
		hello, head bayou.CSN // as a server says in passing, and as it is
		over        time.Duration
		want        []string
	}{
		"after a server's word":  {1, 1, soon, []string{"liar-1", "liar-2"}},
		"a slow uplink":          {1, 1, 5 * soon, []string{"liar-1", "liar-2"}}, // which makes honest hubs look the same
		"a boast costs only one": {endless, 0, 5 * soon, []string{"liar-1"}},
		"with no visitor":        {0, 1, inquireAnyway + soon, []string{"liar-1", "liar-2"}},
		"nothing to hide":        {0, 0, inquireAnyway + soon, nil},
	} {
		g := newLaptop(t)
		g.Close(g.hear(wire.Member{Name: "visitor", Site: "afar", Role: wire.Camp}, wire.Status{Commit: c.hello}))
		if got := g.amongLiars(c.over, c.head); !slices.Equal(got, c.want) {
			t.Errorf("%s: it has discredited %q, want %q", name, got, c.want)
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
	if g.Answered(wire.Answer{Revoked: revoked}); !l.closed || g.Open(server.Name, server.Role, keyOf(server.Name), nil) != nil {
		t.Error("the server still gets a link")
	}
}
