package replica

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/release"
	"emberline/internal/replica/census"
	"emberline/internal/replica/local"
	"emberline/internal/replica/notes"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

var (
	eastVoter   = wire.Member{Name: "east", Site: "office-2", Role: wire.Voter}
	ridgeServer = wire.Member{Name: "server", Site: "ridge", Role: wire.Camp}
)

// wordOf is a report that a truck, with the key of that name, has just been heard.
func wordOf(m wire.Member, key string) wire.Report {
	return wire.Report{Name: m.Name, Site: m.Site, Role: m.Role, Release: "1", Level: release.LevelMax, Key: keyOf(key)}
}

func (g *rig) silentTrucks() []string { return g.report().Overview().Lone.FirstSilent }

func TestATrucksOldMachineDoesNotHideItsReplacement(t *testing.T) {
	g := newVoterAmong(t, "east", "west")
	east, old, replacement := g.greeted(eastVoter), wordOf(truck(1), "old"), wordOf(truck(1), "new")
	wait := func() { g.pass(census.LoneSilentAfter+time.Second, func() { g.say(east, wire.Status{Hops: 3}) }) }
	g.say(east, wire.Census{old})
	wait()
	if g.say(east, wire.Census{replacement}); len(g.silentTrucks()) != 0 || g.report().Overview().Lone.Count != 1 {
		t.Errorf("a machine that has been replaced is waited for: %+v", g.report().Overview().Lone)
	}
	wait()
	old.Retired = old.Key
	g.say(east, wire.Census{old})
	for range 2 {
		if e := g.listed(old.Name); len(g.silentTrucks()) != 1 || e.Key != replacement.Key || !slices.Equal(g.loneSites(), []commit.Lone{{Name: old.Name}}) {
			t.Errorf("the list has %+v, the silent ones are %v, and a force would go by %v", e, g.silentTrucks(), g.loneSites())
		}
		keys := slices.DeleteFunc(g.report().Keys(), func(k KeyStatus) bool { return k.Name != old.Name })
		if len(keys) != 2 || keys[0].ID == keys[1].ID {
			t.Errorf("an office that has met neither machine has the keys %+v", keys)
		}
		g.work()
		g.restart()
	}
}

func TestAnOfficeThatHearsOfNamesakesAtOnceCountsBoth(t *testing.T) {
	g := newVoterAmong(t, "east", "west")
	east, laptop := g.greeted(eastVoter), wire.Member{Name: "e41@ridge", Site: "ridge", Role: wire.Laptop}
	for _, key := range []string{"old", "new", "old"} {
		g.pass(time.Minute, func() { g.say(east, wire.Status{Hops: 3}) })
		g.say(east, wire.Census{wordOf(truck(1), key), wordOf(laptop, key+" laptop")})
	}
	west := g.greeted(wire.Member{Name: "west", Site: "office-3", Role: wire.Voter})
	g.pass(2*local.ReportEvery, func() { g.say(west, wire.Status{Hops: 3}) })
	wiped := newVoterAmong(t, "east", "west")
	wiped.say(wiped.greeted(eastVoter), slices.Concat(only[wire.Census](g.sent(west))...))
	if trucks, laptops := wiped.report().Overview().Lone.Count, len(wiped.census.Laptops()); trucks != 2 || laptops != 2 {
		t.Errorf("it counts %d trucks and %d laptops", trucks, laptops)
	}
}

func TestAnUnknownKeyDoesNotHideATruckThatAnEarlierReleaseListed(t *testing.T) {
	g := newVoterAmong(t, "east", "west")
	notes.Save(g.Tail, notes.Lone+truck(1).Name, struct {
		wire.Report
		Heard time.Time
	}{wordOf(truck(1), "new"), g.Wall().Add(-time.Hour)})
	must(g.Tail.Flush())
	g.restart()
	g.say(g.greeted(eastVoter), wire.Census{wordOf(truck(1), "old")})
	if lone := g.report().Overview().Lone; lone.Count != 2 || lone.Silent != 1 {
		t.Errorf("the trucks are %+v", lone)
	}
}

