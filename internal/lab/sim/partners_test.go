package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/long"
	"emberline/internal/origin"
	"emberline/internal/store"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// These tests hold the choice of partners to its promises. Their times are simulated.

func TestOneAddressIsEnough(t *testing.T) {
	t.Parallel()
	eachSeed(t, 5, func(t *testing.T, seed uint64) {
		f := newField(t, seed, 3, 4)
		for i, m := range f.inCamps() {
			m.joins = []string{pick(f.chance, f.machines[:f.Voters+i]...).addr} // anybody who was there before
		}
		f.begin()
		for _, camp := range f.camps() {
			if hubs := f.hubsOf(camp); !slices.Equal(hubs, []*machine{camp.server}) {
				t.Fatalf("%s has %d uplinks in use, want only its server's", camp.name, len(hubs))
			}
		}

		// They have learnt the rest: after a restart, the address that they were given may be dead.
		for _, m := range f.inCamps() {
			m.joins = []string{"nowhere"}
			m.crash()
			m.start()
		}
		f.parentVoterOf(f.camps()[0]).crash()
		f.load(f.inCamps(), 10, 2*time.Second)
		f.drain()
	})
}

func (f *field) parentVoterOf(camp *site) *machine {
	f.t.Helper()
	f.until("an uplink", time.Minute, func() bool { return slices.Contains(f.voters(), f.parentOf(camp.server)) })
	return f.parentOf(camp.server)
}

func TestEachWriteAndEachResultCrossesACampsLinkOnce(t *testing.T) {
	long.Only(t)
	t.Parallel()
	f := newField(t, 1, 3, fieldLaptops).begin()
	clear(f.bodies)
	const perSecond, seconds = 100, 5
	f.load(f.inCamps(), perSecond, seconds*time.Second)
	f.drain()
	up := 0
	for _, camp := range f.camps() {
		if down := f.bodies[&camp.down]; down != perSecond*seconds {
			t.Errorf("%d results came down to %s, want %d", down, camp.name, perSecond*seconds)
		}
		up += f.bodies[&camp.up]
	}
	if up != perSecond*seconds {
		t.Errorf("%d writes went up, want %d", up, perSecond*seconds)
	}
}

func TestLaptopTakesTheUplinkWithinFiveSeconds(t *testing.T) {
	long.Only(t)
	t.Parallel()
	deaths := map[string]func(*machine){
		"killed": kill,
		"paused": func(m *machine) { m.process.paused = true },
	}
	for name, die := range deaths {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 20, func(t *testing.T, seed uint64) {
				f := newField(t, seed, 1, fieldLaptops).begin()
				camp := f.camps()[0]
				laptops := f.laptopsOf(camp)
				if seed%2 == 0 {
					f.load(laptops, 100, time.Second) // so the server is heard to the last moment
				}
				die(camp.server)
				f.write(pick(f.chance, laptops...))
				took := f.until("every laptop to have a way to the primary", 5*time.Second, func() bool {
					return !slices.ContainsFunc(laptops, func(m *machine) bool {
						parent := f.parentOf(m)
						return parent == nil || parent == camp.server
					})
				})
				t.Logf("uplink after %v, all final after %v", took, took+f.drain())

				f.run(10 * time.Second)
				if hubs := f.hubsOf(camp); len(hubs) != 1 {
					t.Errorf("%d laptops use the uplink, want one", len(hubs))
				}
			})
		})
	}
}

func TestLaptopsAgreeWithNeitherServerNorUplink(t *testing.T) {
	t.Parallel()
	eachSeed(t, 5, func(t *testing.T, seed uint64) {
		f := newField(t, seed, 1, 6).begin()
		camp := f.camps()[0]
		camp.cut(forever)
		camp.server.process.paused = true
		laptops := f.laptopsOf(camp)
		f.load(laptops, 20, time.Second)
		f.until("one view", 4*time.Second, func() bool { return agreeing(laptops) == nil })
	})
}

