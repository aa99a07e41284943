package booking

import (
	"encoding/binary"
	"slices"

	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// A dispatcher decides by what her screen showed of other rows than the one that she writes: a request, the bookings that a divert
// ends, or the other half of a double. This file has the checks that her write carries for those. They see the state before
// the write, also in a step of a plan. journal/writes-that-check-what-was-seen.md has the reasons.

// OthersMax is the most bookings whose versions one write can name. It has room for all the others of a double.
const OthersMax = 32

// A Versioned is a booking, and the version that it must have.
type Versioned struct{ Booking, Version string }

// A Listing is what the list of unfilled requests has said of one.
type Listing struct {
	Booking string          // under which it was listed
	Hours   []schema.Window // of its needs
}

func appendVersions(b []byte, versions []Versioned) []byte {
	for _, v := range versions {
		b = schema.AppendText(schema.AppendText(b, v.Booking), v.Version)
	}
	return b
}

// readVersions takes them only in the order of their bookings, so that a write has one encoding.
func (r *Request) readVersions(in *schema.RowReader) bool {
	for n := 0; in.Rest() != "" && n < OthersMax; n++ {
		r.IfVersions = append(r.IfVersions, Versioned{in.Text(), in.Text()})
		in.Require(n == 0 || r.IfVersions[n-1].Booking < r.IfVersions[n].Booking)
	}
	return len(r.IfVersions) > 0 && in.Done() && (r.Op == Book || r.Op == Cancel || r.Op == Release)
}

func (l *Listing) append(b []byte) []byte {
	b = schema.AppendText(b, l.Booking)
	for _, w := range l.Hours {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(w.Start)), uint64(w.End))
	}
	return b
}

func (r *Request) readListing(in *schema.RowReader) bool {
	l := &Listing{Booking: in.Text()}
	for in.Rest() != "" && len(l.Hours) < NeedsMax {
		l.Hours = append(l.Hours, schema.Window{Start: schema.Minute(in.Uint32()), End: schema.Minute(in.Uint32())})
	}
	r.IfUnfilled = l
	return in.Done() && r.Op == Book
}

func checkVersions(r *Request) *FieldError {
	if len(r.IfVersions) > OthersMax {
		return tooMany("if_versions", len(r.IfVersions), OthersMax)
	}
	for _, v := range r.IfVersions {
		if e := first(checkID("if_versions", v.Booking), checkID("if_versions", v.Version)); e != nil {
			return e
		} else if r.Op == Book && !slices.Contains(r.Divert, v.Booking) {
			return &FieldError{"if_versions", "names " + v.Booking + ", which divert does not", "give the versions of the bookings to divert"}
		}
	}
	return nil
}

func checkListing(r *Request) *FieldError {
	switch l := r.IfUnfilled; {
	case l == nil:
		return nil
	case r.Number == "":
		return &FieldError{"request", "is missing beside if_unfilled", "give the request as the list has it"}
	case len(l.Hours) == 0:
		return &FieldError{"if_unfilled.hours", "is empty", "give the start and the end of each of the request's needs"}
	case len(l.Hours) > NeedsMax:
		return tooMany("if_unfilled.hours", len(l.Hours), NeedsMax)
	}
	for i, w := range r.IfUnfilled.Hours {
		if e := checkWindow(w); e != nil {
			return e.under("if_unfilled.hours[%d]", i)
		}
	}
	return checkID("if_unfilled.booking", r.IfUnfilled.Booking)
}

// hasOtherVersion reports whether a booking is not as the request names it.
func (v Versioned) hasOtherVersion(r state.Reader) bool {
	row, _ := r.Row(v.Booking)
	return row.Version != v.Version || row.Status > schema.StatusDiverted
}

// compareWithSeen sets stale if the request with an id is to be rejected as changed. A divert is not: its crew needs a unit all
// the same. A booking that has changed only loses its place among the names, and so is in the way like any other.
func (r *Request) compareWithSeen(view state.Reader, id string) {
	r.stale = r.IfUnfilled != nil && r.fillsAnotherNeed(view, id)
	for _, v := range r.IfVersions {
		switch {
		case !v.hasOtherVersion(view):
		case r.Op == Book:
			r.Divert[slices.Index(r.Divert, v.Booking)] = "" // it still takes a dispatcher's rights
		default:
			r.stale = true
		}
	}
}

// fillsAnotherNeed reports whether the request of a book has been withdrawn, has other hours than were listed, or has been made again for another kind.
func (r *Request) fillsAnotherNeed(view state.Reader, id string) bool {
	need := *r.meant
	if listed, ok := view.Row(r.IfUnfilled.Booking); ok && !need.IsOpen(view.Season().Before) { // the unit may go to another name than has asked for it
		need = view.Request(need.Number, schema.Labels{Owner: listed.Owner, Incident: need.Incident})
	}
	// The need may be in a backlog that this book has passed, as an urgent one does.
	if s := view.Standing(r.IfUnfilled.Booking); !s.Taken && !s.IsCancelledFor(r.meant.Owner) {
		return false
	} else if _, filled := r.rival(view, id); filled && r.isCoveredBook() { // see mayDouble
		return false
	}
	// A crew that asks again restates its need from a later minute on, and maybe in parts. So what is
	// compared is the number of units in each minute that is still to come.
	steps, now := map[schema.Minute]int{}, max(r.moment, view.Season().Before)
	count := func(w schema.Window, units int) {
		steps[max(w.Start, now)] += units
		steps[max(w.End, now)] -= units
	}
	for _, w := range r.IfUnfilled.Hours {
		count(w, 1)
	}
	for _, s := range need.Asked {
		count(s.Window, -1)
	}
	for _, step := range steps {
		if step != 0 {
			return true
		}
	}
	return !need.IsOpen(max(r.acceptedMinute(), view.Season().Before)) || need.Booking != r.IfUnfilled.Booking && r.lacksKindOf(view, need.Asked, now)
}

// lacksKindOf reports whether a request still needs a kind of unit that none of the book's first choices has.
func (r *Request) lacksKindOf(view state.Reader, asked []schema.Slot, now schema.Minute) bool {
	kindOf := func(s schema.Slot) string {
		if s.Choice != 0 { // a search
			return s.Resource
		}
		unit, _, _ := view.Resource(s.Resource)
		return unit.Kind
	}
	given := r.asked()
	return slices.ContainsFunc(asked, func(s schema.Slot) bool {
		kind := kindOf(s)
		return s.End > now && kind != "" && !slices.ContainsFunc(given, func(g schema.Slot) bool { return fold.Same(kindOf(g), kind) })
	})
}

// explainStale words the cause changed for a write that has these checks, or returns "".
func explainStale(r state.Reader, req *Request) string {
	if req.Op == Book {
		return "its request had been withdrawn, or asks for other hours or another kind now; look at the unfilled requests again"
	} else if i := slices.IndexFunc(req.IfVersions, func(v Versioned) bool { return v.hasOtherVersion(r) }); i >= 0 {
		return "the other booking, " + req.IfVersions[i].Booking + ", has been changed or ended meanwhile; look at both again"
	}
	return ""
}