func TestALaptopsOldMachineDoesNotAnswerAForceForItsReplacement(t *testing.T) {
	g := newVoterAmong(t, "east", "west")
	east, laptop := g.greeted(eastVoter), wire.Member{Name: "e41@ridge", Site: "ridge", Role: wire.Laptop}
	for _, key := range []string{laptop.Name, "new"} {
		g.say(east, wire.Census{wordOf(laptop, key)})
		g.pass(time.Minute, func() { g.say(east, wire.Status{Hops: 3}) })
	}
	g.greeted(laptop)
	sites := map[string]commit.Site{"ridge": {}}
	host{g.voter}.addLaptops(sites)
	s := sites["ridge"]
	if unasked := slices.DeleteFunc(slices.Clone(s.Laptops), func(l string) bool { return slices.Contains(s.Asked, l) }); len(unasked) != 1 || len(s.Asked) != 1 {
		t.Errorf("of %q it has asked %q", s.Laptops, s.Asked)
	}
}

func TestAVoterThatHasJustStartedTakesAnyNameForThatOfAnUnknownRemovedKey(t *testing.T) {
	g := newVoterAmong(t, "east", "west")
	g.members.roster.Removed = append(g.members.roster.Removed, keyOf("gone"))
	if !g.report().MayHaveBeenRemoved("east") {
		t.Error("it would remove east by name")
	}
}

func TestAWipedVoterLearnsThatATruckInACampIsATruck(t *testing.T) {
	g, visitor := newVoterAmong(t, "east", "west"), truck(1)
	g.drop(g.greeted(visitor))
	g.pass(time.Minute, nil)
	visitor.Site = "ridge"
	g.drop(g.greeted(visitor))
	west := g.greeted(wire.Member{Name: "west", Site: "office-3", Role: wire.Voter})
	g.pass(2*local.ReportEvery, func() { g.say(west, wire.Status{Hops: 3}) })
	wiped := newVoterAmong(t, "east", "west")
	wiped.say(wiped.greeted(eastVoter), slices.Concat(only[wire.Census](g.sent(west))...))
	if sites := wiped.loneSites(); len(sites) != 1 {
		t.Errorf("it knows the trucks %+v", sites)
	}
}

func TestAForceNamesBothOfTwoLaptopsThatItHearsOfFromTheirServer(t *testing.T) {
	g := newVoterAmong(t, "east", "west")
	laptop := wire.Member{Name: "e41@ridge", Site: "ridge", Role: wire.Laptop}
	old, replacement := wordOf(laptop, "old"), wordOf(laptop, "new")
	old.Linked, replacement.Linked, replacement.Ago = true, false, time.Hour
	if g.say(g.greeted(ridgeServer), wire.Census{old, replacement}); len(g.census.Laptops()) != 2 {
		t.Errorf("it would ask %+v", g.census.Laptops())
	}
}

func TestATentativeRevocationTakesNobodyOffAForcesList(t *testing.T) {
	g := newVoterAmong(t, "east", "west")
	g.drop(g.greeted(truck(1)))
	g.drop(g.greeted(ridgeServer))
	for _, name := range []string{truck(1).Name, ridgeServer.Name} {
		g.submit(new(Session), Submission{ID: "dana:" + name, Body: byAdmin(booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: keyOf(name)}})})
	}
	g.pass(censusEveryFar+time.Second, nil)
	if servers := (host{g.voter}).servers(); len(g.loneSites()) != 1 || len(servers[ridgeServer.Site]) != 1 || len(g.db.revocations.Barred().Tentative()) != 2 {
		t.Errorf("a force would go by %v and %v", g.loneSites(), servers)
	}
}

func TestEveryOfficeHearsOfAllTrucksThatACampRelays(t *testing.T) {
	g := newVoterAmong(t, "east", "west")
	trucks, east, camp := reportsOfTrucks(census.ShareMax+6), g.greeted(eastVoter), g.greeted(ridgeServer)
	g.say(east, slices.Clone(trucks))
	g.sent(east)
	for i := range trucks {
		trucks[i].Ago, trucks[i].Linked = 0, true
	}
	g.say(camp, trucks)
	told := map[string]bool{}
	g.pass(2*local.ReportEvery, func() {
		for _, r := range slices.Concat(only[wire.Census](g.sent(g.say(east, wire.Status{Hops: 3})))...) {
			if r.Lone() && r.Ago < census.LoneSilentAfter {
				told[r.Name] = true
			}
		}
	})
	if len(told) != len(trucks) || len(g.silentTrucks()) != 0 {
		t.Errorf("another voter is told of %d of %d, and %v are silent", len(told), len(trucks), g.silentTrucks())
	}
}

