package sim

import (
	"slices"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/link"
	"emberline/internal/lab/traffic"
	"emberline/internal/replica"
	"emberline/internal/session"
)

// returning has both sides of a cut write, and then lets the camp's link return. The link is
// slow, so that a short backlog takes long enough to be interrupted.
func returning(t *testing.T, seed uint64, backlog, missed int) (*field, *site) {
	if light() {
		t.Skip("a backlog takes too long")
	}
	f := newField(t, seed, 1, 2).begin()
	camp := f.camps()[0]
	camp.Profile = link.Profile{RoundTrip: camp.RoundTrip, UpBits: 160_000, DownBits: 240_000}
	camp.cut(forever)
	f.run(20 * time.Second)
	f.writeMany(camp.server, 0, backlog)
	f.writeMany(f.voters()[0], traffic.Office, missed)
	f.run(5 * time.Second)
	clear(f.bodies)
	camp.cut(0)
	return f, camp
}

func (f *field) writeMany(m *machine, camp, count int) {
	const batch = 1000
	device := f.traffic.NewClient(camp)
	for range count / batch {
		writes := make([]client.Write, batch)
		for i := range writes {
			writes[i] = device.Next()
		}
		f.submit(m, writes...)
		f.open = nil // looking at each of them after every step would take most of the time
		f.run(100 * ms)
	}
}

func TestADownloadGoesOnFromWhereItWasWhenTheServerRestarts(t *testing.T) {
	t.Parallel()
	const missed = 30_000
	f, camp := returning(t, 1, 0, missed)
	f.until("part of the download", time.Minute, func() bool { return f.bodies[&camp.down] > 4000 })
	kill(camp.server)
	f.run(time.Second)
	camp.server.start()

	f.drain()
	if down := f.bodies[&camp.down]; down > missed*5/4 {
		t.Errorf("%d results came down, for %d that were missed", down, missed)
	}
	f.until("the server to take the uplink back", 10*time.Second, func() bool {
		hubs := f.hubsOf(camp)
		return len(hubs) == 1 && hubs[0] == camp.server
	})
}

func TestOfLaptopsThatAllTakeTheUplinkOneKeepsIt(t *testing.T) {
	t.Parallel()
	f, camp := returning(t, 1, 0, 30_000)
	f.until("part of the download", time.Minute, func() bool { return f.bodies[&camp.down] > 4000 })
	laptops := f.laptopsOf(camp)
	f.cuts[[2]*machine{laptops[1], laptops[0]}] = forever // as if it had been too busy to answer
	kill(camp.server)
	f.run(time.Second)
	camp.server.start()
	f.run(4 * time.Second)
	if hubs := f.hubsOf(camp); len(hubs) != 1 {
		t.Errorf("%d replicas use the uplink, want one", len(hubs))
	}
}

func TestAnUploadDoesNotStartOverAtTheStandby(t *testing.T) {
	t.Parallel()
	const backlog = 16_000
	f, camp := returning(t, 1, backlog, 30_000)
	f.until("most of the upload", time.Minute, func() bool { return f.bodies[&camp.up] > backlog*3/4 })
	f.run(time.Second)
	kill(f.parentVoterOf(camp))
	before := f.bodies[&camp.up]
	f.untilBacklogIsFinal(camp)
	if after := f.bodies[&camp.up] - before; after >= backlog {
		t.Errorf("%d writes went to the standby, after %d of %d had gone up", after, before, backlog)
	}
}

const longBacklog = 20_000

func (f *field) untilBacklogIsFinal(camp *site) {
	f.t.Helper()
	f.until("the backlog to be final", time.Minute, func() bool { return camp.server.process.log().Uncommitted() == 0 })
}

// sendingAtOnce returns the voter to which a camp's backlog has begun to go, and which has yet to answer.
func (f *field) sendingAtOnce(camp *site) *machine {
	f.t.Helper()
	var to *machine
	f.until("a link to a voter", 5*time.Second, func() bool {
		for _, l := range camp.server.process.reporter().Status().Links {
			if l.Source && !l.Parent && l.Sent > 0 {
				to = f.where(func(m *machine) bool { return m.name == l.Peer })[0]
			}
		}
		return to != nil
	})
	return to
}

func TestWhatIsSentAtOnceIsNotSentAgain(t *testing.T) {
	t.Parallel()
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		f, camp := returning(t, seed, longBacklog, 1000)
		f.sendingAtOnce(camp)
		f.untilBacklogIsFinal(camp)
		if up := f.bodies[&camp.up]; up != longBacklog {
			t.Errorf("%d writes went up, for a backlog of %d", up, longBacklog)
		}
	})
}

func TestSendingAtOnceToAVoterThatDiesLosesNothing(t *testing.T) {
	t.Parallel()
	f, camp := returning(t, 1, longBacklog, 1000)
	kill(f.sendingAtOnce(camp))
	f.untilBacklogIsFinal(camp)
}

