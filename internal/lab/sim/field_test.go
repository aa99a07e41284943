package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/link"
	"emberline/internal/lab/traffic"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/wire"
)

// A field is a world for scripted tests: geo links, the benchmarks' traffic, and no fault
// but those that the test makes. The checks that follow every step still apply.
type field struct {
	*world
	t       *testing.T
	traffic *traffic.World
	devices map[*machine]*traffic.Client
	open    []booked        // not yet final where they were made
	finals  []time.Duration // how long the others took
	bodies  map[*pipe]int   // writes that crossed, as tentative or as committed
}

type booked struct {
	id string
	at *machine
	on time.Duration
}

// newField lays a cluster out. Nothing runs until begin.
func newField(t *testing.T, seed uint64, camps, laptops int) *field {
	return newFieldWith(t, seed, scenario{Voters: fieldVoters, Camps: camps, Laptops: laptops})
}

// newFieldWith takes only the layout from a scenario.
func newFieldWith(t *testing.T, seed uint64, layout scenario) *field {
	f := &field{
		world: newWorld(seed, Options{}), t: t, devices: map[*machine]*traffic.Client{}, bodies: map[*pipe]int{},
		traffic: traffic.NewWorld(traffic.Config{Seed: seed, Camps: layout.Camps, Aircraft: 90, Tenders: 400, Days: 15}),
	}
	f.scenario = scenario{
		Voters: layout.Voters, Camps: layout.Camps, Laptops: layout.Laptops, TwoOffices: layout.TwoOffices, Trucks: layout.Trucks,
		KeepLog: 200_000, Sync: 5 * ms, Lag: ms, SendBuffer: 16 << 10,
	}
	f.build()
	for _, camp := range f.camps() {
		camp.Profile = must(link.Named("geo"))
	}
	f.overhear = f.countBodies
	return f
}

// begin starts the cluster and gives every replica the fleet.
func (f *field) begin() *field {
	f.t.Helper()
	f.run(5 * time.Second)
	f.submit(f.machines[0], f.traffic.Fleet()...)
	f.drain()
	f.run(10*time.Second + f.between(0, 3*time.Second)) // links find their places, and heartbeats any phase
	f.finals = nil
	return f
}

func (f *field) countBodies(from, to *machine, m wire.Message) {
	if from.site == to.site {
		return
	}
	n := 0
	switch m := m.(type) {
	case wire.Writes:
		n = len(m)
	case wire.Commits:
		n = len(m.Entries)
	}
	f.bodies[&from.site.up] += n
	f.bodies[&to.site.down] += n
}

const fieldStep = 10 * ms

// run lets time pass, and notes when writes become final.
func (f *field) run(d time.Duration) {
	f.t.Helper()
	for end := f.now + d; f.now < end; {
		if f.runFor(fieldStep); f.err != nil {
			f.t.Fatal(f.err)
		}
		f.open = slices.DeleteFunc(f.open, func(b booked) bool {
			c, p := f.ledger.first[b.id], b.at.process
			final := c != 0 && p != nil && c <= p.shown
			if final {
				f.finals = append(f.finals, f.now-b.on)
			}
			return final
		})
	}
}

// until returns how long it took for something to come true.
func (f *field) until(what string, limit time.Duration, done func() bool) time.Duration {
	f.t.Helper()
	began := f.now
	for ; !done(); f.run(fieldStep) {
		if f.now-began > limit {
			f.t.Fatalf("still waiting after %v for %s", limit, what)
		}
	}
	return f.now - began
}

// drain waits until every write is final at every replica that runs.
func (f *field) drain() time.Duration {
	f.t.Helper()
	behind := func(m *machine) bool { return running(m) && m.process.shown < f.ledger.head() }
	return f.until("all to be final", 10*time.Minute, func() bool {
		return len(f.open) == 0 && !slices.ContainsFunc(f.machines, behind)
	})
}

func running(m *machine) bool { return m.process != nil && !m.process.paused }

func (f *field) submit(m *machine, writes ...client.Write) {
	var subs []sent
	for i := range writes {
		subs = append(subs, f.requests.submission(&writes[i]))
		f.open = append(f.open, booked{writes[i].ID, m, f.now})
	}
	if err := m.process.submit(session.Session{}, subs, wishes{}, func(*submission, []replica.Result) {}); err != nil {
		f.t.Fatal(err)
	}
}

// write makes the next write of the machine's own device, and returns its ID.
func (f *field) write(m *machine) string {
	if f.devices[m] == nil {
		f.devices[m] = f.traffic.NewClient(max(slices.Index(f.camps(), m.site), traffic.Office))
	}
	w := f.devices[m].Next()
	f.submit(m, w)
	return w.ID
}

// load writes at machines drawn evenly from those given. Each is also read about once a
// second, since a replica executes tentative writes only when somebody looks.
func (f *field) load(at []*machine, perSecond int, d time.Duration) {
	f.t.Helper()
	for range perSecond * int(d/time.Second) {
		f.after(f.between(0, d), func() { f.write(pick(f.chance, at...)) })
	}
	for range len(at) * int(d/time.Second) {
		f.after(f.between(0, d), func() {
			p := pick(f.chance, at...).process
			_ = p.call(func(*replica.Service) error { p.log().View().Look(); return nil })
		})
	}
	f.run(d)
}

func (f *field) finalP99(at []*machine, d time.Duration) time.Duration {
	f.t.Helper()
	_, p99 := f.finalTail(at, d)
	return p99
}

// finalTail loads some machines for a while, and returns the 90th and 99th percentiles of the time to
// final since the last call.
func (f *field) finalTail(at []*machine, d time.Duration) (p90, p99 time.Duration) {
	f.t.Helper()
	f.load(at, 100, d)
	f.until("their writes to be final", 2*time.Second, func() bool { return len(f.open) == 0 })
	finals := f.finals
	f.finals = nil
	slices.Sort(finals)
	return finals[len(finals)*9/10].Round(ms), finals[len(finals)*99/100].Round(ms)
}

func (f *field) inCamps() []*machine { return slices.Clone(f.machines[f.Voters:]) }

func (f *field) laptopsOf(camp *site) []*machine {
	return f.where(func(m *machine) bool { return m.site == camp && m.role == wire.Laptop })
}

// parentOf returns the replica through which m reaches the primary, or nil.
func (f *field) parentOf(m *machine) *machine {
	for _, l := range m.process.reporter().Status().Links {
		if l.Parent {
			return f.where(func(o *machine) bool { return o.name == l.Peer })[0]
		}
	}
	return nil
}

// hubsOf returns the running replicas of a camp whose parent is in another site.
func (f *field) hubsOf(camp *site) []*machine {
	return f.where(func(m *machine) bool {
		if m.site != camp || !running(m) {
			return false
		}
		parent := f.parentOf(m)
		return parent != nil && parent.site != camp
	})
}

// allHold reports whether each of the machines has the write as tentative.
func allHold(machines []*machine, id string) bool {
	return !slices.ContainsFunc(machines, func(m *machine) bool { return m.process.log().FindTentative(id) == nil })
}

// eachSeed runs a test for so many seeds, or for one where tests should do less.
func eachSeed(t *testing.T, count uint64, test func(t *testing.T, seed uint64)) {
	if light() {
		count = 1
	}
	for seed := range count {
		t.Run(fmt.Sprint("seed=", seed+1), func(t *testing.T) {
			t.Parallel()
			test(t, seed+1)
		})
	}
}

// kill is a crash that is never a power cut, so the peers hear of it.
func kill(m *machine) {
	for len(m.process.ends) > 0 {
		m.process.ends[0].close()
	}
	m.crash()
}
