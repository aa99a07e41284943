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
	writes    map[string]*client.Write // the first under each id
	active    map[string][]slot        // by booking
	cancelled map[string]bool          // also of bookings that are yet to commit
}

// New returns the state before the first commit.
func New() *Model {
	return &Model{
		fleet:     fleet{byID: map[string]int{}, conditions: conditions{}},
		calendars: map[string]*calendar{},
		writes:    map[string]*client.Write{},
		active:    map[string][]slot{},
		cancelled: map[string]bool{},
	}
}

// Commit applies the next write of the committed order and returns an error if
// the rules don't allow its recorded result. After an error the model no longer
// follows the log. It keeps w, which must not change afterwards.
func (m *Model) Commit(w *client.Write, recorded client.Result) error {
	granted := slotsOf(recorded)
	var instead [][]slot
	outcome := m.execute(w, func(ways [][]slot) []slot {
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
	result.Outcome = m.execute(w, func(ways [][]slot) []slot {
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

func (m *Model) execute(w *client.Write, choose chooser) client.Outcome {
	if first, known := m.writes[w.ID]; known {
		if first == w || reflect.DeepEqual(first, w) {
			return client.Duplicate
		}
		return client.Conflict
	}
	m.writes[w.ID] = w

	switch {
	case w.PutResource != nil:
		m.fleet.put(*w.PutResource)
		return client.Applied
	case w.Cancel != nil:
		m.release(w.Cancel.Booking)
		m.cancelled[w.Cancel.Booking] = true
		return client.Applied
	case w.Book != nil && !m.cancelled[w.ID]:
		return m.book(w.ID, w.Book.Needs, choose)
	case w.Amend != nil && m.active[w.Amend.Booking] != nil:
		return m.book(w.Amend.Booking, w.Amend.Needs, choose)
	default:
		return client.Rejected
	}
}

// book gives a booking new needs; a first booking is an amend of nothing.
func (m *Model) book(booking string, needs []client.Need, choose chooser) client.Outcome {
	old := m.release(booking)
	granted := choose(m.fill(needs, nil))
	if granted == nil {
		m.hold(booking, old)
		return client.Rejected
	}
	m.hold(booking, granted)
	return client.Booked
}

func (m *Model) hold(booking string, slots []slot) {
	for _, s := range slots {
		if m.calendars[s.resource] == nil {
			m.calendars[s.resource] = &calendar{}
		}
		m.calendars[s.resource].add(booking, s.window)
	}
	if slots != nil {
		m.active[booking] = slots
	}
}

func (m *Model) release(booking string) []slot {
	slots := m.active[booking]
	for _, s := range slots {
		m.calendars[s.resource].remove(s.window)
	}
	delete(m.active, booking)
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
		holds[i] = Hold{Booking: e.booking, Start: e.start.time(), End: e.end.time()}
	}
	return holds
}
