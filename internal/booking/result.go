package booking

// A recorded is a committed write, trimmed, with the verdict that the primary gave it.
type recorded struct{ id, body, verdict string }

// A result is what a recorded write asks of a State, in that State's numbers. Whether it
// can be true there is still to be seen.
type result struct {
	recorded

	conflict bool
	changes  bool // otherwise it only takes its id, and the rest means nothing
	op       Op
	cause    Cause
	by       string
	booking  string // that it makes or changes
	grants   []grant

	key, bookingKey key
}

// read fills in all of res but its keys, and leaves its request in s.request. What it is granted
// is appended to grants. It reports false if a resource is not in the fleet, as yet.
func (s *State) read(res *result, grants *[]grant) (resolved bool) {
	r, v := &s.request.Request, &s.verdict
	if v.Decode(res.verdict) != nil {
		return true
	}
	res.conflict = v.Outcome == Conflict
	if v.Outcome != Booked && v.Outcome != Applied || s.request.load(res.body) != nil || !settle(r, v) {
		return true
	}
	from := len(*grants)
	for i := range r.Needs {
		n, ok := s.fleet.numbers[r.Needs[i].Resource]
		if !ok {
			return false
		}
		*grants = append(*grants, grant{r.Needs[i].Window, n, v.Picks[i].Choice})
	}
	res.changes, res.op, res.cause, res.by, res.booking, res.grants = true, r.Op, v.Cause, r.By.Name, r.Booking, (*grants)[from:]
	if r.Op == Book {
		res.booking = res.id
	}
	return true
}

// name gives the ids of a result their keys.
func (t *idTable) name(res *result) {
	switch res.key, res.bookingKey = t.intern(res.id), noKey; {
	case !res.changes:
	case res.op == Book:
		res.bookingKey = res.key
	case res.op == Amend:
		res.bookingKey = t.find(res.booking)
	case res.op == Cancel:
		res.bookingKey = t.intern(res.booking)
	}
}
