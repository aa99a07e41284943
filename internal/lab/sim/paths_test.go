package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/link"
	"emberline/internal/long"
)

// These tests hold that any working path carries writes.

func (f *field) untilFinal(limit time.Duration) time.Duration {
	f.t.Helper()
	return f.until("the writes to be final where they were made", limit, func() bool { return len(f.open) == 0 })
}

func TestACampUsesTheOnlyOtherCampThatItReaches(t *testing.T) {
	long.Only(t)
	t.Parallel()
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		f := newField(t, seed, 35, 1).begin()
		dark, relays := f.camps()[0], f.camps()[1:]
		f.cutAllBut(dark, pick(f.chance, relays...), forever)
		f.write(f.laptopsOf(dark)[0])
		t.Logf("final %v after the cut", f.untilFinal(15*time.Second))

		f.cutAllBut(dark, nil, forever)
		f.write(f.laptopsOf(dark)[0])
		f.run(f.between(30*time.Second, 40*time.Second))
		clear(f.cuts)
		f.cutAllBut(dark, pick(f.chance, relays...), forever)
		t.Logf("final %v after a relay came in reach", f.untilFinal(15*time.Second))

		clear(f.cuts)
		f.parentVoterOf(dark)
		f.run(15 * time.Second)
		f.expectIdle()
	})
}

func TestAVoterThatIsCutFromThePrimaryHasItsWritesCommittedByAnyWay(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, way := range []string{"voter", "camp"} {
		t.Run(way, func(t *testing.T) {
			eachSeed(t, 3, func(t *testing.T, seed uint64) {
				f := newField(t, seed, 3, 1).begin()
				primary := f.where(func(m *machine) bool { return m.name == f.voters()[0].process.group().Leader() })[0]
				offices := slices.DeleteFunc(slices.Clone(f.sites[:3]), func(s *site) bool { return s == primary.site })
				cut, relay, behind := offices[1], offices[0], f.camps()[1]
				if way == "camp" {
					relay = f.camps()[0]
				}
				f.cutAllBut(cut, relay, forever)
				f.cutAllBut(behind, nil, forever)
				voter := f.membersOf(cut)[0]
				delete(f.cuts, [2]*machine{voter, behind.server})
				delete(f.cuts, [2]*machine{behind.server, voter})
				f.load([]*machine{voter, primary, behind.server}, 30, 40*time.Second)
				f.untilFinal(15 * time.Second)
				if worst := slices.Max(f.finals); worst > 15*time.Second {
					t.Errorf("a write took %v", worst)
				}
				t.Logf("the slowest write took %v", slices.Max(f.finals))
				clear(f.cuts)
				f.run(25 * time.Second)
				f.expectIdle()
			})
		})
	}
}

func TestLaptopsGoRoundAServerThatCrawls(t *testing.T) {
	long.Only(t)
	t.Parallel()
	eachSeed(t, 5, func(t *testing.T, seed uint64) {
		f := newField(t, seed, 1, 4).begin()
		camp := f.camps()[0]
		laptops := f.laptopsOf(camp)
		camp.server.process.crawl(990*ms, 2*ms, f.now+20*time.Second)
		f.load(laptops, 50, 15*time.Second)
		if hubs := slices.DeleteFunc(f.hubsOf(camp), func(m *machine) bool { return m == camp.server }); len(hubs) != 1 {
			t.Errorf("%d laptops use the uplink, want one", len(hubs))
		}
		f.load(laptops, 50, 20*time.Second)
		f.untilFinal(5 * time.Second)
		t.Logf("the slowest write took %v", slices.Max(f.finals))
		if worst, hubs := slices.Max(f.finals), f.hubsOf(camp); worst > 5*time.Second || !slices.Equal(hubs, []*machine{camp.server}) {
			t.Errorf("a write took %v, and in the end %d replicas use the uplink", worst, len(hubs))
		}
	})
}