// Each spell begins with writes that the voter may have already. They must not use it up.
func TestABacklogGetsUpInShortSpells(t *testing.T) {
	t.Parallel()
	f, camp := returning(t, 1, longBacklog, 30_000)
	before := f.ledger.head()
	for spells := 0; f.ledger.head() < before+longBacklog; spells++ {
		if spells == 12 {
			t.Fatalf("after %d spells, %d writes have committed", spells, f.ledger.head()-before)
		}
		camp.cut(0)
		f.run(6 * time.Second)
		camp.cut(forever)
		f.run(30 * time.Second)
		t.Log(f.ledger.head()-before, f.bodies[&camp.up])
	}
}

// One run's p99 is its eighth slowest write, and varies by over a tenth even without a return. So five runs are added up.
func TestThinReturnHoldsNobodyUp(t *testing.T) {
	if light() {
		t.Skip("a backlog takes too long")
	}
	t.Parallel()
	var before, during time.Duration
	for seed := range uint64(5) {
		f := newField(t, seed+1, 2, 1).begin()
		thin, other := f.camps()[0], f.camps()[1]
		thin.Profile = must(link.Named("thin"))
		thin.cut(forever)
		f.writeMany(thin.server, 0, 20_000)
		f.run(10 * time.Second)
		p90, p99 := f.finalTail(f.membersOf(other), 8*time.Second)
		thin.cut(0)
		busy90, busy99 := f.finalTail(f.membersOf(other), 8*time.Second)
		// One run's p99 rests on eight writes, and so only the sum is held to a tenth. See journal/sweeps.md for the spread.
		if before, during = before+p99, during+busy99; busy90 > p90+p90*3/100 || busy99 > p99+p99/5 {
			t.Errorf("with seed %d, the p90 to final has risen from %v to %v, and the p99 from %v to %v", seed+1, p90, busy90, p99, busy99)
		}
		if sent := f.bodies[&thin.up]; sent < 10_000 {
			t.Errorf("with seed %d, only %d writes were sent up", seed+1, sent)
		}
		f.drain()
	}
	if t.Logf("the mean p99 to final is %v before, and %v during", before/5, during/5); during > before+before/10 {
		t.Error("that is more than jitter explains")
	}
}

// Its clients can read nowhere while one of their writes is on the dead primary alone.
func TestPrimaryDiesWithFewWritesOfItsOwn(t *testing.T) {
	t.Parallel()
	eachSeed(t, 5, func(t *testing.T, seed uint64) {
		f := newField(t, seed, 1, 1).begin()
		voters := f.voters()
		primary := voters[slices.IndexFunc(voters, func(m *machine) bool { return m.process.group().Leader() == m.name })]
		for range 300 {
			f.write(primary)
			f.runFor(f.between(4*ms, 8*ms))
		}
		acknowledged := namesIn(primary.disk.promised)
		kill(primary)
		f.run(2 * time.Second)
		for _, last := range acknowledged {
			if committed := f.ledger.committed[last.Stream]; committed+1 < last.Seq {
				t.Errorf("it had acknowledged %d writes, of which the others got %d", last.Seq, committed)
			}
		}
	})
}

// After a short cut the standby's connection may be the first to recover, and the hub turns to it. The
// sockets of the old one are full by then, so an urgent write must not be left to take that.
func TestAnUrgentWriteIsQuickAfterTheHubHasChangedVoters(t *testing.T) {
	if light() {
		t.Skip("a backlog takes too long")
	}
	t.Parallel()
	f := newField(t, 1, 1, 1).begin()
	camp := f.camps()[0]
	hub, first := camp.server, f.parentVoterOf(camp)
	camp.Profile, f.SendBuffer = link.Profile{RoundTrip: camp.RoundTrip, UpBits: 80_000, DownBits: 120_000}, 128<<10
	for _, e := range hub.process.ends {
		if e.peer.process.machine == first {
			e.stalledUntil, e.peer.stalledUntil = f.now+5*time.Second, f.now+5*time.Second
		}
	}
	f.writeMany(hub, 0, 15_000)
	f.writeMany(first, traffic.Office, 30_000)
	f.until("the hub to change voters", 5*time.Second, func() bool { return f.parentVoterOf(camp) != first })
	f.run(5 * time.Second)

	w := f.traffic.NewClient(0).Next()
	if err := hub.process.submit(session.Session{}, []sent{f.requests.submission(&w)}, wishes{urgent: true}, func(*submission, []replica.Result) {}); err != nil {
		t.Fatal(err)
	}
	log := hub.process.log()
	// An urgent write may wait this long for a replay, and that counts toward its time.
	waited := f.until("the write to be accepted as urgent", 1500*time.Millisecond, func() bool { return log.Urgent().Seq == 1 })
	took := waited + f.until("the urgent write to be final", time.Minute, func() bool { return log.Final(log.Urgent().Stream) == 1 })
	if t.Log(took); took > 4*time.Second {
		t.Errorf("the urgent write took %v", took)
	}
}
