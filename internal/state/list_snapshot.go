package state

import (
	"maps"
	"slices"
)

// Some lists look at a number of rows that grows with the data, and whoever reads holds up all who write. So the lists report
// their work to a Meter as they go. The reader can then give up a list that turns out to be long, and read it again from a
// snapshot, making way for others whenever the meter is called. journal/long-reads.md has the reasons and the figures.

// A Meter is told of the work that a list is about to do, in units of about 100 ns. It may panic to end the list.
// If the list is read from a snapshot, all other views may be read and changed before it returns.
type Meter func(work int)

// These are the usual amounts of work.
const (
	workPerPage  = 4 // of keys that are read in order
	workPerRow   = 3 // that lies at random in memory
	workPerBatch = 2500
)

// SetMeter implements Reader.
func (v *view) SetMeter(m Meter) { v.names.meter = m }

// Spend implements Reader.
func (v *view) Spend(work int) { v.spend(work) }

// spend must not be called while the caller holds a text that is only good until the next change.
func (v *view) spend(work int) {
	if m := v.names.meter; m != nil {
		v.names.meter = nil // for those who read while it has paused
		m(work)
		v.names.meter = m
	}
}

// Snapshot implements Reader.
func (t *Tables) Snapshot() Reader { return t.snapshot() }

func (t *Tables) snapshot() *Tables {
	s := t.Fork()
	s.source = snapshotSource{t, t.names.index}
	return s
}

// A snapshotSource is what a snapshot was taken of, and the parts of the index that had been begun by then. Those have every
// row that the source has changed since, so once they have the snapshot's rows too, they are complete for the source.
type snapshotSource struct {
	tables *Tables
	begun  listIndex
}

// Snapshot implements Reader. It copies the tentative rows, since an overlay changes those in place.
func (o *Overlay) Snapshot() Reader {
	t := o.base.snapshot()
	s := t.Overlay()
	s.versions, s.calendars = o.versions.clone(), make([]*ownCalendar, len(o.calendars))
	for _, n := range o.used {
		s.calendars[n] = &ownCalendar{o.calendars[n].Fork(), o.calendars[n].hides}
	}
	s.granted, s.shortages = slices.Clone(o.granted), slices.Clone(o.shortages)
	s.board, s.extras, s.passed = maps.Clone(o.board), maps.Clone(o.extras), maps.Clone(o.passed)
	s.unshown, s.turnedAway, s.undecided = maps.Clone(o.unshown), maps.Clone(o.turnedAway), maps.Clone(o.undecided)
	s.holds, s.windows, s.forecast = o.holds.cloneOver(&t.holds), o.windows.cloneOver(&t.windows), o.forecast.clone()
	s.sum, s.indexed, s.register = o.sum, o.indexed, o.register
	// An undo takes the last revocation or resource out in place, so a fork of those would not do.
	for _, r := range o.revoked.All()[len(t.revoked.All()):] {
		s.revoked.Add(r)
	}
	if o.fleet == &o.ownFleet {
		s.ownFleet.Copy(o.fleet)
		s.ownFleet.OwnIDs()
		s.fleet = &s.ownFleet
	}
	return s
}