// shareBacklog cuts all camps off, and has one laptop carry a backlog through them. Each adds some writes of its own.
func (f *field) shareBacklog(count int, profiles ...string) (last string) {
	for i, camp := range f.camps() {
		camp.Profile = must(link.Named(profiles[i%len(profiles)]))
		camp.cut(forever)
	}
	f.run(12 * time.Second)
	var writes []client.Write
	for i, note := range longNotes("why", count) {
		writes = append(writes, client.Write{ID: fmt.Sprint("why", i/10, ":", i%10+1), Note: note, Cancel: &client.Cancel{Booking: fmt.Sprint("old:", i)}})
	}
	traveller, last := f.laptopsOf(f.camps()[0])[0], writes[count-1].ID
	for batch := range slices.Chunk(writes, 10) {
		f.submit(pick(f.chance, f.membersOf(f.camps()[0])...), batch...)
		if f.run(10 * ms); f.oneIn(10) {
			f.write(pick(f.chance, f.camps()...).server)
		}
	}
	for _, camp := range f.camps()[1:] {
		f.run(2 * time.Second)
		f.restartAt(traveller, camp, camp.server.addr)
		f.until("the next camp to hold the backlog", time.Minute, func() bool { return allHold(f.membersOf(camp), last) })
	}
	f.open = nil
	return last
}

// Each backlog takes the fastest of the links 77 s.
func TestCampsShareABacklogWhateverTheirLinksDo(t *testing.T) {
	long.Only(t)
	const s = time.Second
	spells := func(up ...time.Duration) func(*field) {
		return func(f *field) {
			for i, camp := range f.camps() {
				for n := range time.Duration(12) {
					f.after(n*(up[0]+10*s)+up[i], func() { camp.cut(f.now + up[0] - up[i] + 10*s) })
				}
			}
		}
	}
	for name, c := range map[string]struct {
		links  []string
		count  int
		faults func(*field)
		within time.Duration
	}{
		"two on geo":           {[]string{"geo", "geo"}, 25_000, nil, 45 * s},
		"four":                 {[]string{"thin", "thin", "thin", "thin"}, 5000, nil, 35 * s},
		"unequal":              {[]string{"thin", "geo"}, 25_000, nil, 80 * s},
		"one is cut off":       {[]string{"thin", "thin"}, 5000, func(f *field) { f.after(20*s, func() { f.camps()[0].cut(forever) }) }, 80 * s},
		"spells":               {[]string{"thin", "thin"}, 5000, spells(20*s, 20*s), 90 * s},
		"one has short spells": {[]string{"thin", "thin"}, 5000, spells(17*s, 8*s), 150 * s},
	} {
		t.Run(name, func(t *testing.T) {
			if c.count > 5000 && light() {
				t.Skip("so long a backlog takes too long")
			}
			t.Parallel()
			f := newField(t, 1, len(c.links), 2).begin()
			last, sent := f.shareBacklog(c.count, c.links...), 0
			for _, camp := range f.camps() {
				sent -= camp.up.carried
				camp.cut(0)
			}
			if c.faults != nil {
				c.faults(f)
			}
			took := f.until("the backlog to commit", 5*time.Minute, func() bool { return f.ledger.first[last] != 0 })
			for _, camp := range f.camps() {
				sent += camp.up.carried
			}
			times := float64(sent) / float64(c.count*noteBytes)
			if t.Logf("it took %v, and went up %.2f times", took, times); took > c.within || times > 1.5 {
				t.Errorf("want at most %v, and 1.5 times", c.within)
			}
		})
	}
}

// The world's own checks object if a write commits before one that its origin had seen.
func TestASharedBacklogKeepsItsOrderThroughFaults(t *testing.T) {
	long.Only(t)
	t.Parallel()
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		f := newField(t, seed, 3, 2).begin()
		last := f.shareBacklog(4000, "thin")
		for _, camp := range f.camps() {
			camp.cut(f.now + f.between(0, 5*time.Second))
		}
		for range 12 {
			f.run(f.between(0, 5*time.Second))
			strike := pick(f.chance, (*world).crashOne, (*world).cutSite, (*world).pause, (*world).handOver, (*world).stallConnection, (*world).leaveOnePath)
			strike(f.world, f.victim())
		}
		f.mend()
		f.until("all to settle", settleMax, func() bool { return f.ledger.first[last] != 0 && f.converged() == nil })
	})
}
