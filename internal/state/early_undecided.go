package state

import (
	"emberline/internal/schema"
	"emberline/internal/state/idfilter"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
)

// A view can lack what decides how a booking stands. Either a result ahead of the log has taken a slot from it, and only a
// missing commit or a new replay says what it has instead, or a waiting write about it turns on something that an archive has
// taken from this replica. The view then notes the booking as undecided, and readers are given no guess.

// leaveUndecided adds to the step at hand that the view can't tell how k stands. The cause is CauseCatchingUp or CauseForgotten.
func (o *Overlay) leaveUndecided(k ids.Key, cause schema.Cause) {
	if cause == schema.CauseCatchingUp || o.undecided[k] == schema.CauseNone {
		setUndoably(o, &o.undecided, k, cause)
	}
}

// noteStated is for a booking that is now shown just as a commit has left it.
func (o *Overlay) noteStated(k ids.Key) {
	if o.undecided[k] == schema.CauseCatchingUp {
		setUndoably(o, &o.undecided, k, schema.CauseNone)
	}
}

// noteForgotten is for a tentative result. If that turns on what the replica has forgotten, so do its notices.
func (o *Overlay) noteForgotten(c *change) {
	if c.Cause != schema.CauseForgotten && (c.Cause != schema.CauseArchived || o.Forgot(c.id) == idfilter.No) {
		return
	}
	for i := range c.Effects {
		if e := &c.Effects[i]; e.Kind == schema.PutNotice {
			o.leaveUndecided(o.keyIn(c, e.Notice.Booking), schema.CauseForgotten)
		}
	}
}

// noteDisplaced lists the tentative steps that have made or edited k, which has just lost a slot.
func (o *Overlay) noteDisplaced(k ids.Key) {
	note := func(r ledger.Record) {
		if r.Is(ledger.Tentative) {
			o.displaced = append(o.displaced, int(r.Order))
		}
	}
	r := o.record(k)
	note(r)
	for edit, left := r.Version, o.versions.len; edit != 0 && left > 0; left-- {
		v := o.version(ids.Key(edit - 1))
		if v == nil {
			return
		}
		note(v.Record)
		edit = v.over
	}
}

// DisplacedSteps lists the tentative steps whose results no longer hold, since the last ApplyEarly has taken a slot from their booking.
func (o *Overlay) DisplacedSteps() []int { return o.displaced }

// listedKind returns the kind under which a notice is listed. To leave out one that the view can't describe could hide a loss.
func (v *view) listedKind(c finding, kind schema.ChangeKind, cause schema.Cause) schema.ChangeKind {
	if (kind != schema.Lost || c.tentative) && v.cannotDescribe(c) { // a final loss needs no row, since its notice says all
		return schema.Archived
	} else if !c.tentative {
		return kind
	}
	status, now := v.standingFor(c.key, v.names.owners.Name(c.owner))
	lacks, mayStand := v.undecided[c.key], status == schema.StatusActive || !v.rows.record(c.key).HasRow()
	// The row and the notice may be of different steps.
	belied, unfounded := kind.HoldsNothing() && status == schema.StatusActive && len(now) > 0, !kind.HoldsNothing() && len(now) == 0
	switch {
	case lacks == schema.CauseForgotten, belied && v.Base() != 0:
		return schema.Archived
	case belied, unfounded, mayStand && (lacks == schema.CauseCatchingUp || cause == schema.CauseCatchingUp):
		return schema.Pending
	}
	return kind
}
