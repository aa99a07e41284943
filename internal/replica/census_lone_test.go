package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/commit"
	"emberline/internal/replica/census"
	"emberline/internal/replica/local"
	"emberline/internal/wire"
)

func truck(n int) wire.Member {
	name := fmt.Sprintf("t%05d", n)
	return wire.Member{Name: name, Site: name, Role: wire.Laptop}
}

// What package census keeps to.
const (
	loneLinksRound = 5 * time.Second
	darkAfter      = 10 * time.Second
	censusEveryFar = 5 * time.Minute
	loneToldMax    = 512
)

func (g *rig) loneSites() []commit.Lone { return host{g.voter}.LoneSites() }

func TestALoneReplicaIsNoArbiterAndIsRememberedThroughARestart(t *testing.T) {
	g := newVoterAmong(t)
	on, off := g.hear(truck(1), wire.Status{Hops: 3}), g.hear(truck(2), wire.Status{Hops: 3, Waiting: 7})
	g.pass(2*loneLinksRound, func() { g.say(on, wire.Status{Hops: 3}); g.say(off, wire.Status{Hops: 3, Waiting: 7}) })
	g.drop(off)
	g.pass(census.LoneSilentAfter+time.Second, func() { g.say(on, wire.Status{Hops: 3}) })
	o := g.report().Overview()
	if got := o.Lone; got.Count != 2 || got.Silent != 1 || got.Waiting != 7 || !slices.Equal(got.FirstSilent, []string{"t00002"}) || len(o.Sites) != 0 {
		t.Errorf("the overview has %+v and the sites %+v", got, o.Sites)
	}
	if s := g.report().Status(); s.LoneLinks != 1 || len(s.Links) != 0 || len(g.voter.group.Camps().Contacts()) != 0 {
		t.Errorf("it has the links %+v, %d lone ones, and the arbiters %v", s.Links, s.LoneLinks, g.voter.group.Camps().Contacts())
	}
	if got := g.loneSites(); !slices.Equal(got, []commit.Lone{{Name: "t00001", Heard: true}, {Name: "t00002"}}) {
		t.Errorf("a force would go by %+v", got)
	}
	g.hear(truck(3), wire.Status{Hops: 3})
	g.work()
	g.restart()
	if got := g.loneSites(); !slices.Equal(got, []commit.Lone{{Name: "t00001"}, {Name: "t00002"}, {Name: "t00003"}}) {
		t.Errorf("after a restart, a force would go by %+v", got)
	}
}

func TestNobodySpeaksForALoneReplicaButItselfAndTheVoters(t *testing.T) {
	g := newVoterAmong(t)
	g.drop(g.hear(truck(1), wire.Status{Hops: 3}))
	g.pass(time.Minute, nil)
	thief := g.greeted(wire.Member{Name: "thief", Site: "t00001", Role: wire.Laptop})
	g.say(thief, wire.Census{{Name: "t00001", Role: wire.Laptop, Linked: true}})
	server := g.greeted(wire.Member{Name: "server", Site: "ridge", Role: wire.Camp})
	g.say(server, wire.Census{{Name: "t00001", Role: wire.Laptop, Linked: true}, {Name: "t00002", Site: "t00002", Role: wire.Laptop}})
	g.pass(2*local.ReportEvery, func() { g.say(thief, wire.Status{Hops: 3}) })
	if got := g.loneSites(); !slices.Equal(got, []commit.Lone{{Name: "t00001"}}) || g.report().Overview().Lone.Silent != 1 {
		t.Errorf("a force would go by %+v", got)
	}
	if slices.ContainsFunc((host{g.voter}).Sites(), func(s commit.Site) bool { return s.Name == "t00001" && s.Heard }) {
		t.Error("another laptop has spoken for its site")
	}
}

// Its laptop is no lone replica, and no directory has a server there. It may still have shown commits that a force would lose.
func TestASiteWithOnlyLaptopsIsRememberedOnceItIsDark(t *testing.T) {
	g := newVoterAmong(t)
	laptop := g.hear(wire.Member{Name: "e41", Site: "spike", Role: wire.Laptop}, wire.Status{Hops: 3, Waiting: 7})
	g.pass(2*local.ReportEvery, func() { g.say(laptop, wire.Status{Hops: 3, Waiting: 7}) })
	g.drop(laptop)
	g.pass(darkAfter+2*local.ReportEvery, nil)
	g.restart()
	if got := (host{g.voter}).Sites(); !slices.ContainsFunc(got, func(s commit.Site) bool { return s.Name == "spike" && !s.Heard }) {
		t.Errorf("a force would go by %+v", got)
	}
	if got := g.report().Overview().Sites; len(got) != 1 || got[0].Backlog != 7 {
		t.Errorf("the overview has %+v", got)
	}
}

func reportsOfTrucks(n int) (reports wire.Census) {
	for i := range n {
		reports = append(reports, wire.Report{Name: truck(i).Name, Site: truck(i).Site, Role: wire.Laptop, Release: "1", Ago: time.Hour})
	}
	return reports
}

func TestVotersTellEachOtherOfTheMostLoneReplicasAFewAtATime(t *testing.T) {
	g := newVoterAmong(t, "east", "west")
	g.say(g.hear(wire.Member{Name: "east", Site: "office-2", Role: wire.Voter}, wire.Status{Hops: 3}), reportsOfTrucks(wire.MembersMax+1))
	west, told := g.hear(wire.Member{Name: "west", Site: "office-3", Role: wire.Voter}, wire.Status{Hops: 3}), map[string]bool{}
	listen := func() (count int) {
		for _, m := range g.sent(west) {
			reports, _ := m.(wire.Census)
			for _, r := range reports {
				if r.Lone() {
					told[r.Name], count = true, count+1
				}
			}
		}
		return count
	}
	if listen(); len(told) != wire.MembersMax {
		t.Errorf("a voter that has just linked is told of %d", len(told))
	}
	clear(told)
	g.pass(censusEveryFar+2*local.ReportEvery, func() {
		if g.say(west, wire.Status{Hops: 3}); listen() > loneToldMax {
			t.Fatal("one tick has told of too many")
		}
	})
	if len(told) != wire.MembersMax {
		t.Errorf("in a round it is told again of %d", len(told))
	}
}

func BenchmarkLoneCensus(b *testing.B) {
	g := newVoterAmong(b, "east", "west")
	g.say(g.hear(wire.Member{Name: "east", Site: "office-2", Role: wire.Voter}, wire.Status{Hops: 3}), reportsOfTrucks(wire.MembersMax))
	for name, do := range map[string]func(){
		"overview": func() { g.report().Overview() }, "replicas": func() { g.report().Replicas() }, "force": func() { g.loneSites() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do()
			}
		})
	}
}
