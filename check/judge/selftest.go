package judge

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"check/record"
)

// lie is one wrong thing, planted in a record, and the promise that it breaks.
type lie struct {
	title  string
	breaks *promise
	plant  func(liar)
}

// liar alters a record. It finds its way by what the judge has made of the true one.
// A place suits a lie only if the record proves that the lie breaks its own promise there, whatever faults were near.
type liar struct {
	changes
	streams map[int]connection
	share   float64      // How far into the places that suit a lie it is planted.
	tried   map[int]bool // The places that this lie has had.
}

// These end a trial early, as panics.
var (
	errNoPlace = errors.New("the record has no place for this lie")
	errTried   = errors.New("the lie has been tried in this place")
	errCaught  = errors.New("the lie has been caught")
)

// recordBytesAtOnce bounds the memory of the trials that run side by side. Each holds a whole record, at about 70 times the size of its file.
const recordBytesAtOnce = 300 << 20

// SelfTest says whether the judge catches each lie under the right promise, in so many places of a record, and has a lie for every promise.
// An error means that some lies could not be tried. A short record reaches fewer rare situations, so a tenth of the lies may lack a place in it.
func SelfTest(recorded []byte, truth *Report, places int, short bool, out io.Writer) (passed bool, err error) {
	every, lies := slices.Concat(lies, liesOfAimedRuns), lies
	if !short || truth.judged[recovers] > 0 { // A short run has the aimed scenes only if it is asked to.
		lies = every
	}
	verdicts := make([]error, len(lies))
	var all sync.WaitGroup
	var next atomic.Int64
	var spoilt atomic.Bool
	for range max(min(runtime.GOMAXPROCS(0)/2, 8, recordBytesAtOnce/len(recorded)), 1) {
		all.Go(func() {
			r, _ := record.Read(bytes.NewReader(recorded)) // It has been read once.
			by := liar{changes: judged(r).gatherChanges(), streams: map[int]connection{}}
			for _, e := range r.Events {
				by.streams[e.Stream] = append(by.streams[e.Stream], e)
			}
			restore := r.Save()
			for i := int(next.Add(1)) - 1; i < len(lies); i = int(next.Add(1)) - 1 {
				by.tried = map[int]bool{}
				for n := 0; n < places && verdicts[i] == nil && (n == 0 || len(by.tried) > 0); n++ {
					by.share = (float64(n) + 0.5) / float64(places)
					verdicts[i] = by.try(lies[i])
					restore()
				}
			}
			if Judge(r).Violations() != truth.Violations() {
				spoilt.Store(true)
			}
		})
	}
	all.Wait()
	caught, missed, unplaced := 0, 0, 0
	for i, lie := range lies {
		switch verdicts[i] {
		case nil:
			caught++
		case errNoPlace:
			unplaced++
			fmt.Fprintf(out, "NO PLACE  %-10s %s\n", lie.breaks.number, lie.title)
		default:
			missed++
			fmt.Fprintf(out, "MISSED    %-10s %s: %v\n", lie.breaks.number, lie.title, verdicts[i])
		}
	}
	for _, p := range promises {
		if !slices.ContainsFunc(every, func(l lie) bool { return l.breaks == p }) {
			missed++
			fmt.Fprintf(out, "MISSED    %-10s no lie breaks %q\n", p.number, p.title)
		}
	}
	fmt.Fprintf(out, "Of %d lies, %d were caught and %d missed.\n", len(lies), caught, missed)
	if unplaced > 0 && !short || unplaced > len(lies)/10 {
		err = fmt.Errorf("the record has no place for %d of the lies; try a longer run", unplaced)
	}
	if spoilt.Load() {
		err = errors.New("a lie was not taken back; see Record.Save")
	}
	return missed == 0, err
}

// try plants a lie, and judges the record only until that is caught. It gives nil if it is.
func (l liar) try(lie lie) (verdict error) {
	defer func() {
		switch p := recover(); p {
		case nil, errCaught, errTried:
		case errNoPlace:
			verdict = errNoPlace
		default:
			panic(p)
		}
	}()
	lie.plant(l)
	violations := map[*promise]int{}
	var others []string
	j := replayed(l.Record, func(p *promise) {
		if violations[p]++; violations[p] != len(l.violated[p])+1 {
			return
		}
		if p == lie.breaks {
			panic(errCaught)
		}
		others = append(others, p.title)
	})
	for _, concerned := range []bool{true, false} {
		for n, pass := range passes {
			if slices.Contains(l.passesOf[lie.breaks], n) == concerned {
				pass(j)
			}
		}
	}
	return fmt.Errorf("at %.3f of its places, the judge objects only under %q", l.share, others)
}

