package exchange

import (
	"slices"
	"time"

	"emberline/client"
)

// An edit can commit after one that was made later. The log then states the booking's slots, but neither
// how long the crew went by the earlier answer, nor under which labels. This file works those two out.

// An edit is what an earlier one that is yet to commit needs to know of it.
type edit struct {
	by                          string
	made, from                  time.Time
	ofSlots, ofCrew, ofIncident bool
}

// overtakenAt returns the first minute that some edit which was made after e speaks of.
func (b *timedBooking) overtakenAt(e *client.Entry, counts func(*edit) bool) (at time.Time, overtaken bool) {
	for i := range b.edits {
		if o := &b.edits[i]; o.made.After(madeAt(e)) && counts(o) && (!overtaken || o.from.Before(at)) {
			at, overtaken = o.from, true
		}
	}
	return at, overtaken
}

// noteEdit takes an amend, a release or a cancel, once the booking is as that has left it.
func (b *timedBooking) noteEdit(e *client.Entry, closed time.Time) {
	if r := e.Result; r.Outcome != client.Booked && r.Outcome != client.Applied && r.Cause != client.Superseded {
		return
	}
	this := edit{by: e.By.Name, made: madeAt(e), from: speaksFrom(e), ofSlots: true}
	if a := e.Write.Amend; a != nil {
		this.ofSlots, this.ofCrew, this.ofIncident = len(a.Needs) > 0, a.Crew != nil, a.Incident != nil
		heeded := this.by == b.now().Owner && e.Shown != nil && e.Shown.Outcome != client.Rejected
		start := this.made
		if a.Rewrite {
			start = closed
		}
		if heeded && this.ofCrew {
			b.relabelUntilNext(e, start, func(o *edit) bool { return o.ofCrew }, func(l *labelled) { l.Crew = *a.Crew })
		}
		if heeded && this.ofIncident {
			b.relabelUntilNext(e, start, func(o *edit) bool { return o.ofIncident }, func(l *labelled) { l.Incident = *a.Incident })
		}
	}
	b.edits = append(b.edits, this)
}

// relabelUntilNext gives a label that is superseded to the time from start until the next edit of that label.
// It does nothing if another was made in the same minute, since that may be the next.
func (b *timedBooking) relabelUntilNext(e *client.Entry, start time.Time, sets func(*edit) bool, set func(*labelled)) {
	end, overtaken := b.overtakenAt(e, sets)
	if !overtaken || !start.Before(end) || slices.ContainsFunc(b.edits, func(o edit) bool { return sets(&o) && o.made.Equal(madeAt(e)) }) {
		return
	}
	first := b.divideAt(start)
	for i, last := first, b.divideAt(end); i < last; i++ {
		set(&b.labels[i])
	}
	b.joinLabels()
}
