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
type liar struct {
	*judge
	quarter int   // How far into the places that suit a lie it is planted.
	placed  *bool // The lie has picked a place, and does not alter all of a kind.
}

// The verdicts on a lie.
const (
	caught    = "caught"
	elsewhere = "2 of 3"
	missed    = "MISSED"
	noPlace   = "NO PLACE"
)

// fewCases is how many cases of a promise a short record must have, for a lie that alters all of a kind to be sure to meet one.
const fewCases = 100

var errNoPlace = errors.New("the record has no place for this lie")

// SelfTest says whether the judge catches each lie in a record under the right promise, and has a lie for every promise.
// An error means that some lies could not be tried.
//
// A short record reaches fewer rare situations, and has a fault near more of them. So a tenth of the lies may lack a place in it,
// and one that is missed in its place is tried in two others, in both of which it must be caught.
func SelfTest(recorded []byte, truth *Report, short bool, out io.Writer) (passed bool, err error) {
	verdicts := make([]string, len(lies))
	var all sync.WaitGroup
	var next atomic.Int64
	var spoilt atomic.Bool
	for range min(max(runtime.GOMAXPROCS(0)/2, 1), 12) { // Each holds a whole record.
		all.Go(func() {
			r, _ := record.Read(bytes.NewReader(recorded)) // It has been read once.
			t := trial{judged(r), r.Save(), short}
			for i := int(next.Add(1)) - 1; i < len(lies); i = int(next.Add(1)) - 1 {
				verdicts[i] = t.try(lies[i], 2)
				if short && verdicts[i] == missed && t.try(lies[i], 1) == caught && t.try(lies[i], 3) == caught {
					verdicts[i] = elsewhere
				}
			}
			if Judge(r).Violations() != truth.Violations() {
				spoilt.Store(true)
			}
		})
	}
	all.Wait()
	counts := map[string]int{}
	for i, lie := range lies {
		if counts[verdicts[i]]++; verdicts[i] != caught {
			fmt.Fprintf(out, "%-8s  %-10s %s\n", verdicts[i], lie.breaks.number, lie.title)
		}
	}
	for _, p := range promises {
		if !slices.ContainsFunc(lies, func(l lie) bool { return l.breaks == p }) {
			fmt.Fprintf(out, "%-8s  %-10s no lie breaks %q\n", missed, p.number, p.title)
			counts[missed]++
		}
	}
	fmt.Fprintf(out, "Of %d lies, %d were caught and %d missed.\n", len(lies), counts[caught]+counts[elsewhere], counts[missed])
	if counts[noPlace] > 0 && !short || counts[noPlace] > len(lies)/10 {
		err = fmt.Errorf("the record has no place for %d of the lies; try a longer run", counts[noPlace])
	}
	if spoilt.Load() {
		err = errors.New("a lie was not taken back; see Record.Save")
	}
	return counts[missed] == 0, err
}

// trial plants one lie after another in the same record.
type trial struct {
	truth   *judge
	restore func()
	short   bool
}

func (t trial) try(l lie, quarter int) (verdict string) {
	defer t.restore()
	by := liar{t.truth, quarter, new(false)}
	if !l.plantIn(by) {
		return noPlace
	}
	catches := func(report *Report) bool { return len(report.violated[l.breaks]) > len(t.truth.violated[l.breaks]) }
	j := replayed(t.truth.Record)
	for _, n := range t.truth.passesOf[l.breaks] {
		if !catches(j.Report) {
			passes[n](j)
		}
	}
	switch {
	case catches(j.Report) || catches(Judge(t.truth.Record)):
		return caught
	case t.short && !*by.placed && t.truth.judged[l.breaks] < fewCases:
		return noPlace
	}
	return missed
}

func (l lie) plantIn(by liar) (planted bool) {
	defer func() {
		if p := recover(); p != nil && p != errNoPlace {
			panic(p)
		}
	}()
	l.plant(by)
	return true
}

// place gives one of those that suit, as a rule the middle one.
func place[T any](l liar, all []T, suits func(T) bool) T {
	found := slices.DeleteFunc(slices.Clone(all), func(x T) bool { return !suits(x) })
	if *l.placed = true; len(found) == 0 {
		panic(errNoPlace)
	}
	return found[len(found)*l.quarter/4]
}

// answer gives a call that was answered with 200, in a session and not stale.
func (l liar) answer(route record.Route, suits func(*record.Call) bool) *record.Call {
	return place(l, l.Calls, func(c *record.Call) bool { return c.Route == route && c.OK() && !c.Stale && !c.NoSession && suits(c) })
}

// single gives a request that was sent once and alone, was answered tentatively, and has committed.
func (l liar) single(suits func(*request) bool) *request {
	return place(l, l.requests, func(r *request) bool {
		s := r.sends[0]
		return len(r.sends) == 1 && s.Route == record.PostWrite && s.result != nil && !s.result.Committed() && !s.Urgent && r.first() != nil && l.only(r.ID) != nil && suits(r)
	})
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

// forget takes one sending of a write out of the record.
func (l liar) forget(s send) {
	l.Calls = slices.DeleteFunc(l.Calls, func(c *record.Call) bool { return c == s.Call })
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
