package record

import "slices"

// Clone gives a copy for a lie to alter. It shares the lists of slots, and the needs of writes, so a lie must replace those whole.
func (r *Record) Clone() *Record {
	c := *r
	each(&c.Steps, func(s **Step) { own(s) })
	each(&c.Events, ownEvent)
	each(&c.Calls, ownCall)
	return &c
}

// own points p at a copy, and says whether there is anything to copy.
func own[T any](p **T) bool {
	if *p != nil {
		*p = new(**p)
	}
	return *p != nil
}

// each replaces a list with a copy, and has the functions make each item's parts its own.
func each[T any](list *[]T, parts ...func(*T)) {
	*list = slices.Clone(*list)
	for _, part := range parts {
		for i := range *list {
			part(&(*list)[i])
		}
	}
}

func ownEvent(e **Event) {
	if own(e) {
		if own(&(*e).Booking); own(&(*e).Result) {
			ownResult((*e).Result)
		}
	}
}

func ownCall(call **Call) {
	own(call)
	c := *call
	each(&c.Writes, func(w *Write) { own(&w.Book) })
	each(&c.Results, ownResult)
	each(&c.Bookings)
	each(&c.Rows, func(r *Row) { each(&r.Bookings) })
	each(&c.Resources)
	each(&c.Changes)
	each(&c.Entries, ownEntry)
	each(&c.History, ownEntry)
	each(&c.Unfilled, func(u *Unfilled) { each(&u.Needs) })
	if own(&c.Status) {
		each(&c.Status.Voters)
	}
}

func ownEntry(e *Entry) {
	own(&e.Shown)
	ownResult(&e.Result)
}

func ownResult(r *Result) { each(&r.Steps) }
