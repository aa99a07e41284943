package replica

import (
	"slices"
	"testing"
	"time"

	"emberline/internal/release"
	"emberline/internal/replica/local"
	"emberline/internal/wire"
)

func TestASiteReportsOnlyChanges(t *testing.T) {
	g := install(t, server).switchOn()
	status := wire.Status{Hops: 3}
	voter, laptop := g.reach(office, wire.Status{Hops: 1, Primary: office.Name}), g.hear(neighbour, status)
	reportsWithin := func(d time.Duration) (reports []wire.Report) {
		g.pass(d, func() {
			g.say(voter, wire.Status{Hops: 1, Primary: office.Name, Beacon: g.beacon(0)})
			if laptop != nil {
				g.say(laptop, status)
			}
			for _, m := range g.sent(voter) {
				census, _ := m.(wire.Census)
				reports = append(reports, census...)
			}
		})
		return reports
	}
	if r := reportsWithin(2 * time.Minute); len(r) != 1 || !r[0].Linked {
		t.Errorf("of an idle laptop: %+v", r)
	}
	status.Waiting = 4
	if r := reportsWithin(time.Minute); len(r) != 1 || r[0].Tentative != 4 {
		t.Errorf("of its writes: %+v", r)
	}
	g.drop(laptop)
	laptop = nil
	if r := reportsWithin(2 * local.ReportEvery); len(r) != 1 || r[0].Linked {
		t.Errorf("of its end: %+v", r)
	}
}

func TestALinkedLaptopIsHeardWheneverItsServerIs(t *testing.T) {
	g := newVoterAmong(t)
	camp := g.greeted(wire.Member{Name: "server", Site: "ridge", Role: wire.Camp})
	report := wire.Report{Name: "e41", Site: "ridge", Role: wire.Laptop, Release: "1", Linked: true}
	expectSilent := func(want time.Duration) {
		t.Helper()
		list := ByName(g.report().Replicas())
		got := list[slices.IndexFunc(list, func(e FleetEntry) bool { return e.Name == report.Name })]
		if (got.Ago-want).Abs() > local.ReportEvery+time.Second || got.Tentative != report.Tentative {
			t.Errorf("got %+v, want silent for %v", got, want)
		}
	}
	heartbeats := func() { g.say(camp, wire.Status{Hops: 3}) }
	g.say(camp, wire.Census{report})
	g.pass(time.Minute, heartbeats)
	expectSilent(0)

	report.Linked, report.Ago, report.Tentative = false, 5*time.Second, 2
	g.say(camp, wire.Census{report})
	g.pass(time.Minute, heartbeats)
	expectSilent(65 * time.Second)

	report.Linked, report.Ago = true, 0
	g.drop(g.say(camp, wire.Census{report}))
	g.pass(time.Minute, func() {})
	expectSilent(time.Minute)
}

// The camp may be dark by then, and can't report again before the upgrade.
func TestAVoterThatCrashesAtOnceKnowsWhomItHadHeardOf(t *testing.T) {
	g := newVoterAmong(t)
	expectAfterCrash := func(name string, level release.Level) {
		t.Helper()
		g.work()
		g.switchOn()
		list := ByName(g.report().Replicas())
		if !slices.ContainsFunc(list, func(e FleetEntry) bool { return e.Name == name && e.Level == level }) {
			t.Errorf("%s at level %d is not in %+v", name, level, list)
		}
	}
	camp := wire.Member{Name: "server", Site: "ridge", Role: wire.Camp}
	hello := g.helloAt(camp, 0)
	hello.Build.Level = release.LevelMax
	g.opened(hello)
	expectAfterCrash(camp.Name, release.LevelMax)
	g.say(g.greeted(camp), wire.Census{{Name: "e41", Role: wire.Laptop, Level: 2, Linked: true}})
	expectAfterCrash("e41", 2)
}

func (g *rig) listed(name string) FleetEntry {
	list := ByName(g.report().Replicas())
	return list[slices.IndexFunc(list, func(e FleetEntry) bool { return e.Name == name })]
}

func TestACarriedFileIsListedWithItsAgeAndItsWrites(t *testing.T) {
	g := newVoterAmong(t, "second", "third")
	written := func(ago time.Duration) wire.Hello {
		return wire.Hello{Self: carrier, Written: g.Wall().Add(-ago).UnixMilli()}
	}
	g.must(g.carry(written(time.Hour), wire.Writes{honestWrite(7, 1)}))
	g.must(g.carry(written(2 * time.Hour)))
	if e := g.listed(carrier.Name); e.Ago != time.Hour || e.Tentative != 1 {
		t.Errorf("got %+v", e)
	}
}

func TestACampThatIsRelayedIsNotListedAsSilent(t *testing.T) {
	n := founded(t, "hq voter office\nserver camp ridge\ne41 laptop ridge\nvalley camp valley\n")
	n.run(5 * time.Second)
	n.cut(true, "ridge", "office")
	n.run(time.Minute)
	n.mustCommit(n.machine("e41"), "e41:1")
	expect := func(silent bool) {
		t.Helper()
		n.run(time.Minute)
		for _, name := range []string{"server", "e41"} {
			if e := n.machine("hq").listed(name); e.Ago > 20*time.Second != silent {
				t.Errorf("got %+v, want silent: %t", e, silent)
			}
		}
	}
	expect(false)
	n.cut(true, "ridge", "valley")
	expect(true)
}
