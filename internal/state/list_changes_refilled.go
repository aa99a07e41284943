package state

import (
	"cmp"
	"slices"
	"strings"

	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
)

// A crew that has lost a booking, and has another for the same request, has one piece of news. So a list may join the
// changes of those bookings. Nothing is stored for that, and each keeps its own mark.

// A listed is a change with what places it in a list.
type listed struct {
	finding
	kind schema.ChangeKind
	span schema.Window
}

// workPerJoin is what it takes to find a booking's number, or the booking that has one. Both may be in the spill file.
const workPerJoin = 30

// A joiner holds back the changes that may be joined, until the list has seen all.
type joiner struct {
	v      *view
	losses map[ids.Key][]listed // by the booking that now fills their request
	gains  map[ids.Key]listed
}

// holdsBack reports whether it has taken the change.
func (j *joiner) holdsBack(c listed) bool {
	v := j.v
	if c.kind != schema.Lost && c.kind != schema.Diverted && c.kind != schema.Moved && c.kind != schema.Amended && c.kind != schema.Gained {
		return false
	}
	owner, r := v.names.owners.Name(c.owner), v.rows.record(c.key)
	if v.spend(workPerJoin); !r.HasRow() || v.names.owners.Name(r.Owner) != owner {
		return false
	}
	request := schema.Row{Labels: v.names.owners.Labels(r.Owner)}
	switch {
	case c.kind == schema.Gained && v.rows.extra(ledger.Requests, c.key) != "":
		j.gains[c.key] = c
		return true
	case r.Status != schema.StatusActive:
		request.Request = v.numberOf(c.key)
	case v.rows.extra(ledger.LostParts, c.key) != "":
		request.Request = v.openPart(v.names.ids.ID(c.key))
	}
	if request.Request == "" {
		return false
	}
	filler, fills := v.rival(&request, true)
	if fills = fills && v.names.owners.Name(v.rows.record(filler).Owner) == owner; fills {
		j.losses[filler] = append(j.losses[filler], c)
	}
	v.spend(workPerJoin)
	return fills
}

// release yields what it has held back. A refilled request is listed under its first loss, in an order that every replica has.
func (j *joiner) release(yield func(listed) bool) {
	v := j.v
	for filler, losses := range j.losses {
		slices.SortFunc(losses, func(a, b listed) int {
			return cmp.Or(cmp.Compare(v.lossOrder(a), v.lossOrder(b)), strings.Compare(v.names.ids.ID(a.key), v.names.ids.ID(b.key)))
		})
		if gain, isListed := j.gains[filler]; isListed {
			losses = append(losses, gain)
			delete(j.gains, filler)
		}
		first := losses[0]
		first.kind, first.refill = schema.Refilled, &refill{by: filler}
		first.span = first.span.Spanning(fleet.SpanOf(v.slotsOf(filler, v.rows.record(filler))))
		for _, other := range losses[1:] {
			first.refill.joined, first.span = append(first.refill.joined, other.finding), first.span.Spanning(other.span)
		}
		if v.spend(workPerJoin); !yield(first) {
			return
		}
	}
	for _, gain := range j.gains {
		if v.spend(1); !yield(gain) {
			return
		}
	}
}

// lossOrder puts last a book that came too late for its request, since that says least about what was lost.
func (v *view) lossOrder(c listed) int {
	if v.notice(c.key, v.names.owners.Name(c.owner)).Cause == schema.CauseFilled {
		return 1
	}
	return 0
}

// A refill is what a finding of the kind Refilled stands for, besides its own change.
type refill struct {
	by     ids.Key
	joined []finding
}

// sum differs whenever the booking that fills the request does.
func (r *refill) sum(v *view) uint64 {
	filler := v.rows.record(r.by)
	sum := uint64(r.by)<<32 | uint64(filler.Version)<<1
	if filler.Is(ledger.Touched) {
		sum++
	}
	return sum
}

// spellRefill adds it to a change.
func (v *view) spellRefill(c *Change, r *refill) {
	filler := v.booking(v.names.ids.ID(r.by), r.by, v.rows.record(r.by))
	c.FilledBy = &filler
	for _, other := range r.joined {
		c.Joined = append(c.Joined, v.spell(other))
	}
}