func TestLaptopDeliversWhatItCarries(t *testing.T) {
	t.Parallel()
	eachSeed(t, 5, func(t *testing.T, seed uint64) {
		f := newField(t, seed, 2, 3).begin()
		from, to := f.camps()[0], f.camps()[1]
		from.cut(forever)
		to.cut(forever)
		courier := f.laptopsOf(from)[0]
		id := f.write(from.server)
		f.run(time.Second)

		// It is told its new site and that camp's server, and nothing else.
		courier.crash()
		courier.site, courier.addr, courier.joins = to, "another address", []string{to.server.addr}
		courier.start()
		took := f.until("the other camp to have the write", 5*time.Second, func() bool { return allHold(f.membersOf(to), id) })
		t.Logf("delivered after %v", took)

		courier.crash()
		to.cut(0)
		f.until("its commit", 10*time.Second, func() bool { return f.ledger.first[id] != 0 })
	})
}

func TestCampsTradeWithoutAnOffice(t *testing.T) {
	long.Only(t)
	t.Parallel()
	eachSeed(t, 5, func(t *testing.T, seed uint64) {
		f := newField(t, seed, 4, 2).begin()
		for _, m := range f.voters() {
			m.site.cut(forever)
		}
		for _, when := range []string{"at the cut", "later"} {
			var ids []string
			for _, camp := range f.camps() {
				ids = append(ids, f.write(f.laptopsOf(camp)[0]))
			}
			took := f.until("every camp to have every write", time.Minute, func() bool {
				return !slices.ContainsFunc(ids, func(id string) bool { return !allHold(f.inCamps(), id) })
			})
			t.Logf("writes made %s were everywhere after %v", when, took)
			f.until("one view", time.Second, func() bool { return agreeing(f.inCamps()) == nil })
			f.run(time.Minute)
		}
	})
}

func TestStalledPeerCostsOthersNothing(t *testing.T) {
	long.Only(t)
	t.Parallel()
	stalls := map[string]func(f *field, camp *site){
		"paused camp server": func(_ *field, camp *site) { camp.server.process.paused = true },
		"crawling camp link": func(_ *field, camp *site) { camp.DownBits, camp.UpBits = 9600, 9600 },
		"paused laptop":      func(f *field, _ *site) { f.laptopsOf(f.camps()[0])[0].process.paused = true },
		"paused spare voter": func(f *field, _ *site) {
			used := []*machine{f.parentVoterOf(f.camps()[0]), f.parentVoterOf(f.camps()[1])}
			f.where(func(m *machine) bool {
				return m.role == wire.Voter && !slices.Contains(used, m) && m.process.group().Leader() != m.name
			})[0].process.paused = true
		},
	}
	for name, stall := range stalls {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newField(t, 1, 3, 4).begin()
			others := slices.Concat(f.laptopsOf(f.camps()[0])[1:], f.laptopsOf(f.camps()[1]))
			const span = 12 * time.Second // longer than any link's silence
			before := f.finalP99(others, span)
			stall(f, f.camps()[2])
			after := f.finalP99(others, span)
			t.Logf("p99 to final: %v before, %v after", before, after)
			if after > before+before/20 {
				t.Error("that is more than jitter explains")
			}
		})
	}
}

// expectIdle counts both directions together, with the packets' headers.
func (f *field) expectIdle() {
	f.t.Helper()
	const seconds, bytesPerSecondMax = 30, 200
	for _, camp := range f.camps() {
		camp.up.carried, camp.down.carried = 0, 0
	}
	f.run(seconds * time.Second)
	worst := 0
	for _, camp := range f.camps() {
		worst = max(worst, (camp.up.carried+camp.down.carried)/seconds)
	}
	f.t.Logf("the busiest idle link carries %d B/s", worst)
	if worst > bytesPerSecondMax {
		f.t.Errorf("want at most %d B/s", bytesPerSecondMax)
	}
}

