package state

import (
	"maps"
	"slices"

	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/state/calendar"
	"emberline/internal/state/fleet"
)

// Some reads look at a number of rows that grows with the data, and whoever reads holds up all who write. So a Reader reports
// its work to a Meter as it goes. The caller can then give up a read that turns out to be long, and do it again on a
// snapshot, making way for others whenever the meter is called. journal/long-reads.md has the reasons and the figures.

// A Meter is told of the work that a read does, in units of about 100 ns. It may panic to end the read.
// If that is of a snapshot, all other views may be read and changed before it returns.
type Meter func(work int)

// TurnWork is the most that a read does in one turn at the lock, which is about 3 ms. One that can pause does SliceWork.
const TurnWork, SliceWork = 30_000, 5000

// These are the usual amounts of work.
const (
	workPerPage  = 12 // of keys that are read in order
	workPerRow   = 3  // that lies at random in memory
	workPerBatch = 2500

	windowsPerWork = 16 // service windows or holds that are passed over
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

// spendOnNames charges for folding them, if anybody counts.
func (v *view) spendOnNames(names ...string) {
	if v.names.meter != nil {
		v.spend(1 + fold.Cost(names...))
	}
}

// meteredClaims is rows.appendClaims for a limit that may be high.
func (v *view) meteredClaims(claims []calendar.Claim, n fleet.Number, w schema.Window, limit int) []calendar.Claim {
	const claimsAtOnce = 1024
	for {
		had := len(claims)
		claims = v.rows.appendClaims(claims, n, w, min(limit, claimsAtOnce))
		found := len(claims) - had
		if v.spend(1 + found/2); found < claimsAtOnce {
			return claims
		}
		if w.Start, limit = claims[len(claims)-1].End, limit-found; w.Start >= w.End {
			return claims
		}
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

// Snapshot implements Reader. It shares most tentative rows until the overlay changes them, and copies the rest.
func (o *Overlay) Snapshot() Reader {
	t := o.base.snapshot()
	s := t.Overlay()
	s.versions, s.calendars = o.versions.fork(), make([]*ownCalendar, len(o.calendars))
	for _, n := range o.used {
		s.calendars[n] = &ownCalendar{o.calendars[n].Fork(), o.calendars[n].hides}
	}
	s.granted, s.shortages = slices.Clone(o.granted), slices.Clone(o.shortages)
	s.board, s.extras, s.passed = o.board.fork(), o.extras.fork(), maps.Clone(o.passed)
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
