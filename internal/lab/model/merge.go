package model

import (
	"cmp"
	"slices"

	"emberline/client"
)

// toleranceM is how far off the API allows a distance to be.
const toleranceM = 2

// An asker is the book or amend at hand.
type asker struct {
	site    string
	shown   []slot
	pending bool // it was shown nothing
	divert  []string
	places  []client.Place
	got     []client.Slot // by the log
	doubt   doubt
	aside   []slot // of the bookings that it may divert
	held    []slot // by the booking that it amends
	moment  minute
	cut     minute // an amend's needs are filled from here on

	near *client.Point // the place of its incident, if that is registered

	// These are for duty limits.
	now, addsFrom    minute
	unbound, covered bool
	regains          bool                        // the slots beside which it asks are its booking's, and not those of earlier needs
	begun            bool                        // it is an amend that was shown time which is over, and which its booking lacks
	kept             []slot                      // by its booking, whatever its needs get
	leaves           func(granted []slot) []slot // to the bookings that it may divert, if there are any

	// Why its needs may stay unfilled.
	taken, tooLate bool
}

func (m *Model) ask(e *client.Entry) {
	if m.asker = (asker{site: e.Site, shown: m.shownTo(e), places: e.Places, got: e.Result.Slots, moment: minuteOf(e.CommittedAt)}); e.Write.Book != nil {
		m.asker.divert = m.record(e.Write.ID).diverts
	}
	m.asker.near, m.asker.now = m.placeOf(m.incidentOf(e.Write)), minuteOf(e.CommittedAt)
	if m.asker.addsFrom = m.asker.now; e.Shown != nil && e.Shown.Outcome != client.Pending && (e.Shown.Outcome == client.Rejected || m.asker.shown != nil) {
		m.asker.addsFrom = min(madeAt(e), m.asker.now)
	}
	m.asker.unbound, m.asker.covered = overrides(e.Write), isCovered(e) && m.isStillCovered(e)
	m.asker.pending = m.inOwnHold || e.Shown != nil && e.Shown.Outcome == client.Pending
}

func (m *Model) shownTo(e *client.Entry) []slot {
	if e.Shown == nil {
		return nil
	}
	return m.asStored(e.Shown.Slots)
}

// asStored spells the resources of shown slots as the log does. A camp may have known one under another spelling.
func (m *Model) asStored(shown []client.Slot) []slot {
	slots := slotsOf(shown)
	for i := range slots {
		slots[i].resource = m.fleet.spelling(slots[i].resource)
	}
	return slots
}

func (m *Model) unfilled() verdict {
	switch {
	case !m.asker.tooLate:
		return rejected(slotCauses[:len(slotCauses)-1]...)
	case !m.asker.taken:
		return rejected(slotCauses[len(slotCauses)-2:]...)
	}
	return rejected(slotCauses...)
}

// ways lists all that a write may end up with, given what its booking held. A nil in the list allows a rejection.
func (m *Model) ways(e *client.Entry, needs []client.Need, held []slot) (ways [][]slot) {
	m.asker.held = held
	wanted := since(m.wanted(needs), m.asker.cut)
	has := func(slots []slot) bool { return within(slots, held) && m.unclaimed(slots) } // another step of its plan may have taken some
	shown := m.asker.shown[:min(len(needs), len(m.asker.shown))]                        // any more are past time that was kept
	if (keeps(e.Write) || slices.ContainsFunc(m.asker.shown, m.meetsOwnHold)) && len(shown) == len(needs) && (has(shown) || m.canKeep(shown)) &&
		!slices.ContainsFunc(shown, func(s slot) bool { return m.divertsBefore(s, believed(e, madeAt(e))) }) {
		ways = [][]slot{slices.Clone(shown)}
	} else if has(wanted) && without(since(held, m.asker.cut), wanted) != nil {
		ways = [][]slot{wanted}
	} else if has(wanted) { // it has asked again for just what it holds, which stands if no fallback is better
		ways = m.fillInDoubt(needs, wanted)
	} else {
		ways = m.fillInDoubt(needs, nil)
	}
	return ways
}

func (m *Model) wanted(needs []client.Need) (slots []slot) {
	for _, n := range needs {
		slots = append(slots, slot{resource: m.fleet.spelling(n.Resource), window: windowOf(n.Start, n.End)})
	}
	return slots
}