// place gives one of those that suit, as a rule the middle one. A lie calls it once at most.
func place[T any](l liar, all []T, suits func(T) bool) T {
	found := slices.DeleteFunc(slices.Clone(all), func(x T) bool { return !suits(x) })
	needs(len(found) > 0)
	n := int(float64(len(found)) * l.share)
	if l.tried[n] {
		panic(errTried)
	}
	l.tried[n] = true
	return found[n]
}

// needs gives a lie up unless the record has what makes it one.
func needs(reached bool) {
	if !reached {
		panic(errNoPlace)
	}
}

// placeIn gives a call that suits, and the index of an item in its answer that does.
func placeIn[T any](l liar, route record.Route, items func(*record.Call) []T, suits func(*record.Call, T) bool) (*record.Call, int) {
	index := func(c *record.Call) int { return slices.IndexFunc(items(c), func(x T) bool { return suits(c, x) }) }
	c := l.answer(route, func(c *record.Call) bool { return index(c) >= 0 })
	return c, index(c)
}

// unsettled says that a call was answered before the replicas had settled. After that, a false state breaks another promise.
func (l liar) unsettled(c *record.Call) bool { return c.End+2 < l.faults.stage(record.Settled) }

// settled says that a call is one of the audit's, has no further page, and must show every booking as it ends up.
func (l liar) settled(c *record.Call) bool {
	return audited(c) && c.Next == nil && l.bounds[c].from >= last(l.world.versions).from
}

func (l liar) atVoter(c *record.Call) bool { return l.replicas[c.Replica].Voter() }

// answer gives a call that was answered with 200, in a session and not stale.
func (l liar) answer(route record.Route, suits func(*record.Call) bool) *record.Call {
	return place(l, l.Calls, func(c *record.Call) bool { return c.Route == route && c.OK() && !c.Stale && !c.NoSession && suits(c) })
}

// single gives a request that was sent once and alone, was answered tentatively, and has committed.
func (l liar) single(suits func(*request) bool) *request {
	return place(l, l.requests, func(r *request) bool {
		s := r.sends[0]
		return len(r.sends) == 1 && s.Route == record.PostWrite && s.result != nil && !s.result.Committed() && !s.Urgent && l.logged(r) && suits(r)
	})
}

// logged says that a request has its id to itself, and that the log has its body.
func (l liar) logged(r *request) bool {
	return r.first() != nil && r.first().Write != nil && l.only(r.ID) != nil
}

// ruled gives a single request for which the rules allow only one result, with that of p among them.
func (l liar) ruled(p *promise, suits func(*request) bool) *request {
	return l.single(func(r *request) bool { return slices.Contains(r.first().fixedBy, p) && suits(r) })
}

// after adds a copy of a call that its client makes straight afterwards.
func (l liar) after(c *record.Call) *record.Call {
	next := *c
	next.Begin, next.End = c.End+1, c.End+2
	next.Results, next.Bookings = slices.Clone(c.Results), slices.Clone(c.Bookings)
	l.Calls = append(l.Calls, &next)
	return &next
}

// afterDrill alters the statuses for a while after the loss of an office. It gives alter the head before that.
func (l liar) afterDrill(length time.Duration, alter func(s *record.Status, before int)) {
	drill := place(l, l.Steps, func(s *record.Step) bool { return s.Kind == record.Drill })
	for _, c := range l.Calls {
		if c.Status != nil && during(c).overlaps(period{drill.Begin, drill.Begin + length}) {
			alter(c.Status, l.reach(drill.Begin))
		}
	}
}

// rewrite alters a commit in every reading of the log.
func (l liar) rewrite(e *entry, alter func(*record.Entry)) {
	for _, call := range l.Calls {
		for i := range call.Entries {
			if call.Entries[i].Commit == e.Commit {
				alter(&call.Entries[i])
			}
		}
	}
}

// invent has a replica acknowledge a write, at about time t, which is in no log.
func (l liar) invent(replica string, t record.Time) {
	l.Calls = append(l.Calls, &record.Call{Client: "ghost", Rights: "crew", Replica: replica, Begin: t - 2, End: t - 1,
		Request: record.Request{Route: record.PostWrite, Writes: []record.Write{{ID: "ghost:1", Cancel: &record.Cancel{Booking: "ghost:0"}}}},
		Answer:  record.Answer{Code: 200, Token: true, Results: []record.Result{{ID: "ghost:1", State: "tentative", Outcome: "applied"}}}})
}

func refuse(c *record.Call, code int) { c.Answer = record.Answer{Code: code, Token: code != 0} }

func swapTimes(a, b *record.Call) { a.Begin, a.End, b.Begin, b.End = b.Begin, b.End, a.Begin, a.End }

// unbooked is a slot that is always free.
var unbooked = []record.Slot{{Resource: "B-0", Window: record.Window{Start: 50_000_000, End: 50_000_060}}}
