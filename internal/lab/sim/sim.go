// Package sim runs whole clusters of the production replica, commit group included, on a
// simulated clock, network and disk. One goroutine does everything and one seed decides
// everything, so a seed reproduces its run exactly.
//
// Each seed draws a cluster and a mix of faults (scenario.go, faults.go, roster.go), under
// which clients write and read (client.go). The promises are checked after every step
// (ledger.go, rows.go, check.go, view.go, told.go, lastword.go, retry.go, receipts.go, urgent.go). Then all is mended, and the
// cluster must settle (settle.go, batches.go). Last, one acknowledgement must clear everybody's list of changes (beliefs.go).
// If asked for, one laptop is in a thief's hands throughout (thief.go, tricks.go).
//
// process.go and conn.go stand in for packages node and peer, and must follow them.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/wire"
)

// Options adjust a run. The zero value leaves all to the seed.
type Options struct {
	// Replicas, if not zero, asks for about this many: five voters, and camps of 17.
	Replicas int
	// Thief has one laptop stolen (thief.go). That makes another run of the same seed.
	Thief bool
	// Holds gives the camps holds, and cuts one off for long (holds.go). That makes another run too.
	Holds bool
	// Owners adds crews that go by the list of changes (owner.go). That too makes another run.
	Owners bool
	// Seasons has time archived in the middle of the faults (seasons.go), which also makes another run.
	Seasons bool
	// Restless has more owners, who mostly edit their latest bookings, and archives that leave most of their
	// hours open. It needs Owners.
	Restless bool
	// Squatters has other crews write under the owners' next ids (squat.go). It needs Owners.
	Squatters bool
	// Named has the owners' ids say whose they are. It needs Squatters.
	Named bool
	// Movers has crews follow a put with a move of its resource, and a move with either. That makes another run.
	Movers bool
	// Rebuild has voters restored on new machines, after which the old ones return (rebuild.go). That makes another run.
	Rebuild bool
	// Receipts keeps the camps' logs far behind their results, and makes their replays slow (ahead.go). That makes another run.
	Receipts bool
	// NoFloods has no camp defer receipts, so that every view must show all that have come. It needs Receipts.
	NoFloods bool
	// Mixed has the seed pick all of these flags. Receipts, Plans and Offices stay if they are set.
	Mixed bool
	// Plans makes some of all clients' writes plans (plans.go). That makes another run.
	Plans bool
	// Agency has clients use incidents, attributes, duty limits and told (agency.go). That makes another run, and Mixed leaves it as it is.
	Agency bool
	// Offices puts the voters in two offices, which fail whole (offices.go). That makes another run.
	Offices bool
	// Trucks has lone replicas in place of camps, and so no arbiters. That makes another run. It rules out Offices and Holds.
	Trucks bool
	// Trace receives the scenario, the faults and the replicas' logs. It never changes the run.
	Trace io.Writer
	// Messages adds every message and every client's call to the Trace.
	Messages bool
}

// combinations counts the ways to combine the options, but for Receipts, Plans and Offices: five that are free, and no owners or one of six sorts.
const combinations = 32 * 7

func (o *Options) pick(seed uint64) {
	n := seed % combinations
	o.Thief, o.Holds, o.Seasons, o.Movers, o.Rebuild = n&1 != 0, n&2 != 0, n&4 != 0, n&8 != 0, n&16 != 0
	o.Receipts, o.Offices = o.Receipts || seed%3 == 0, o.Offices || seed%5 == 0
	o.Plans = o.Plans || (seed/3+seed/(15*combinations))%3 == 0 // in one of any three turns of all the rest
	sort := n / 32
	o.Owners, o.Restless, o.Squatters, o.Named = sort > 0, sort > 0 && sort%2 == 0, sort > 2, sort > 4
}

// A Report is what came of one seed.
type Report struct {
	Seed    uint64
	Err     error  // the first violation, if any
	Hash    uint64 // of every event's time and every byte sent
	Settled time.Duration
	Tally   Tally
}

// A Tally counts what a run went through, by name.
type Tally map[string]int

// A world is one run.
type world struct {
	scenario
	events
	chance
	trace *trace
	tally Tally
	err   error

	skipped     time.Duration // time that clocks have seen pass, with nothing simulated in it
	sites       []*site
	machines    []*machine
	replaced    []*machine                    // which no fault strikes, and no client asks
	cuts        map[[2]*machine]time.Duration // until when nothing gets from one to the other
	rosters     []commit.Roster               // by epoch
	alone       []commit.Roster               // under which some voters may have gone on alone
	ledger      *ledger
	backedUp    bayou.CSN // the last archive that a voter's backup has
	requests    *requests
	clients     []*crew
	squatted    []*owner // usually nil
	named       bool     // their ids say whose they are
	batches     []batch
	credentials readCredentials
	thief       *thief                                  // usually nil
	overhear    func(from, to *machine, m wire.Message) // if set, is told of every delivery

	noFloods      bool
	medianInDoubt bool              // a voter or a camp server has had a wrong clock
	skewed        map[*machine]bool // all that have

	calm     bool // no more faults
	quiet    bool // no more writes
	settling bool // the last phase has begun
	mendedAt time.Duration
}