func TestATruckThatVisitsACampHasOneEntry(t *testing.T) {
	g := newVoterAmong(t)
	g.drop(g.greeted(truck(1)))
	camp, visit := g.greeted(ridgeServer), wordOf(truck(1), truck(1).Name)
	atRidge := func() bool {
		return slices.ContainsFunc(slices.Collect(g.census.All), func(r wire.Report) bool { return r.Name == visit.Name && r.Site == "ridge" })
	}
	wait := func() { g.pass(time.Minute, func() { g.say(camp, wire.Status{Hops: 3}) }) }
	wait()
	visit.Site, visit.Retired = "ridge", visit.Key // which only the truck itself can say
	invented := wordOf(wire.Member{Name: visit.Name, Site: "ridge", Role: wire.Laptop}, "invented")
	g.say(camp, wire.Census{visit, invented})
	if e := g.listed(visit.Name); !atRidge() || e.Gone || e.Key != visit.Key || len(g.silentTrucks()) != 0 || len(g.loneSites()) != 1 {
		t.Errorf("during the visit it is listed as %+v, and a force would go by %v", e, g.loneSites())
	}
	wait()
	g.hear(truck(1), wire.Status{Hops: 3})
	for range 2 {
		if atRidge() || len(g.loneSites()) != 1 {
			t.Errorf("after the visit the census has %+v", slices.Collect(g.census.All))
		}
		g.work()
		g.restart()
	}
}

func TestANameWithASiteIsNeverLone(t *testing.T) {
	g := newVoterAmong(t)
	laptop := wire.Member{Name: "e41@ridge", Site: "e41@ridge", Role: wire.Laptop}
	notes.Save(g.Tail, notes.Lone+laptop.Name, wordOf(laptop, laptop.Name)) // as release 0.4.0 did
	must(g.Tail.Flush())
	g.restart()
	if g.greeted(laptop); len(g.loneSites()) != 0 {
		t.Errorf("a force would go by %v", g.loneSites())
	}
}

// Release 0.4.0 reads one report for each name.
func TestARollbackFindsTheLatestMachineOfEachName(t *testing.T) {
	g := newVoterAmong(t, "east", "west")
	east, laptop := g.greeted(eastVoter), wire.Member{Name: "e41@ridge", Site: "ridge", Role: wire.Laptop}
	for _, key := range []string{"old", "new"} {
		g.say(east, wire.Census{wordOf(truck(1), key), wordOf(laptop, key+" laptop")})
		g.pass(time.Minute, func() { g.say(east, wire.Status{Hops: 3}) })
	}
	var lone wire.Report
	var sited map[string]wire.Report
	g.must(json.Unmarshal(g.Tail.Note(notes.Lone+truck(1).Name), &lone))
	if g.must(notes.Load(g.Tail, notes.Census, &sited)); lone.Key != keyOf("new") || sited[laptop.Name].Key != keyOf("new laptop") {
		t.Errorf("it finds %+v and %+v", lone, sited)
	}
}

func TestAServerThatHasOnlySentFilesIsListedByItsOwnKeyAndAmongTheSites(t *testing.T) {
	g := newVoterAmong(t, "east", "west")
	old := wordOf(ridgeServer, "old")
	old.Ago, old.Retired = time.Hour, old.Key
	g.say(g.greeted(eastVoter), wire.Census{old})
	g.call(func() {
		c := Courier{g.Replica}
		must(c.EndDelivery(must(c.BeginDelivery(certified(ridgeServer), wire.Hello{Self: ridgeServer, Written: g.Wall().UnixMilli()}))))
	})
	if e := g.listed(ridgeServer.Name); e.Gone || e.Key != keyOf(ridgeServer.Name) {
		t.Errorf("it is listed as %+v", e)
	}
	if sites := g.report().Overview().Sites; !slices.ContainsFunc(sites, func(s census.SiteStatus) bool { return s.Name == "ridge" }) {
		t.Errorf("the sites are %+v", sites)
	}
}
