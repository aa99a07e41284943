// Package model is a plain second implementation of the booking rules, written
// from the API's description and sharing no code with the product. Checkers
// feed it the committed order, and it says whether each result is the right one.
//
// The API promises distances only to within 2 m, so a write can have more than
// one right result. The model lists them all, and follows the one recorded.
package model

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"emberline/client"
)

// A Model is the state after some prefix of the committed order.
type Model struct {
	// FromResults is for entries from /v1/results. One that is superseded doesn't give its place in its session, so that may be any.
	FromResults bool

	fleet     fleet
	calendars map[string]*calendar
	records   map[string]*record // by id
	revoked   []*client.Revoke
	lastWords map[subject][]lastWord
	seens     []lastWord // those that overtook writes of their sessions
	marks     map[string]mark
	clients   map[string]string // the name that each belongs to
	holds     map[string]*hold
	downtimes map[string][]downtime // by resource

	open minute // the time before has been archived

	commit uint64 // of the write at hand
	asker  asker
	passed map[string]uint64 // the last position of each stream
}

type record struct {
	write       *client.Write  // the first under its id; nil until that commits
	author      string         // of that write, and so the owner of what it booked
	commit      uint64         // of that write
	site        string         // likewise
	trailed     bool           // a revoked write has left a trail, so that only a seen ends a doubt
	down        string         // the resource, while that write is a service window
	version     string         // of a booking; empty if the write made none
	slots       []slot         // of an active booking
	cancelled   bool           // also of a booking that is yet to commit
	cancelledBy []string       // crews that cancelled it before it committed
	edits       []string       // the ids of its amends and cancels, whatever came of them
	answer      client.Outcome // what that write was answered, if it is a book, an amend or a cancel
	known       knowledge
}

// New returns the state before the first commit.
func New() *Model {
	return &Model{
		fleet:     fleet{byID: map[string]int{}, bands: map[band][]place{}, conditions: conditions{}},
		calendars: map[string]*calendar{},
		records:   map[string]*record{},
		lastWords: map[subject][]lastWord{},
		marks:     map[string]mark{},
		clients:   map[string]string{},
		holds:     map[string]*hold{},
		downtimes: map[string][]downtime{},
		passed:    map[string]uint64{},
	}
}

// Commit applies the next entry of the committed order and returns an error if the rules
// don't allow its recorded result. An entry without an author is an administrator's. After
// an error the model no longer follows the log. It keeps the write, which must not change.
func (m *Model) Commit(e client.Entry) error {
	id, recorded, granted := e.Write.ID, e.Result, slotsOf(e.Result.Slots)
	var breaches []client.Cause
	broken := e.Shown != nil && e.Shown.CoveredBy != "" && !slices.EqualFunc(shownTo(&e), granted, slot.same)
	if broken {
		breaches = m.breaches(&e)
	}
	var instead [][]slot
	outcome, causes := m.execute(&e, func(ways [][]slot) []slot {
		if slices.ContainsFunc(ways, func(way []slot) bool { return slices.Equal(way, granted) }) {
			return granted
		}
		instead = ways
		return ways[0]
	})
	m.passed[e.Stream] = e.Seq
	m.learn(&e, outcome, causes)
	switch {
	case instead != nil:
		return fmt.Errorf("%s at commit %d is %s (%s) with slots %v, but the rules allow only %v",
			id, recorded.Commit, recorded.Outcome, recorded.Cause, granted, instead)
	case outcome != recorded.Outcome:
		return fmt.Errorf("%s at commit %d is %s, but the rules say %s %v", id, recorded.Commit, recorded.Outcome, outcome, causes)
	case !explains(causes, recorded.Cause):
		return fmt.Errorf("%s at commit %d has the cause %s, but the rules allow only %q", id, recorded.Commit, recorded.Cause, causes)
	case outcome == client.Duplicate && recorded.Breach == "": // the first copy may have got the same slots
	case broken != (recorded.Breach != "") || broken && !slices.Contains(breaches, recorded.Breach):
		return fmt.Errorf("%s at commit %d was shown %+v and has %v with the breach %q, but the log shows only %q",
			id, recorded.Commit, e.Shown, granted, recorded.Breach, breaches)
	}
	return nil
}

// Decide applies an administrator's write, as Commit does, and returns a right result for it.
func (m *Model) Decide(w *client.Write) client.Result {
	result := client.Result{ID: w.ID, State: client.Committed}
	result.Outcome, _ = m.execute(&client.Entry{Write: w}, func(ways [][]slot) []slot {
		for _, s := range ways[0] {
			result.Slots = append(result.Slots,
				client.Slot{Resource: s.resource, Start: s.start.time(), End: s.end.time(), Choice: s.choice})
		}
		return ways[0]
	})
	return result
}

// A chooser picks one of the allowed ways to fill a write's needs.
type chooser func(ways [][]slot) []slot