// wouldGetItsWay reports whether a plain book or amend would get its first choices as the next commit.
func (m *Model) wouldGetItsWay(e *client.Entry) bool {
	m.noteMeant(e)
	m.compareWithSeen(e)
	m.ask(e)
	m.late = m.lateUntil(e)
	b, needs := m.record(targetOf(e.Write)), []client.Need(nil)
	switch op := e.Write; {
	case op.Book != nil && m.rivalOfBook(e) == nil && !b.stale:
		needs = op.Book.Needs
	case op.Amend != nil && b.status == active && op.Amend.IfVersion == "" && (op.Amend.Incident == nil || !m.isFilled(&b.booking, *op.Amend.Incident)):
		needs = op.Amend.Needs
		m.asker.kept = m.retained(e, b.slots)
		defer m.claim(b, m.release(b))
	}
	wanted, kept := m.wanted(needs), m.shownTo(e)
	if e.Write.Amend != nil {
		wanted, kept = since(wanted, m.changesFrom(e)), since(kept, m.changesFrom(e))
	}
	if keeps(e.Write) && len(wanted) > 0 && !m.allPass(kept) {
		return false // it would get its first choices only because it has lost what it was shown
	}
	return len(wanted) > 0 && m.allPass(wanted) && (overrides(e.Write) || m.rebound <= m.logHad || !slices.ContainsFunc(slices.Concat(wanted, kept), m.isLimited))
}

func (m *Model) allPass(slots []slot) bool {
	for i, s := range slots {
		if !m.passes(s, slots[:i]) {
			return false
		}
	}
	return true
}

// canKeep reports whether the write can have all the slots that it was shown.
func (m *Model) canKeep(slots []slot) bool {
	for i, s := range slots {
		if !m.passes(s, slots[:i]) && !(m.insideOwnHold(s) && m.free(s, slots[:i])) {
			return false
		}
	}
	return true
}

// fill lists every allowed way to fill needs in order, given the slots that the same write has taken so far.
func (m *Model) fill(needs []client.Need, taken []slot) [][]slot {
	if len(needs) == 0 {
		return [][]slot{taken}
	}
	var ways [][]slot
	options, mayFail := m.options(needs[0], taken)
	for _, s := range options {
		ways = append(ways, m.fill(needs[1:], append(slices.Clip(taken), s))...)
	}
	if mayFail {
		ways = append(ways, nil)
	}
	return ways
}

// options lists the slots that one need may get, and whether it may get none.
func (m *Model) options(need client.Need, taken []slot) (options []slot, mayFail bool) {
	wanted, tooLate := m.fleet.spelling(need.Resource), false
	// The wanted resource is tried like a fallback that changes nothing.
	for choice, f := range append([]client.Fallback{{}}, need.Else...) {
		for _, shift := range shifts(f) {
			s := slot{m.fleet.spelling(cmp.Or(f.Resource, need.Resource)), window{minuteOf(need.Start) + shift, minuteOf(need.End) + shift}, choice}
			beginsArchived := max(s.start, m.asker.cut) < m.open || shift != 0 && s.start < m.open
			if other := f.Kind != "" || s.resource != wanted; choice > 0 || other || m.divertsBefore(s, m.asker.moment) {
				m.asker.taken = m.asker.taken || !other && !m.passes(s, taken) // a hold or an outage is as good a cause
				s.start = max(s.start, m.asker.moment)
			}
			switch s.start = max(s.start, m.asker.cut); {
			case s.start >= s.end:
				tooLate = true
			case beginsArchived: // even if the part that is still to come is open
			case f.Kind != "":
				found, certain := m.search(need, f, s, taken)
				if options = append(options, found...); certain {
					return options, false
				}
			case m.passes(s, taken):
				return append(options, s), false
			}
		}
	}
	m.asker.tooLate, m.asker.taken = m.asker.tooLate || tooLate, m.asker.taken || !tooLate
	return options, true
}

// divertsBefore reports whether only bookings that the write may divert have a part of the slot before some minute.
func (m *Model) divertsBefore(s slot, end minute) bool {
	s.end = min(s.end, end)
	return s.start < s.end && slices.ContainsFunc(m.asker.aside, s.clashes) && m.calendars[s.resource].free(s.window)
}

// shifts lists the steps of a fallback.
func shifts(f client.Fallback) []minute {
	step, until := minute(f.ShiftMinutes), minute(f.UntilMinutes)
	all := []minute{step}
	for next := 2 * step; 0 < next && next <= until || until <= next && next < 0; next += step {
		all = append(all, next)
	}
	return all
}

