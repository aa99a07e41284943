package checkpoint

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/bayou"
	"emberline/internal/booking"
)

// A Layout says how bookings are ordered, which decides how many chunks a write changes.
type Layout uint8

const (
	// ByID is one table in order of id, with each booking's fate beside its result.
	ByID Layout = iota
	// ByCalendar has results in commit order, and holds by resource and time.
	ByCalendar
	// ByCommit has results in commit order, and the fates of only those bookings that
	// have changed since, in the same order.
	ByCommit
)

func (l Layout) String() string { return [...]string{"id", "calendar", "commit"}[l] }

// A fate is what became of a booking: one of these, or the CSN of its last amend.
type fate = uint64

const (
	unchanged fate = 0
	cancelled fate = 1 // commit 1 can't be an amend that was granted
)

type cutter struct {
	state   *booking.State
	entries []bayou.Entry
	rows    int
	tables  [tableCount]tableWriter
	request booking.Request
	row     []byte
}

// Cut adds to the store the chunks of a committed state, of about so many rows each. The
// entries are the trimmed ones that led to it; m gives the point and the layout.
func Cut(store Store, m Manifest, state *booking.State, entries []bayou.Entry, rows int) *Manifest {
	c := cutter{state: state, entries: entries, rows: rows}
	for i := range c.tables {
		c.tables[i] = tableWriter{store: store, hashes: &m.Tables[i]}
	}
	for _, r := range state.Resources("", math.MaxInt) {
		c.tables[fleetTable].text((&booking.Request{Op: booking.Put, Resource: r}).Encode())
		c.tables[fleetTable].cutAt(xxhash.Sum64String(r.ID), rows)
	}
	for _, id := range state.EarlyCancels() {
		c.tables[earlyCancelTable].text(id)
		c.tables[earlyCancelTable].cutAt(xxhash.Sum64String(id), rows)
	}
	switch m.Layout {
	case ByID:
		c.resultsByID()
	case ByCalendar:
		c.resultsByCommit()
		c.holds()
	case ByCommit:
		c.resultsByCommit()
		c.changedBookings()
	}
	for i := range c.tables {
		c.tables[i].cut()
	}
	return &m
}

// result leaves out what only a replay needs: the write's name, the target of an amend
// or a cancel, and the resource of a put.
func (c *cutter) result(e *bayou.Entry) {
	w, r := &c.tables[resultTable], &c.request
	w.text(e.ID)
	w.text(e.Verdict)
	if r.Decode(e.Body) != nil || r.Op == booking.Book {
		w.text(e.Body)
		return
	}
	r.Booking, r.Resource = "", booking.Resource{}
	c.row = r.Append(c.row[:0])
	w.text(string(c.row))
}

func (c *cutter) resultsByCommit() {
	for i := range c.entries {
		c.result(&c.entries[i])
		c.tables[resultTable].cutAt(uint64(i+1), min(bayou.RangeSize, 16*c.rows)) // they never change
	}
}

func (c *cutter) resultsByID() {
	type key struct {
		client, counter string
		index           int
	}
	keys := make([]key, len(c.entries))
	for i := range keys {
		client, counter, _ := strings.Cut(c.entries[i].ID, ":")
		keys[i] = key{client, counter, i}
	}
	slices.SortFunc(keys, func(a, b key) int {
		if order := strings.Compare(a.client, b.client); order != 0 {
			return order
		}
		return cmp.Or(len(a.counter)-len(b.counter), strings.Compare(a.counter, b.counter), a.index-b.index)
	})
	w, fates := &c.tables[resultTable], c.fates()
	for _, k := range keys {
		w.step(int64(k.index))
		c.result(&c.entries[k.index])
		w.number(fates[k.index])
		w.cutAt(xxhash.Sum64String(c.entries[k.index].ID), c.rows)
	}
}

// fates returns one for each entry.
func (c *cutter) fates() []fate {
	fates := make([]fate, len(c.entries))
	for i := range c.entries {
		if r := &c.request; r.Decode(c.entries[i].Body) == nil && r.Booking != "" {
			if b, ok := c.state.Booking(r.Booking); ok && b.Cancelled {
				fates[b.Made.Commit-1] = cancelled
			} else if ok {
				fates[b.Made.Commit-1] = fate(i + 1)
			}
		}
	}
	return fates
}

func (c *cutter) changedBookings() {
	w := &c.tables[bookingTable]
	for i, f := range c.fates() {
		if f != unchanged {
			w.step(int64(i))
			w.number(f)
		}
		w.cutAt(uint64(i+1), c.rows)
	}
}

func (c *cutter) holds() {
	w := &c.tables[bookingTable]
	for _, r := range c.state.Resources("", math.MaxInt) {
		resourceHash := xxhash.Sum64String(r.ID)
		for _, h := range c.state.Holds(r.ID, booking.Window{End: math.MaxUint32}, math.MaxInt) {
			b, _ := c.state.Booking(h.Booking)
			need := slices.IndexFunc(b.Slots, func(s booking.Slot) bool { return s.Resource == r.ID && s.Window == h.Window })
			w.text(r.ID)
			w.step(int64(h.Start))
			w.number(uint64(h.End - h.Start))
			w.number(uint64(b.Slots[need].Choice*booking.NeedsMax + need))
			w.number(b.Made.Commit - 1)
			const spread = 0x9e3779b97f4a7c15
			w.cutAt((resourceHash+uint64(h.Start))*spread>>32, c.rows)
		}
	}
}
