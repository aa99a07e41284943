package sim

import (
	"fmt"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/commit/quorum"
	"emberline/internal/lab/link"
	"emberline/internal/store"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A scenario is what a seed decides before its run begins. Each leaves most faults out, so
// that the rest come often enough to meet each other.
type scenario struct {
	Voters, Camps, Laptops int // Laptops is for each camp
	TwoOffices             bool
	Trucks                 bool // each camp has a lone replica in place of its server
	KeepLog                int
	ReceiptLag             bayou.CSN     // zero leaves it so high that only a bulk of writes brings receipts
	StepCost               time.Duration // of replay in a camp; only with Options.Receipts
	Sync                   time.Duration // a healthy disk takes up to this long
	Lag                    time.Duration // a woken goroutine starts within this
	SendBuffer             int           // a writer blocks with more bytes than this unsent

	Begins time.Duration // how long after the first window

	Clients int
	Think   time.Duration // a client's longest wait between calls
	Bulk    int           // writes that come in large batches, besides
	Costly  bool          // one batch keeps the primary busy

	Faults   []string
	FaultGap time.Duration // the longest wait between two
	Stormy   time.Duration // how long faults go on
	Isolate  bool          // afterwards one camp must agree by itself
	Absence  absence       // only with Options.Holds
}

const (
	fieldVoters  = 5
	fieldLaptops = 16
)

func drawScenario(c chance, replicas int) scenario {
	s := scenario{
		Voters: pick(c, 1, 3, 3, 3, 5), Camps: 1 + c.IntN(3), Laptops: c.IntN(4),
		KeepLog:    pick(c, 1, 10, 100, 5000, 200_000),
		ReceiptLag: pick[bayou.CSN](c, 0, 1, 1, 1, 4),
		Sync:       pick(c, ms, 5*ms, 40*ms),
		Lag:        pick(c, ms/20, ms, 5*ms),
		SendBuffer: pick(c, 0, 16<<10, 256<<10),
		Clients:    2 + c.IntN(7),
		Think:      pick(c, 100*ms, 400*ms, 1500*ms),
		FaultGap:   pick(c, 500*ms, 2*time.Second, 5*time.Second),
		Stormy:     c.between(8*time.Second, 30*time.Second),
		Isolate:    c.oneIn(4),
	}
	// Half of the runs begin in the midst of the windows, and mostly see a minute end.
	s.Begins = pick(c, -100*time.Hour, time.Duration(c.IntN(32))*time.Hour/2-c.between(0, 40*time.Second))
	if c.oneIn(40) {
		s.Bulk = pick(c, 24_000, 28_000, 38_000, 68_000)
		s.Stormy = 30 * time.Second
	}
	s.Costly = c.oneIn(50)
	rarity := pick(c, 2, 3, 6)
	if replicas != 0 {
		s.Voters, s.Laptops = fieldVoters, fieldLaptops
		s.Camps = max(1, (replicas-fieldVoters)/(1+fieldLaptops))
		s.Clients, s.Think, s.FaultGap = 2*s.Camps, time.Second, 500*ms
		s.Stormy, s.Isolate, rarity = time.Minute, true, 1
	}
	for _, f := range faults {
		if c.oneIn(rarity) {
			s.Faults = append(s.Faults, f.name)
		}
	}
	return s
}

// build lays the cluster out as package cluster does, and starts it.
func (w *world) build() {
	offices := []*site{w.addSite("office-1", "wan"), w.addSite("office-2", "wan")}
	if !w.TwoOffices {
		offices = append(offices, w.addSite("office-3", "wan"))
	}
	for i := range w.Voters {
		w.addMachine(fmt.Sprintf("voter-%d", i+1), wire.Voter, offices[i%len(offices)])
	}
	for i := range w.Camps {
		camp := w.addSite(fmt.Sprintf("camp-%d", i+1), pick(w.chance, "lan", "leo", "geo", "geo", "thin"))
		if w.Trucks {
			camp.server = w.addMachine(camp.name, wire.Laptop, camp)
		} else {
			camp.server = w.addMachine(camp.name+"-server", wire.Camp, camp)
		}
		for j := range w.Laptops {
			w.addMachine(fmt.Sprintf("%s-laptop-%d", camp.name, j+1), wire.Laptop, camp)
		}
	}
	var founders []commit.Voter
	for _, m := range w.voters() {
		founders = append(founders, m.voter())
	}
	w.rosters = []commit.Roster{quorum.FirstRoster(founders...)}
	for _, m := range w.voters() {
		m.roster, m.disk = w.roster(), w.foundersDisk()
	}
	for _, m := range w.machines {
		m.backup = m.disk.clone()
		w.after(w.between(0, 300*ms), m.start)
	}
}

func (w *world) foundersDisk() *disk {
	d := newDisk()
	history := must(store.OpenHistory(d.history, w.KeepLog))
	history.SaveGroup(commit.Genesis(w.rosters[0]))
	if _, _, err := history.Flush(); err != nil {
		panic(err)
	}
	d.history.sync()
	return d
}

func (w *world) addSite(name, profile string) *site {
	s := &site{name: name, Profile: must(link.Named(profile))}
	w.trace.printf(name, "has a %s link", profile)
	w.sites = append(w.sites, s)
	return s
}

func (w *world) addMachine(name string, role wire.Role, s *site) *machine {
	m := &machine{world: w, label: name, name: name, addr: name, role: role, key: trust.KeyIDOf([]byte(name)), site: s, disk: newDisk()}
	w.machines = append(w.machines, m)
	return m
}

func (w *world) voters() []*machine {
	return w.where(func(m *machine) bool { return m.role == wire.Voter })
}

func (w *world) camps() []*site { return w.sites[len(w.sites)-w.Camps:] }

func (w *world) membersOf(s *site) []*machine {
	return w.where(func(m *machine) bool { return m.site == s })
}

// anyAt picks one of a camp's machines. A truck's site may be empty, and its crews are then with the truck.
func (w *world) anyAt(camp *site) *machine {
	if members := w.membersOf(camp); len(members) > 0 {
		return pick(w.chance, members...)
	}
	return camp.server
}

func (w *world) where(keep func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !keep(m) })
}

// must is for errors that no fault of the simulation can explain.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
