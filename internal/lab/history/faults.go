package history

import (
	"slices"
	"time"
)

// exitNoticed is how late an Exit may be recorded. It is a violation already, and the requests that
// failed meanwhile would only bury it.
const exitNoticed = time.Second

// faults knows when each replica was out of action, and what became of its disk.
type faults struct {
	unwatched bool
	skewed    map[string]time.Duration // when each clock was first set wrong
	replicas  map[string]*life
	copies    map[string][]stretch
}

type life struct {
	outages    []stretch       // dead or paused
	deaths     []time.Duration // memory and unsynced writes may have gone
	diskLosses []time.Duration
	// disk lists whose acknowledgements, and from when, the replica's present folder must hold.
	// A restored folder brings the stretches of its copy along.
	disk []stretch
}

// A stretch is a part of one replica's life.
type stretch struct {
	replica     string
	from, until time.Duration
}

func newFaults() *faults {
	return &faults{skewed: map[string]time.Duration{}, replicas: map[string]*life{}, copies: map[string][]stretch{}}
}

func (f *faults) life(replica string) *life {
	l := f.replicas[replica]
	if l == nil {
		l = &life{disk: []stretch{{replica, 0, forever}}}
		f.replicas[replica] = l
	}
	return l
}

func (f *faults) learn(at time.Duration, fault *Fault) {
	l := f.life(fault.Replica)
	fromNow := stretch{fault.Replica, at, forever}
	switch fault.Action {
	case Unwatched:
		f.unwatched = true
	case Skew:
		if _, before := f.skewed[fault.Replica]; !before {
			f.skewed[fault.Replica] = at
		}
	case Kill:
		l.deaths = append(l.deaths, at)
		l.outages = append(l.outages, fromNow)
	case Exit:
		l.deaths = append(l.deaths, at)
		l.outages = append(l.outages, stretch{fault.Replica, at - exitNoticed, forever})
	case Pause:
		l.outages = append(l.outages, fromNow)
	case Start, Resume:
		l.outages = endAt(l.outages, at)
	case Copy:
		f.copies[fault.Detail] = endAt(l.disk, at)
	case Restore:
		l.diskLosses = append(l.diskLosses, at)
		l.disk = append(slices.Clone(f.copies[fault.Detail]), fromNow)
	case Wipe:
		l.diskLosses = append(l.diskLosses, at)
		l.disk = []stretch{fromNow}
	}
}

func endAt(stretches []stretch, at time.Duration) []stretch {
	ended := slices.Clone(stretches)
	for i := range ended {
		ended[i].until = min(ended[i].until, at)
	}
	return ended
}

// mayDoubtClock reports whether a replica's own clock had been set wrong by some time, or two others, which can outvote it.
func (f *faults) mayDoubtClock(replica string, by time.Duration) bool {
	others := 0
	for name, at := range f.skewed {
		if at <= by && name == replica {
			return true
		} else if at <= by {
			others++
		}
	}
	return others >= 2
}

// mayBeSilent reports whether the replica had a reason not to answer at some time between from and until.
func (f *faults) mayBeSilent(replica string, from, until time.Duration) bool {
	return f.unwatched || slices.ContainsFunc(f.life(replica).outages, func(s stretch) bool {
		return s.from <= until && from <= s.until
	})
}

// keptMemory reports whether the replica is known to have been one process from from to until.
func (f *faults) keptMemory(replica string, from, until time.Duration) bool {
	return !f.unwatched && !anyBetween(f.life(replica).deaths, from, until)
}

// keptDisk reports whether nobody wiped or restored the replica between from and until.
func (f *faults) keptDisk(replica string, from, until time.Duration) bool {
	return !anyBetween(f.life(replica).diskLosses, from, until)
}

func anyBetween(sorted []time.Duration, from, until time.Duration) bool {
	i, _ := slices.BinarySearch(sorted, from)
	return i < len(sorted) && sorted[i] <= until
}

// keeper names a replica whose folder at the end of the run must hold what was acknowledged.
func (f *faults) keeper(a ack) (replica string, ok bool) {
	if f.keptDisk(a.replica, a.call, forever) {
		return a.replica, true
	}
	for name, l := range f.replicas {
		holds := slices.ContainsFunc(l.disk, func(s stretch) bool {
			return s.replica == a.replica && s.from <= a.call && a.answered <= s.until
		})
		if holds && (!ok || name < replica) {
			replica, ok = name, true
		}
	}
	return replica, ok
}
