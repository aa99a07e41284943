package judge

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"check/record"
)

// These rules hold for any record, but only a wide one has cases of all of them.

// judgeFreedSlots holds an urgent write to the cancels, amends and diverts that its replica had acknowledged, and that free the slot which it wants.
func (j *judge) judgeFreedSlots() {
	for _, r := range j.requests {
		s, e := r.sends[0], r.first()
		if !s.Urgent || len(r.sends) > 1 || s.result == nil || e == nil || len(r.Needs()) != 1 {
			continue
		}
		wanted := record.Slot{Resource: r.Wish().Needs[0].Resource, Window: r.Wish().Needs[0].Window}
		var passed []*entry
		freed, hopeless := false, false
		for _, l := range j.world.lines[wanted.Resource] {
			if !l.Overlaps(wanted.Window) || l.booking == r.Booking() {
				continue
			}
			frees := j.at(l.to) != nil && j.acknowledgedBefore(j.at(l.to).request, s.Call)
			freed = freed || frees
			switch inTheWay := l.has(e.Commit); {
			case inTheWay && frees:
				passed = append(passed, j.at(l.to))
			case inTheWay, l.from > e.Commit && l.by.request.sent() < s.End:
				hopeless = true // It might not have had the slot in its turn either.
			case !frees && e.stands() && l.from < e.Commit && l.to > j.statusAt(s.Replica, s.Begin).Commit && l.by.request.sent() < s.End:
				hopeless = true // Its replica may have refused it for this booking, of whose end it had yet to hear.
			}
		}
		if freed && !hopeless {
			j.expect(urgentFreed, len(passed) == 0 || e.Result.Cause != "held" || slices.ContainsFunc(j.world.holdsOn(wanted), func(h *holdState) bool { return h.Site != e.Site }),
				"%v is %v, since it has passed the write that frees %v: %v", s.Call, e.Result, wanted, last(passed))
		}
	}
}

func (e *entry) String() string { return fmt.Sprint(e.Result.ID, " at commit ", e.Commit) }

// acknowledgedBefore says whether the disk that a call went to had acknowledged a request.
func (j *judge) acknowledgedBefore(r *request, call *record.Call) bool {
	return slices.ContainsFunc(r.acknowledged(), func(s send) bool {
		return s.Replica == call.Replica && s.End < call.Begin && !j.faults.lostDisk(call.Replica, period{s.Begin, call.End})
	})
}

// judgeFilters holds the settled lists of changes by crew and by time to the owner's whole list at the same replica.
func (c changes) judgeFilters() {
	whole := map[string]*record.Call{}
	for _, call := range c.Calls {
		key := call.Replica + " " + call.ID
		if audited(call) && complete(call, record.GetChanges) {
			whole[key] = call
		}
		if !complete(call, record.GetSomeChanges) || whole[key] == nil {
			continue
		}
		listed := map[string]string{}
		for _, change := range call.Changes {
			if change.Owner == call.ID {
				listed[change.Booking] = change.String()
			} else {
				c.expect(filtered, call.Crew != "" && (sameName(change.Crew, call.Crew) || change.Kind == "archived" && change.Crew == ""), "%v, for the crew %q, has %s of %s, whose crew is %q", call, call.Crew, change.Booking, change.Owner, change.Crew)
			}
		}
		for _, change := range whole[key].Changes {
			book, slots := c.only(change.Booking), slices.Concat(change.Was, change.Now)
			due := book != nil && book.Book != nil && book.first() != nil && (call.Crew == "" || sameName(call.Crew, c.crewOf(book, change))) &&
				slices.ContainsFunc(slots, func(s record.Slot) bool { return call.During.End == 0 || s.Overlaps(call.During) })
			if !whole[key].Forgotten || c.statusAt(call.Replica, whole[key].Begin).Floor != c.statusAt(call.Replica, call.End+grace).Floor { // It may have taken a base between the two.
				due = due && !c.mayLeaveOut(book, call, slots)
			}
			if shown, ok := listed[change.Booking]; due || ok {
				c.expect(filtered, shown == change.String(), "%v, for the crew %q and %v, has %s as %q, but the owner's list has %v", call, call.Crew, call.During, change.Booking, shown, change)
			}
			delete(listed, change.Booking)
		}
		c.expect(filtered, len(listed) == 0, "%v, for the crew %q and %v, has %v, which the owner's list lacks", call, call.Crew, call.During, listed)
	}
}

// crewOf gives the crew under which a settled change is listed. The log does not say which that is for a former owner.
func (c changes) crewOf(book *request, change record.Change) string {
	b := c.world.bookings[book.ID]
	switch {
	case b == nil && c.world.lost[book.ID] != nil: // It takes the labels of the amends that follow it.
		return c.world.lost[book.ID].labels.crew
	case b == nil:
		return book.Book.Crew
	case b.now().owner != change.Owner:
		return change.Crew
	}
	return b.now().crew
}

// A spell is a row of readings of a list of changes that all gave the same.
type spell []*record.Call

func (s spell) period() period { return period{s[0].Begin, last(s).End} }

// spells gives the lists that stood for a while beside a stream of changes.
func (j *judge) spells(c connection) (spells []spell) {
	opened := c.opened()
	for _, call := range j.Calls {
		if call.Client != opened.Client || call.Replica != opened.Replica || call.ID != opened.Owner || call.Begin < opened.Time || call.End > last(c).Time {
			continue
		}
		if n := len(spells) - 1; n >= 0 && call.Code == spells[n][0].Code && gist(call) == gist(spells[n][0]) {
			spells[n] = append(spells[n], call)
		} else {
			spells = append(spells, spell{call})
		}
	}
	return slices.DeleteFunc(spells, func(s spell) bool {
		return !complete(s[0], record.GetChanges) || j.faults.running(opened.Replica, period{s[0].End, last(s).Begin}) < grace
	})
}

func (s spell) counts() map[string]int {
	counts := map[string]int{}
	for _, change := range s[0].Changes {
		counts[change.Kind]++
	}
	return counts
}

// judgeLookout holds a stream of changes to the lists that its replica showed meanwhile.
func (j *judge) judgeLookout(c connection) {
	opened := c.opened()
	var before spell
	for _, s := range j.spells(c) {
		counts := s.counts()
		var said *record.Event
		agreed := false
		for _, e := range c {
			if e.Kind == "changes" && e.Time < s.period().end {
				said, agreed = e, maps.Equal(e.Counts, counts) || agreed && e.Time > s.period().begin
			}
		}
		news := before == nil || gist(before[0]) == gist(s[0]) || said != nil && said.Time > before.period().begin
		j.expect(changeStreams, agreed && news, "%v had %v until %.3f s, while %s last said %+v", s[0], counts, s.period().end.Seconds(), where(opened), said)
		before = s
	}
}

func gist(list *record.Call) string {
	var text strings.Builder
	for _, change := range list.Changes {
		fmt.Fprintln(&text, change.Booking, change.Kind, change.Was, change.Now)
	}
	return text.String()
}
