package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/api"
	"emberline/internal/booking"
)

// A checker takes the entries of a log in order.
type checker struct {
	commit  uint64
	owners  map[string]uint64 // the commit that took each id
	state   *booking.State    // nil once a write was missing
	trimmer booking.Trimmer
}

func newChecker() *checker {
	return &checker{owners: map[string]uint64{}, state: booking.NewState()}
}

// next checks an entry as closely as it can, and counts it in the report.
func (c *checker) next(e client.Entry, report *Report) error {
	if err := c.order(e); err != nil {
		return err
	}
	switch {
	case e.Write == nil:
		c.state = nil
		report.Truncated++
	case c.state == nil:
		if err := errors.Join(fit(e.Write, e.Result), entitled(e)); err != nil {
			return err
		}
		report.Fitted++
	default:
		if err := c.execute(e); err != nil {
			return err
		}
		report.Executed++
	}
	return nil
}

// order checks that commits have no gaps, and that just the first write under an id counts.
func (c *checker) order(e client.Entry) error {
	if c.commit++; e.Commit != c.commit || e.Result.Commit != c.commit {
		return fmt.Errorf("is in the place of commit %d", c.commit)
	}
	owner, taken := c.owners[e.Result.ID]
	switch {
	case taken && !isCopy(e.Result):
		return fmt.Errorf("is %s, but commit %d had taken its id", e.Result.Outcome, owner)
	case !taken && isCopy(e.Result):
		return fmt.Errorf("is a %s, but is the first with its id", e.Result.Outcome)
	case !taken:
		c.owners[e.Result.ID] = e.Commit
	}
	return nil
}

func isCopy(r client.Result) bool {
	return r.Outcome == client.Duplicate || r.Outcome == client.Conflict
}

// execute does what the primary did: it runs the write, and then applies the trimmed result.
func (c *checker) execute(e client.Entry) error {
	request, err := requestOf(e)
	if err != nil {
		return err
	}
	body := request.Encode()
	row, _ := c.state.Execute(e.Write.ID, body)
	c.state.Undo(0)
	var verdict booking.Verdict
	if err := verdict.Decode(row); err != nil {
		return err
	}
	var slots []client.Slot
	for _, s := range verdict.Slots(&request) {
		slots = append(slots, client.Slot{Resource: s.Resource, Start: s.Start.Time(), End: s.End.Time(), Choice: s.Choice})
	}
	if verdict.Outcome.String() != string(e.Result.Outcome) || !slices.EqualFunc(slots, e.Result.Slots, sameSlot) {
		return fmt.Errorf("is recorded as %s %v, but the rules give %s %v", e.Result.Outcome, e.Result.Slots, verdict.Outcome, slots)
	}
	trimmedBody, trimmedRow, err := c.trimmer.Trim(body, row)
	if err != nil {
		return err
	}
	c.state.Apply(e.Commit, e.Write.ID, trimmedBody, trimmedRow, booking.Fingerprint(body))
	return nil
}

func sameSlot(a, b client.Slot) bool {
	return a.Resource == b.Resource && a.Choice == b.Choice && a.Start.Equal(b.Start) && a.End.Equal(b.End)
}

// fit checks that a result is one that the write could have had in some state.
func fit(w *client.Write, r client.Result) error {
	var needs []client.Need
	switch {
	case isCopy(r) || r.Outcome == client.Rejected:
	case r.Outcome == client.Applied && (w.Cancel != nil || w.PutResource != nil || w.Revoke != nil):
	case r.Outcome == client.Booked && w.Book != nil:
		needs = w.Book.Needs
	case r.Outcome == client.Booked && w.Amend != nil:
		needs = w.Amend.Needs
	default:
		return fmt.Errorf("is %s, which such a write can't be", r.Outcome)
	}
	if !slices.EqualFunc(needs, r.Slots, offers) {
		return errors.New("has slots that it didn't ask for")
	}
	return nil
}

// entitled checks that a write which took effect had the rights that its operation takes,
// and that nothing but a revocation stopped a dispatcher's cancel.
func entitled(e client.Entry) error {
	request, err := requestOf(e)
	switch r := e.Result; {
	case err != nil:
		return err
	case r.Outcome == client.Applied && request.By.Rights < request.Op.Needs():
		return fmt.Errorf("is applied, but was made with the rights of a %s", request.By.Rights)
	case r.Outcome == client.Rejected && request.Op == booking.Cancel && request.By.Rights >= booking.Dispatcher &&
		r.Denied != client.DeniedToken && r.Denied != client.DeniedReplica:
		return fmt.Errorf("is rejected, but a %s may cancel anything", request.By.Rights)
	}
	return nil
}

func requestOf(e client.Entry) (booking.Request, error) {
	if e.By == nil {
		return booking.Request{}, errors.New("has no author")
	}
	return api.RequestOf(e.Write, *e.By)
}

// offers reports whether a slot is the choice of the need that it claims to be.
func offers(need client.Need, s client.Slot) bool {
	if s.Choice < 0 || s.Choice > len(need.Else) {
		return false
	}
	var f client.Fallback
	if s.Choice > 0 {
		f = need.Else[s.Choice-1]
	}
	shift := time.Duration(f.ShiftMinutes) * time.Minute
	named := f.Kind != "" || s.Resource == cmp.Or(f.Resource, need.Resource)
	return named && s.Start.Equal(need.Start.Add(shift)) && s.End.Equal(need.End.Add(shift))
}