// execute also returns the causes for which the write was rejected without being tried.
func (m *Model) execute(e *client.Entry, choose chooser) (client.Outcome, []client.Cause) {
	w, by := e.Write, cmp.Or(e.By, &administrator)
	own := m.record(w.ID)
	if m.commit++; own.write != nil {
		if own.author == by.Name && (own.write == w || reflect.DeepEqual(Asked(own.write), Asked(w))) {
			m.NoteFirstCopy(e)
			return client.Duplicate, nil
		}
		return client.Conflict, nil
	}
	if m.isForeign(e) {
		return client.Conflict, nil
	} else if e.By != nil && isOwnable(w.ID) {
		m.clients[clientOf(w.ID)] = by.Name
	}
	causes := m.objections(e, by)
	own.write, own.author, own.commit, own.site = w, by.Name, m.commit, e.Site
	if causes != nil {
		return client.Rejected, causes
	}
	outcome := m.try(e, *by, choose)
	if outcome != client.Rejected {
		m.noteLastWord(e, by)
	}
	return outcome, nil
}

// Asked returns a write without the wishes that don't tell it from a retry.
func Asked(w *client.Write) client.Write {
	bare := *w
	if w.Book != nil {
		bare.Book = new(*w.Book)
		bare.Book.Keep, bare.Book.HoldFirst = nil, nil
	}
	if w.Amend != nil {
		bare.Amend = new(*w.Amend)
		bare.Amend.Keep, bare.Amend.HoldFirst = nil, nil
	}
	return bare
}

// try takes a write to which there is no objection.
func (m *Model) try(e *client.Entry, by client.Author, choose chooser) client.Outcome {
	applied := true
	switch w := e.Write; {
	case w.Move != nil:
		applied = m.move(w.Move)
	case w.OutOfService != nil:
		applied = m.takeOutOfService(m.record(w.ID), w.OutOfService)
	case w.PutHold != nil:
		applied = m.putHold(w.ID, w.PutHold)
	case w.SwitchHold != nil:
		m.switchHold(w.ID, w.SwitchHold)
	case w.Cancel != nil && m.record(w.Cancel.Booking).down != "":
		m.putBackInService(m.record(w.Cancel.Booking))
	case w.Upgrade != nil, w.Seen != nil:
	case w.Archive != nil:
		m.open = max(m.open, minuteOf(w.Archive.Before))
	case w.Revoke != nil:
		m.revoked = append(m.revoked, w.Revoke)
	case w.Upgrade != nil: // it changes no booking
	case w.PutResource != nil:
		m.put(e, &by)
	case w.Cancel != nil:
		m.cancel(by, w.ID, m.record(w.Cancel.Booking))
	case w.Amend != nil:
		return m.book(e, m.record(w.Amend.Booking), w.Amend.Needs, w.Amend.Keep, choose)
	case w.Book != nil:
		return m.book(e, m.record(w.ID), w.Book.Needs, w.Book.Keep, choose)
	default:
		applied = false
	}
	if !applied {
		return client.Rejected
	}
	return client.Applied
}

// record returns what is known under an id, which may be nothing yet.
func (m *Model) record(id string) *record {
	r := m.records[id]
	if r == nil {
		r = &record{}
		m.records[id] = r
	}
	return r
}

// book gives a booking new needs; a first booking is an amend of nothing.
func (m *Model) book(e *client.Entry, booking *record, needs []client.Need, keep *bool, choose chooser) client.Outcome {
	if m.asker = (asker{site: e.Site, shown: shownTo(e)}); e.Write.Book != nil {
		m.asker.divert = e.Write.Book.Divert
	}
	old, aside := m.release(booking), m.setAside(m.asker.divert)
	var granted []slot
	if shown := m.asker.shown; (keep != nil && *keep || slices.ContainsFunc(shown, m.meetsOwnHold)) && m.canKeep(shown) {
		granted = choose([][]slot{shown})
	} else {
		granted = choose(m.fill(needs, nil))
	}
	if m.displace(e.Write.ID, aside, granted); granted == nil {
		m.claim(booking, old)
		return client.Rejected
	}
	m.claim(booking, granted)
	booking.version = e.Write.ID
	return client.Booked
}

func (m *Model) claim(booking *record, slots []slot) {
	for _, s := range slots {
		if m.calendars[s.resource] == nil {
			m.calendars[s.resource] = &calendar{}
		}
		m.calendars[s.resource].add(booking.write.ID, s.window)
	}
	booking.slots = slots
}

func (m *Model) release(booking *record) []slot {
	slots := booking.slots
	for _, s := range slots {
		m.calendars[s.resource].remove(s.window)
	}
	booking.slots = nil
	return slots
}

// Calendar returns the active bookings of a resource, by start.
func (m *Model) Calendar(resource string) []Claim {
	c := m.calendars[resource]
	if c == nil {
		return nil
	}
	claims := make([]Claim, len(c.entries))
	for i, e := range c.entries {
		claims[i] = Claim{Booking: c.bookings[e.booking], Start: e.start.time(), End: e.end.time()}
	}
	return claims
}