func newWorld(seed uint64, opts Options) *world {
	w := &world{
		chance:      chance{rand.New(rand.NewPCG(seed, seed))},
		noFloods:    opts.NoFloods,
		tally:       Tally{},
		credentials: readCredentials{},
		cuts:        map[[2]*machine]time.Duration{},
	}
	w.trace = newTrace(opts, &w.now)
	w.requests = newRequests(w.chance)
	w.requests.movers, w.requests.plans, w.requests.agency = opts.Movers, opts.Plans, opts.Agency
	w.ledger = newLedger(w.requests, w.tally, w.trueTime)
	return w
}

// Run simulates one seed.
func Run(seed uint64, opts Options) (report Report) {
	if opts.Mixed {
		opts.pick(seed)
	}
	opts.Offices, opts.Holds = opts.Offices && !opts.Trucks, opts.Holds && !opts.Trucks
	w := newWorld(seed, opts)
	ofFaults := chance{rand.New(rand.NewPCG(seed, ^seed))} // no client or link draws from it
	defer func() {
		if p := recover(); p != nil {
			w.violate("panic", "%v\n%s", p, debug.Stack())
		}
		w.tally["commits"] = len(w.ledger.entries)
		report.Seed, report.Err, report.Hash, report.Tally = seed, w.err, w.trace.hash.Sum64(), w.tally
	}()
	w.scenario = drawScenario(w.chance, opts.Replicas)
	if opts.Offices {
		w.drawOffices(w.chance)
	}
	if w.Trucks = opts.Trucks; w.Trucks {
		w.Camps, w.Laptops = pick(w.chance, 2, 5, 14), 0
	}
	if opts.Thief {
		w.Laptops++
	}
	if opts.Holds {
		w.makeRoomForHolds(w.chance)
	}
	if opts.Restless { // so many readers would spend minutes on checking the views of a bulk of writes
		w.Bulk = 0
	}
	if opts.Receipts {
		w.makeRoomForReceipts(w.chance)
	}
	w.trace.printf("world", "seed %d: %+v", seed, w.scenario)
	w.build()
	if w.startClients(); !opts.Offices {
		w.startBulk()
	}
	if opts.Owners {
		w.startOwners(opts.Restless)
	}
	if opts.Squatters {
		w.startSquatters(opts.Named)
	}
	if opts.Offices {
		w.loseAnOffice()
		w.drawFrom(ofFaults.split(), w.strikeOffices)
		w.startBulk() // only now, since it cuts a camp off
	}
	w.drawFrom(ofFaults.split(), w.startFaults)
	if opts.Thief {
		w.stealLaptop()
	}
	if opts.Holds {
		w.drawFrom(ofFaults.split(), func() { w.startAbsence(opts.Rebuild) })
	}
	if opts.Receipts {
		w.drawFrom(ofFaults.split(), w.startReturns)
	}
	if opts.Rebuild {
		w.drawFrom(ofFaults.split(), w.startRebuild)
	}
	if opts.Seasons {
		w.startSeasons(opts.Restless)
	}
	w.runFor(w.Stormy)
	w.tally["commits under faults"] = len(w.ledger.entries)
	if w.Isolate {
		w.isolateCamp()
	}
	if report.Settled = w.settle(); opts.Holds {
		w.awaitStandDown()
	}
	return report
}

// eventsPerInstantMax catches a loop that lets no time pass.
const eventsPerInstantMax = 1_000_000

// runFor carries out events for a while, or up to the first violation.
func (w *world) runFor(d time.Duration) {
	end, burst := w.now+d, 0
	for w.err == nil && len(w.queue) > 0 && w.queue[0].at <= end {
		e := w.pop()
		if e.at > w.now {
			w.now, burst = e.at, 0
		}
		if burst++; burst > eventsPerInstantMax {
			w.violate("livelock", "time has stopped")
		}
		w.trace.step()
		switch p := e.owner; {
		case p == nil:
			e.do()
		case p.dead:
		case p.paused:
			p.overdue = append(p.overdue, e.do)
		default:
			e.do()
		}
	}
	if w.err == nil {
		w.now = end
	}
}

// violate ends the run.
func (w *world) violate(promise, format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("%s at %.3fs: %s", promise, w.now.Seconds(), fmt.Sprintf(format, args...))
		w.trace.printf("world", "VIOLATION of %v", w.err)
		w.traceStatus()
	}
}

func (w *world) traceStatus() {
	for _, m := range w.machines {
		if m.process != nil {
			w.trace.printf(m.label, "%+v", m.process.reporter().Status())
		}
	}
}
