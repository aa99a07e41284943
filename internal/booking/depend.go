package booking

import (
	"cmp"
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/booking/condition"
	"emberline/internal/fold"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// A busy primary lets one site's writes pass another's. But a write that passes one which it builds on
// is rejected for good, with no clash. This file says which writes those are. Two books that merely
// want the same slot don't depend on each other: that is a clash, which either may win.

// The kinds of bayou.Row. A crew can name any id, so what it alters counts only while the id is free, or if
// the booking is its own. Otherwise it could make every site wait for its costly writes.
const (
	namedRow    = iota // a booking, a service window or a hold, as a dispatcher may change it
	freeRow            // an id that a book may take
	ownedRow           // a booking, and the crew that may change it if it is the owner
	resourceRow        // whether a resource exists, and may be booked
	placeRow           // where it is
	authorRow          // an author's writes, and those in one stream
	streamRow
	originRow   // the writes of one replica's key, at whichever site it has stood
	registerRow // the incidents and the duty limits, as one row
)

const registerRowID = "register"

type rowList []bayou.Row

func (l *rowList) add(kind uint8, id string) {
	if kind == resourceRow || kind == placeRow { // it may not be in the fleet yet, and so have any spelling
		id = fold.Key(id)
	}
	if id != "" {
		*l = append(*l, bayou.Row{Kind: kind, ID: id})
	}
}

func ownedBy(booking, name string) string { return booking + " " + name }

// addBooking adds what may make or change the booking with an id.
func (l *rowList) addBooking(r state.Reader, id string) {
	l.add(namedRow, id)
	if s := r.Standing(id); s.Taken {
		l.add(ownedRow, ownedBy(id, s.Owner))
	} else if r.Hold(id) == nil {
		l.add(freeRow, id)
	}
}

// buildsOn returns the ids whose writes the request with some id must not pass: all that it names, the book that is its
// request, and the booking that fills that in a view. Urgent writes go by the same list.
func (r *Request) buildsOn(view state.Reader, id string) []string {
	ids := r.named()
	if strings.Contains(r.Number, ":") {
		ids = append(ids, r.Number)
	}
	if rival, fills := r.rival(view, id); fills {
		ids = append(ids, rival)
	}
	return ids
}

// addBookings adds what may make or change some, and an author's own changes of those.
func (l *rowList) addBookings(r state.Reader, ids []string, author string) {
	for _, id := range ids {
		l.addBooking(r, id)
		l.add(ownedRow, ownedBy(id, author))
	}
}

// givenUp yields the bookings that a seen shows without slots. No amend can revive one of them afterwards.
func (r *Request) givenUp(yield func(booking string) bool) {
	for i := range r.Marks {
		if m := &r.Marks[i]; len(m.Slots) == 0 && !yield(m.Booking) {
			return
		}
	}
}

// addOrigin adds the replica that accepted a write. Unlike the site, a thief can't choose that.
func (l *rowList) addOrigin(w *bayou.Write) { l.addCredential(AuthorOf(w.Body).Via) }

func (l *rowList) addCredential(via schema.Credential) {
	if via != (schema.Credential{}) {
		l.add(originRow, string(via.Issuer[:])+string(via.ID[:]))
	}
}

// loadIfAllowed returns a write's request, or nil if it will be rejected whatever comes before it.
func (rs *Rules) loadIfAllowed(r state.Reader, w *bayou.Write) *Request {
	req := &rs.request.Request
	if rs.request.load(w.Body, min(rs.Level(r), release.LevelMax)) != nil {
		return nil
	}
	if !req.HasRights() {
		return nil
	}
	req.resolve(r)
	req.editSteps(func(s *Step) { s.resolve(r) })
	return req
}

// Alters implements bayou.Rules.
func (rs *Rules) Alters(r state.Reader, w *bayou.Write, holdsSession bool) []bayou.Row {
	var rows rowList
	if holdsSession {
		rows.add(authorRow, nameOf(w.Body))
		rows.add(streamRow, streamFingerprint(w.Stream)+nameOf(w.Body))
	}
	rows.addOrigin(w)
	req := rs.loadIfAllowed(r, w)
	if req == nil || r.Standing(w.ID).Taken {
		return rows
	}
	rows.addAltered(r, w.ID, req)
	return rows
}

// addAltered adds what the request of a write with a free id may change.
func (l *rowList) addAltered(r state.Reader, write string, req *Request) {
	switch req.Op {
	case Book:
		l.add(freeRow, write)
		l.add(ownedRow, ownedBy(write, cmp.Or(req.For, req.By.Name)))
		for _, id := range req.Divert {
			l.add(namedRow, id)
		}
	case Amend, Cancel, Release:
		if req.By.Rights < schema.Dispatcher {
			l.add(ownedRow, ownedBy(req.Booking, req.By.Name))
		} else {
			l.add(namedRow, req.Booking)
		}
	case Plan:
		for i := range req.Steps {
			if s := &req.Steps[i]; !r.Standing(s.ID).Taken {
				l.addAltered(r, s.ID, &s.Request)
			}
		}
	case Seen:
		for id := range req.givenUp {
			l.add(ownedRow, ownedBy(id, req.By.Name))
		}
	case PutIncident, PutLimit:
		l.add(registerRow, registerRowID)
	case Put:
		l.add(resourceRow, req.Resource.ID)
	case Move:
		l.add(placeRow, req.Resource.ID)
	case OutOfService:
		l.add(namedRow, write)
		l.add(resourceRow, req.Resource.ID)
	case PutHold:
		l.add(namedRow, req.Hold.ID)
		for _, id := range req.Hold.Resources {
			l.add(resourceRow, id)
		}
	}
}

// DependsOn implements bayou.Rules. The primary's own switch of a hold waits for nothing.
func (rs *Rules) DependsOn(r state.Reader, w *bayou.Write) []bayou.Row {
	var rows rowList
	switch OpOf(w.Body) {
	case SwitchHold:
		return nil
	case Revoke:
		// One that is made in a laptop's own camp spares what the camp had seen, at whichever site that was written.
		if req := rs.loadIfAllowed(r, w); req != nil {
			rows.addCredential(schema.Credential{ID: req.Revocation.Replica, Issuer: cmp.Or(req.By.Via.Issuer, req.By.Via.ID)})
		}
		return rows
	}
	if !IsUrgent(w) {
		rows.addOrigin(w)
	}
	req := rs.loadIfAllowed(r, w)
	if req == nil {
		rows.add(authorRow, nameOf(w.Body))
		return rows
	}
	rows.addSession(req)
	rows.addNeeded(r, w.ID, req)
	return rows
}

// neededRowsMax is about the most that one book can have. Beyond that, the slots of a plan's steps are left to clash.
const neededRowsMax = 2 * NeedsMax * FallbacksMax * DivertMax

// addNeeded adds what a request builds on.
func (l *rowList) addNeeded(r state.Reader, write string, req *Request) {
	switch req.Op {
	case Book, Amend:
		l.addBookings(r, req.buildsOn(r, write), req.By.Name)
		if req.AtIncident || len(r.Limits())+len(r.Incidents()) > 0 {
			l.add(registerRow, registerRowID)
		}
		for i := range req.Needs {
			l.addNeed(r, req, i)
		}
	case Cancel, Release:
		l.addBookings(r, req.buildsOn(r, write), req.By.Name)
	case Plan:
		for i := range req.Steps {
			if s := &req.Steps[i]; len(*l) < neededRowsMax {
				l.addNeeded(r, s.ID, &s.Request)
			} else {
				l.addBookings(r, s.named(), s.By.Name)
			}
		}
		for _, text := range req.Conditions {
			l.addMentioned(r, text)
		}
	case Seen:
		for id := range req.givenUp {
			l.addBooking(r, id)
		}
	case Told:
		for i := range req.Marks {
			l.addBooking(r, req.Marks[i].Booking)
		}
	case PutIncident, PutLimit:
		l.add(registerRow, registerRowID)
	case Put, Move:
		l.add(resourceRow, req.Resource.ID)
		l.add(placeRow, req.Resource.ID)
	case OutOfService:
		l.add(resourceRow, req.Resource.ID)
	case PutHold:
		l.add(namedRow, req.Hold.ID)
		for _, id := range req.Hold.Resources {
			l.addResource(r, id, req.Hold.Window)
		}
	}
}

// addMentioned adds the bookings and the slots that a plan's condition may ask about. A count of units depends on nothing, like a clash.
func (l *rowList) addMentioned(r state.Reader, text string) {
	if text == "" {
		return
	}
	m := condition.MentionsOf(text)
	for _, name := range m.Names {
		l.addBooking(r, name)
		for _, w := range m.Windows {
			resource, _ := r.Spelling(name)
			l.addSlot(r, schema.Slot{Resource: resource, Window: w})
		}
	}
}

// sessionStreamsMax bounds the hint of Follows. A session with more is taken to have all its author's writes.
const sessionStreamsMax = 8

const anyStream = "\xff"

func streamFingerprint(s bayou.Stream) string { return string([]byte{byte(s >> 8), byte(s)}) }

// Follows records in which other streams the request's session has writes that may be waiting.
func (r *Request) Follows(waiting []bayou.Name) {
	if r.Streams = anyStream; len(waiting) <= sessionStreamsMax {
		r.Streams = ""
		for _, n := range waiting {
			r.Streams += streamFingerprint(n.Stream)
		}
	}
}

// addSession adds the earlier writes of a request's session. If it doesn't say which those are, any of its author's may be.
func (l *rowList) addSession(req *Request) {
	streams := req.Streams
	if req.IsOld() {
		streams = anyStream
	} else if req.Urgent {
		return
	}
	if len(streams)%2 != 0 || len(streams) > 2*sessionStreamsMax {
		l.add(authorRow, req.By.Name)
		return
	}
	for ; streams != ""; streams = streams[2:] {
		l.add(streamRow, streams[:2]+req.By.Name)
	}
}

// addNeed adds what decides whether a need gets the slot that it was shown. If it had no answer, any that it names may be the one.
func (l *rowList) addNeed(r state.Reader, req *Request, i int) {
	n := &req.Needs[i]
	searches := n.searches()
	if l.add(resourceRow, n.Resource); searches {
		l.add(placeRow, n.Resource)
	}
	if i < len(req.Shown.Slots) {
		if l.addSlot(r, req.Shown.Slots[i]); searches {
			l.add(placeRow, req.Shown.Slots[i].Resource)
		}
	}
	if !req.Shown.Known {
		l.addChoices(r, n)
	}
}

// addChoices adds the slots that a need names.
func (l *rowList) addChoices(r state.Reader, n *Need) {
	for choice := range len(n.Else) + 1 {
		if slot, ok := n.Slot(Pick{Choice: choice}); ok {
			l.addSlot(r, slot)
		}
	}
}

// addSlot adds a slot's resource, and whatever is in the slot now. The first few bookings will do, since that bounds the work.
// Under a duty limit, the bookings around the slot may be in its way too.
func (l *rowList) addSlot(r state.Reader, s schema.Slot) {
	l.addResource(r, s.Resource, s.Window)
	claims := r.Claims(s.Resource, s.Window, DivertMax+1)
	if limit := limitInWay(r, s, 0, ""); limit != nil {
		claims = append(claims, r.Claims(s.Resource, schema.DutyReach(s.Window, limit.Per, 0), claimsJudgedMax)...)
	}
	for _, c := range claims {
		l.addBooking(r, c.Booking)
	}
	for _, down := range r.ServiceWindows(s.Resource) {
		if down.Overlaps(s.Window) {
			l.add(namedRow, down.ID)
		}
	}
}

func (l *rowList) addResource(r state.Reader, id string, w schema.Window) {
	l.add(resourceRow, id)
	for _, h := range r.HoldsOn(id, w) {
		l.add(namedRow, h.ID)
	}
}
