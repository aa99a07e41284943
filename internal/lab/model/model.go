// Package model is a plain second implementation of the booking rules, written
// from the API's description and sharing no code with the product. Checkers
// feed it the committed order, and it says whether each result is the right one.
//
// The API promises distances only to within 2 m, so a write can have more than
// one right result. The model lists them all, and follows the one recorded.
package model

import (
	"fmt"
	"reflect"
	"slices"

	"emberline/client"
)

// A Model is the state after some prefix of the committed order.
type Model struct {
	fleet     fleet
	calendars map[string]*calendar
	records   map[string]*record // by id
	revoked   []*client.Revoke
}

type record struct {
	write       *client.Write // the first under its id; nil until that commits
	slots       []slot        // of an active booking
	cancelled   bool          // also of a booking that is yet to commit
	owner       string        // who made the booking
	cancelledBy []string      // crews that cancelled it before it committed
}

// New returns the state before the first commit.
func New() *Model {
	return &Model{
		fleet:     fleet{byID: map[string]int{}, bands: map[band][]place{}, conditions: conditions{}},
		calendars: map[string]*calendar{},
		records:   map[string]*record{},
	}
}

// Commit is CommitBy for a log that an administrator made.
func (m *Model) Commit(w *client.Write, recorded client.Result) error {
	return m.CommitBy(administrator, w, recorded)
}

// CommitBy applies the next write of the committed order and returns an error if
// the rules don't allow its recorded result. After an error the model no longer
// follows the log. It keeps w, which must not change afterwards.
func (m *Model) CommitBy(by client.Author, w *client.Write, recorded client.Result) error {
	granted := slotsOf(recorded)
	var instead [][]slot
	outcome := m.execute(by, w, func(ways [][]slot) []slot {
		if slices.ContainsFunc(ways, func(way []slot) bool { return slices.Equal(way, granted) }) {
			return granted
		}
		instead = ways
		return ways[0]
	})
	if instead != nil {
		return fmt.Errorf("%s at commit %d is %s with slots %v, but the rules allow only %v",
			w.ID, recorded.Commit, recorded.Outcome, granted, instead)
	}
	if outcome != recorded.Outcome {
		return fmt.Errorf("%s at commit %d is %s, but the rules say %s", w.ID, recorded.Commit, recorded.Outcome, outcome)
	}
	return nil
}

// Decide applies the next write, as Commit does, and returns a right result for it.
func (m *Model) Decide(w *client.Write) client.Result {
	result := client.Result{ID: w.ID, State: client.Committed}
	result.Outcome = m.execute(administrator, w, func(ways [][]slot) []slot {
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

func (m *Model) execute(by client.Author, w *client.Write, choose chooser) client.Outcome {
	own := m.record(w.ID)
	if own.write != nil {
		if own.write == w || reflect.DeepEqual(own.write, w) {
			return client.Duplicate
		}
		return client.Conflict
	}
	own.write = w

	switch {
	case !m.allows(by, w):
		return client.Rejected
	case w.Revoke != nil:
		m.revoked = append(m.revoked, w.Revoke)
		return client.Applied
	case w.PutResource != nil:
		m.fleet.put(*w.PutResource)
		return client.Applied
	case w.Cancel != nil:
		m.cancel(by, m.record(w.Cancel.Booking))
		return client.Applied
	case w.Book != nil && !own.cancelled && !slices.Contains(own.cancelledBy, by.Name):
		own.owner = by.Name
		return m.book(own, w.Book.Needs, choose)
	case w.Amend != nil && m.record(w.Amend.Booking).slots != nil:
		return m.book(m.record(w.Amend.Booking), w.Amend.Needs, choose)
	default:
		return client.Rejected
	}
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
func (m *Model) book(booking *record, needs []client.Need, choose chooser) client.Outcome {
	old := m.release(booking)
	granted := choose(m.fill(needs, nil))
	if granted == nil {
		m.hold(booking, old)
		return client.Rejected
	}
	m.hold(booking, granted)
	return client.Booked
}

func (m *Model) hold(booking *record, slots []slot) {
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
func (m *Model) Calendar(resource string) []Hold {
	c := m.calendars[resource]
	if c == nil {
		return nil
	}
	holds := make([]Hold, len(c.entries))
	for i, e := range c.entries {
		holds[i] = Hold{Booking: c.bookings[e.booking], Start: e.start.time(), End: e.end.time()}
	}
	return holds
}
