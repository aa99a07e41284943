package judge

import (
	"maps"
	"slices"
	"strings"
	"time"

	"check/record"
)

func (l liar) event(suits func(*record.Event) bool) *record.Event { return place(l, l.Events, suits) }

// follows says whether an event gives a result on a stream of all its client's writes.
func (l liar) follows(e *record.Event) bool {
	opened := l.streams[e.Stream].opened()
	return e.Result != nil && len(opened.Names) == 0 && opened.Owner == ""
}

// inTurn gives an event with which such a stream covers a commit that it had not covered when it opened.
func (l liar) inTurn(suits func(*entry) bool) *record.Event {
	return l.event(func(e *record.Event) bool {
		commit := l.at(e.Covers)
		return l.follows(e) && e.Result.Commit == e.Covers && e.Covers > l.streams[e.Stream].opened().Covers && commit != nil && commit.Result.ID == e.Result.ID && suits(commit)
	})
}

func anyEntry(*entry) bool { return true }

var liesOfStreams = []lie{
	{"a stream skips a commit", everyCommit, func(l liar) { l.inTurn(anyEntry).Result = nil }},
	{"a stream gives a commit twice", everyCommit, func(l liar) {
		e := l.inTurn(anyEntry)
		l.Events = slices.Insert(l.Events, slices.Index(l.Events, e), e)
	}},
	{"a stream leaves out the steps that were not chosen", everyCommit, func(l liar) {
		plan := l.inTurn(func(e *entry) bool {
			return slices.ContainsFunc(e.steps, func(step *entry) bool { return step.Result.Cause == "not_chosen" })
		})
		l.Events = slices.DeleteFunc(l.Events, func(e *record.Event) bool {
			return e.Stream == plan.Stream && e.Result != nil && e.Result.Commit == plan.Covers && e.Result.Cause == "not_chosen"
		})
	}},
	{"a plain stream has a token in an id", plainStreams, func(l liar) {
		e := l.inTurn(anyEntry)
		e.Plain, e.ID = true, e.ID+",token"
	}},
	{"a plain stream gives a result early", plainStreams, func(l liar) {
		e := l.event(func(e *record.Event) bool { return e.Kind == "committed" && !strings.Contains(e.ID, ",") })
		e.Plain, e.Covers = true, e.Result.Commit-1
	}},
	{"a resumed stream calls a committed write tentative", neverBack, func(l liar) {
		told := map[string]*record.Event{} // By client: its first of a write that was sent once.
		for _, e := range slices.Backward(l.Events) {
			if l.follows(e) && e.Result.Committed() && l.only(e.Result.ID) != nil && len(l.only(e.Result.ID).sends) == 1 {
				told[e.Client] = e
			}
		}
		e := l.event(func(e *record.Event) bool {
			return l.follows(e) && !e.Result.Committed() && told[e.Client] != nil && e.Stream > told[e.Client].Stream
		})
		e.Result.ID = told[e.Client].Result.ID
	}},
	{"streams keep quiet about changed results", streamsTell, func(l liar) {
		needs(l.met[comparedWithStream] > 0)
		for _, c := range l.Calls {
			if strings.HasSuffix(c.Client, " compares") && c.OK() && !c.Results[0].Committed() {
				c.Results[0].Slots = slices.Concat(c.Results[0].Slots, unbooked) // Each result then stands for as long as it did.
			}
		}
	}},
	{"a stream of bookings never gives the final state", streamsTell, func(l liar) {
		told := l.event(func(e *record.Event) bool {
			p := l.streams[e.Stream].period()
			return e.Booking != nil && e.Booking.State == "committed" && p.end-2*time.Second > max(p.begin, l.faults.stage(record.Settled)) &&
				!l.mayForget(&record.Call{Replica: e.Replica, End: p.end}, e.Booking.ID)
		})
		l.Events = slices.DeleteFunc(l.Events, func(e *record.Event) bool {
			return e.Stream == told.Stream && e.Booking != nil && e.Booking.ID == told.Booking.ID && e.Booking.State == "committed"
		})
	}},
	{"a stream of changes speaks only when it opens", changeStreams, func(l liar) {
		speaks := func(e *record.Event) bool { return e.Kind == "changes" }
		first := l.event(func(e *record.Event) bool {
			c := l.streams[e.Stream]
			return speaks(e) && e == c[slices.IndexFunc(c, speaks)] && slices.ContainsFunc(l.spells(c), func(s spell) bool { return !maps.Equal(s.counts(), e.Counts) })
		})
		for _, e := range l.streams[first.Stream] {
			if speaks(e) && e != first {
				e.Kind = record.Alive
			}
		}
	}},
}