func TestIdleLinkIsQuiet(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, camps := range []int{3, 35} {
		t.Run(fmt.Sprint("camps=", camps), func(t *testing.T) {
			if camps > 3 && light() {
				t.Skip("600 replicas take too long")
			}
			t.Parallel()
			f := newField(t, 1, camps, fieldLaptops).begin()
			f.load(f.inCamps(), 100, time.Second)
			f.drain()
			f.run(5 * time.Second)
			f.expectIdle()
		})
	}
}

// What outlasts a start is the stream of the writes accepted in it. A hundred of the
// starts here are real; of the rest, only their streams are put on the disk.
func TestIdleLinkIsQuietAfterTenThousandRestarts(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const starts, real = 10_000, 100
	f := newField(t, 1, 1, 3).begin()
	camp := f.camps()[0]
	for range real {
		m := pick(f.chance, f.membersOf(camp)...)
		m.crash()
		m.start()
		f.write(m)
		f.run(time.Second)
	}
	f.drain()
	f.leaveDeadStreams(f.laptopsOf(camp)[0], starts-real)
	f.run(10 * time.Second)
	f.expectIdle()

	// Nor does a new link have to name them.
	spent, connections := f.restartServer(camp)
	if spent > starts {
		t.Errorf("a restart costs %d bytes, more than one for each dead stream", spent)
	}
	if connections == 0 || spent > 3000+1200*connections {
		t.Errorf("a restart costs %d bytes, more than its %d connections explain", spent, connections)
	}
}

// The server needs two connections, and the first laptop may begin two to stand in for it. The other
// laptops need none, however long it is until the next beacon.
func TestAServersRestartDoesNotSendEveryLaptopToTheVoters(t *testing.T) {
	long.Only(t)
	t.Parallel()
	eachSeed(t, 5, func(t *testing.T, seed uint64) {
		f := newField(t, seed, 1, 3).begin()
		for i := range 16 {
			if _, connections := f.restartServer(f.camps()[0]); connections < 2 || connections > 4 {
				t.Errorf("restart %d makes %d connections out of the camp", i, connections)
			}
			f.run(topology.BeaconEvery*3 - 10*time.Second + topology.BeaconEvery/16) // so the next is later between two beacons
		}
	})
}

// restartServer returns the bytes and the new connections on a camp's link in the next ten seconds.
func (f *field) restartServer(camp *site) (spent, connections int) {
	hellos, before := 0, f.overhear
	defer func() { f.overhear = before }()
	f.overhear = func(from, to *machine, m wire.Message) {
		if _, ok := m.(wire.Hello); ok && (from.site == camp) != (to.site == camp) {
			hellos++
		}
		before(from, to, m)
	}
	camp.up.carried, camp.down.carried = 0, 0
	camp.server.crash()
	camp.server.start()
	f.run(10 * time.Second)
	return camp.up.carried + camp.down.carried, hellos / 2
}

// leaveDeadStreams has m deliver writes that were each accepted in a start of their own.
func (f *field) leaveDeadStreams(m *machine, count int) {
	m.crash()
	tail, device := must(store.OpenTail(m.disk.tail)), f.traffic.NewClient(0)
	for range count {
		sub := f.requests.submission(new(device.Next()))
		signer := origin.NewSigner(m.proofs(), f.Uint64(), false)
		w := &bayou.Write{Name: bayou.Name{Stream: signer.Stream(), Seq: 1}, Stamp: 1, ID: sub.ID, Body: sub.Body}
		signer.Add(w, must(signer.Credentials(sub.Body, "")))
		signer.EndRun()
		tail.Add([]*bayou.Write{w})
		if err := f.ledger.accept(w, nil); err != nil {
			f.t.Fatal(err)
		}
		f.open = append(f.open, booked{w.ID, m, f.now})
	}
	must(tail.Flush())
	m.disk.tail.sync()
	m.start()
	f.drain()
}