// passes is the dependency check. Time that the booking has had, and that is over, needs none. Nor does an earlier end of a running slot.
func (m *Model) passes(s slot, taken []slot) bool {
	endsEarly := s.choice == 0 && s.start == m.asker.cut && m.unclaimed([]slot{s}) &&
		slices.ContainsFunc(m.asker.held, func(h slot) bool { return h.resource == s.resource && h.start < s.start && s.end < h.end })
	if (endsEarly || s.end <= m.asker.moment && within([]slot{s}, m.asker.held)) && !slices.ContainsFunc(taken, s.clashes) {
		return true
	}
	r, ok := m.fleet.get(s.resource)
	return ok && m.inService(r, s.window) && m.free(s, taken)
}

func (m *Model) free(s slot, taken []slot) bool {
	return s.start >= m.open && m.calendars[s.resource].free(s.window) && !slices.ContainsFunc(taken, s.clashes) && !m.onHold(s) && m.withinLimits(s, taken)
}

// search lists the resources that may count as the nearest to pass. It is
// certain if one of them is within the limit however the distance is rounded.
func (m *Model) search(need client.Need, f client.Fallback, s slot, taken []slot) (found []slot, certain bool) {
	found, certain = m.searchFrom(cmp.Or(f.Near, m.asker.near, m.askedAt(m.asker.places, need.Resource)), f, s, taken)
	if f.Near != nil || m.asker.near != nil || m.asker.doubt == noDoubt {
		return found, certain
	}
	now, known := m.fleet.get(need.Resource)
	got := slices.DeleteFunc(slotsOf(m.asker.got), func(g slot) bool { return g.choice != s.choice || g.end != s.end })
	isGot := func(s slot) bool { return slices.Contains(got, s) }
	some, tried := m.asker.doubt == someDoubt, 0
	for _, from := range slices.Backward(m.fleet.sent[m.fleet.fold(need.Resource)]) {
		if some && (tried == likelyPlacesMax || slices.ContainsFunc(found, isGot) || len(got) == 0 && !certain) {
			break
		} else if some && m.Unlikely != nil && m.Unlikely(from.by) || known && from.at == rounded(now.Lat, now.Lon) || m.Unseen != nil && m.Unseen(from.by, now.ID) {
			continue
		}
		tried++
		more, sure := m.searchFrom(&from.at, f, s, taken)
		more = slices.DeleteFunc(more, func(s slot) bool { return slices.Contains(found, s) || m.asker.doubt < allDoubt && !isGot(s) })
		found, certain = append(found, more...), certain && sure
	}
	return found, certain
}

// A doubt says from which places a search may measure, if the log doesn't tell where the write's replica had the wanted
// unit. Each allows all that the one before does, and costs far more: a busy unit is sent to thousands of places.
type doubt int

const (
	noDoubt   doubt = iota // where it is now
	someDoubt              // or one of the last likely places, if that could explain the result
	muchDoubt              // or wherever it was ever sent, but only for the slots that the write got
	allDoubt               // or for any, which multiplies the ways to fill several needs
)

const likelyPlacesMax = 100

// fillInDoubt is fill with no more doubt than the result takes. A write that can't be filled gets the given slots, if any.
func (m *Model) fillInDoubt(needs []client.Need, otherwise []slot) [][]slot {
	defer func() { m.asker.doubt = noDoubt }()
	for got := slotsOf(m.asker.got); ; m.asker.doubt++ {
		ways := m.fill(needs, nil)
		for i, way := range ways {
			if way == nil {
				ways[i] = otherwise
			}
		}
		if !m.FromResults || m.asker.places != nil || m.asker.doubt == allDoubt || slices.ContainsFunc(ways, func(way []slot) bool { return slices.Equal(way, got) }) {
			return ways
		}
	}
}

func (m *Model) searchFrom(from *client.Point, f client.Fallback, s slot, taken []slot) (found []slot, certain bool) {
	if from == nil {
		return nil, false
	}
	limit := f.WithinKM * 1000
	var passed []candidate
	for c := range m.fleet.within(f.Kind, *from, limit+toleranceM) {
		if len(passed) > 0 && c.metres > passed[0].metres+2*toleranceM {
			break
		}
		// Resources in the very same place tie exactly, and the lowest id came first.
		tied := slices.ContainsFunc(passed, func(p candidate) bool { return p.Lat == c.Lat && p.Lon == c.Lon })
		if s.resource = c.ID; !tied && m.fleet.matches(c, f) && m.passes(s, taken) {
			passed = append(passed, c)
			found = append(found, s)
		}
	}
	return found, len(passed) > 0 && passed[0].metres <= limit-toleranceM
}
