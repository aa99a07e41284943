package history

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"
)

// A Promise is named as in lab/torture/README.md.
type Promise string

const (
	Durable        Promise = "P1 durable"
	ExactlyOnce    Promise = "P2 exactly once"
	OneOrder       Promise = "P3 one order"
	Final          Promise = "P4 final"
	OwnWrites      Promise = "P5 own writes"
	AlwaysWritable Promise = "P6 always writable"
	Settles        Promise = "P7 settles"
	NoDoubleBook   Promise = "P8 no double booking"
	Informed       Promise = "P9 told"
	Covered        Promise = "covered results"
	LastWord       Promise = "a session's last word"
	WholeBatch     Promise = "all of a batch or none"
	OldFolder      Promise = "old folders"
	NoWaiting      Promise = "no needless wait"
	Rules          Promise = "booking rules"
	Causality      Promise = "order between writes"
	Contract       Promise = "HTTP contract"
	StaysUp        Promise = "stays up"
)

const (
	examplesMax    = 5  // violations kept for each promise; the rest are only counted
	storyEventsMax = 20 // events printed about the writes of one violation
	storyLineMax   = 2000
	// leadUp is how far back a counterexample lists faults and the client's own requests.
	leadUp = 20 * time.Second
)

// A Violation is one broken promise.
type Violation struct {
	Promise Promise
	What    string
	At      time.Duration
	Op      *Op      // the answer that gave it away, if one did
	Writes  []string // ids of the writes involved
}

// A Report is the judgement of a record.
type Report struct {
	Operations   int             `json:"operations"`
	Violations   int             `json:"violations"`
	Broken       map[Promise]int `json:"broken,omitempty"`
	Acknowledged int             `json:"acknowledged"` // distinct writes
	// Excused counts acknowledged writes that never committed and may have been only on destroyed disks.
	Excused int `json:"excused"`
	// Inconclusive says so in words if the run has excused too many for a real loss to stand out.
	Inconclusive string  `json:"inconclusive,omitempty"`
	Commits      int     `json:"commits"`
	QuietSeconds float64 `json:"quiet_s"` // the longest that settling took
	// LinkFloorSeconds is what the links needed for the backlog. Beyond BacklogLimit, P7's 60 s were not tested.
	LinkFloorSeconds float64        `json:"link_floor_s"`
	Outcomes         map[string]int `json:"outcomes"`
	// Answers counts operations by kind and HTTP status, to show that a clean run was not an empty one.
	Answers map[string]int `json:"answers"`
	// Met counts the rare situations that some rules are there for, to show that the run reached them.
	Met map[string]int `json:"met"`

	Examples []Violation `json:"-"`
}

// excusedPercentMax is the share of its writes that a run may excuse and still count as a test of P1.
const excusedPercentMax = 1

func (r *Report) weighExcuses() {
	if 100*r.Excused > excusedPercentMax*r.Acknowledged {
		r.Inconclusive = fmt.Sprintf("This run proves nothing about P1: it excused %d of %d acknowledged writes, which is over %d%%.",
			r.Excused, r.Acknowledged, excusedPercentMax)
	}
}

func (r *Report) add(v Violation) {
	r.Violations++
	r.Broken[v.Promise]++
	if r.Broken[v.Promise] <= examplesMax {
		r.Examples = append(r.Examples, v)
	}
}

// Explain writes each example with the events that lead to it, taken from the record that was judged.
func (r *Report) Explain(w io.Writer, record Record) error {
	stories := make([]story, len(r.Examples))
	err := record(func(e *Event) {
		for i := range stories {
			stories[i].consider(&r.Examples[i], e)
		}
	})
	if err != nil {
		return err
	}
	out := bufio.NewWriter(w)
	for i, v := range r.Examples {
		fmt.Fprintf(out, "== %s (%d in all), at %.3fs\n%s\n\n", v.Promise, r.Broken[v.Promise], v.At.Seconds(), v.What)
		stories[i].print(out)
	}
	return out.Flush()
}

// A story collects the events that bear on one violation.
type story struct {
	writes []Event // mention its writes
	client []Event // its client's last few requests
	faults []Event
}

func (s *story) consider(v *Violation, e *Event) {
	const clientEventsMax = 6
	recent := e.At <= v.At && e.At > v.At-leadUp
	switch {
	case e.Fault != nil:
		if e.At > v.At-leadUp && e.At < v.At+leadUp/2 {
			s.faults = append(s.faults, *e)
		}
	case e.Told != nil:
		if slices.Contains(v.Writes, e.Told.Result.ID) && len(s.writes) < storyEventsMax {
			s.writes = append(s.writes, *e)
		}
	case e.Op != nil && v.Op != nil && e.Op.Client == v.Op.Client && recent && !e.Op.mentions(v.Writes):
		s.client = append(s.client, *e)
		s.client = s.client[max(0, len(s.client)-clientEventsMax):]
	case e.Op != nil && e.Op.mentions(v.Writes):
		if len(s.writes) < storyEventsMax || e.At == v.At {
			s.writes = append(s.writes, *e)
		}
	}
	for _, entry := range e.Log {
		if slices.Contains(v.Writes, entry.Result.ID) {
			s.writes = append(s.writes, Event{At: e.At, Log: []Entry{entry}})
		}
	}
}

func (op *Op) mentions(ids []string) bool {
	for _, w := range op.Writes {
		if slices.Contains(ids, w.ID) || slices.Contains(ids, target(&w)) {
			return true
		}
	}
	return slices.Contains(ids, op.Key) || op.Key != "" && slices.ContainsFunc(op.Changes, func(c Change) bool { return slices.Contains(ids, c.Booking) })
}

func (s *story) print(w io.Writer) {
	events := slices.Concat(s.writes, s.client, s.faults)
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	for _, e := range events {
		var line string
		switch {
		case e.Fault != nil:
			line = fmt.Sprintf("-- %s %s %s", e.Fault.Action, e.Fault.Replica, e.Fault.Detail)
		case e.Told != nil:
			line = "event: " + show(e.Told)
		case e.Op != nil:
			line = fmt.Sprintf("sent at %.3fs: %s", e.Op.Call.Seconds(), show(e.Op))
		default:
			line = "final log: " + show(e.Log[0])
		}
		fmt.Fprintf(w, "%10.3fs  %.*s\n", e.At.Seconds(), storyLineMax, line)
	}
	fmt.Fprintln(w)
}
