package checkpoint

import (
	"errors"
	"fmt"

	"emberline/internal/booking"
)

// A Result is what a checkpoint keeps of a write.
type Result struct{ ID, Verdict, Body string }

type installer struct {
	layout  Layout
	state   *booking.State
	results []Result // by CSN, from 0, as are the next two
	fates   []fate
	holds   [][]booking.Slot
	next    int64
	request booking.Request
	verdict booking.Verdict
}

// commitsMax bounds what a manifest can make a receiver allocate.
const commitsMax = 1 << 26

// Install builds the state and the results of a checkpoint beside any that are in use. It
// returns them whole and checked, or not at all, so the caller's swap is atomic.
func Install(store Store, m *Manifest) (*booking.State, []Result, error) {
	if m.Commit > commitsMax {
		return nil, nil, fmt.Errorf("checkpoint: %d commits, of at most %d", m.Commit, commitsMax)
	}
	in := installer{layout: m.Layout, state: booking.NewState(), results: make([]Result, m.Commit), fates: make([]fate, m.Commit)}
	readBooking := in.readFate
	if m.Layout == ByCalendar {
		in.holds, readBooking = make([][]booking.Slot, m.Commit), in.readHold
	}
	err := errors.Join(
		store.eachRow(m.Tables[fleetTable], in.readResource),
		store.eachRow(m.Tables[resultTable], in.readResult),
		store.eachRow(m.Tables[bookingTable], readBooking),
	)
	for i := 0; i < len(in.results) && err == nil; i++ {
		err = in.restore(i)
	}
	err = errors.Join(err, store.eachRow(m.Tables[earlyCancelTable], func(r *rowReader) { in.state.RestoreCancel(r.text()) }))
	if err == nil && in.state.Sum() != m.Sum {
		err = fmt.Errorf("checkpoint: the state sums to %x, not %x", in.state.Sum(), m.Sum)
	}
	if err != nil {
		return nil, nil, err
	}
	return in.state, in.results, nil
}

func (in *installer) has(index int64) bool { return 0 <= index && index < int64(len(in.results)) }

func (in *installer) readResource(r *rowReader) {
	r.require(in.request.Decode(r.text()) == nil && in.state.RestoreResource(&in.request.Resource))
}

func (in *installer) readResult(r *rowReader) {
	i := in.next
	if in.next++; in.layout == ByID {
		i = r.step()
	}
	if !r.require(in.has(i)) {
		return
	}
	in.results[i] = Result{r.text(), r.text(), r.text()}
	if in.layout == ByID {
		in.fates[i] = r.number()
	}
}

func (in *installer) readFate(r *rowReader) {
	if i := r.step(); r.require(in.has(i)) {
		in.fates[i] = r.number()
	}
}

func (in *installer) readHold(r *rowReader) {
	slot := booking.Slot{Resource: r.text()}
	slot.Start = booking.Minute(r.step())
	slot.End = slot.Start + booking.Minute(r.number())
	pick, i := r.number(), int64(r.number())
	if !r.require(in.has(i) && pick/booking.NeedsMax <= booking.FallbacksMax) {
		return
	}
	need := int(pick % booking.NeedsMax)
	slot.Choice = int(pick / booking.NeedsMax)
	for len(in.holds[i]) <= need {
		in.holds[i] = append(in.holds[i], booking.Slot{})
	}
	in.holds[i][need] = slot
}

func (in *installer) decode(i int64) bool {
	return in.has(i) && in.request.Decode(in.results[i].Body) == nil && in.verdict.Decode(in.results[i].Verdict) == nil
}

func (in *installer) restore(i int) error {
	if !in.decode(int64(i)) {
		return errMalformed
	}
	id, outcome := in.results[i].ID, in.verdict.Outcome
	booked := in.request.Op == booking.Book && outcome == booking.Booked
	var slots []booking.Slot
	switch f := in.fates[i]; {
	case !booked || f == cancelled:
	case in.layout == ByCalendar:
		slots = in.holds[i]
	case f == unchanged || in.decode(int64(f-1)):
		slots = in.verdict.Slots(&in.request)
	default:
		return errMalformed
	}
	if !in.state.RestoreWrite(uint64(i+1), id, outcome, slots) {
		return fmt.Errorf("checkpoint: the slots of commit %d don't fit", i+1)
	}
	if booked && len(slots) == 0 {
		in.state.RestoreCancel(id)
	}
	return nil
}
