package node

import (
	"context"
	"errors"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/state"
)

// History returns the first writes after a commit that made, changed or tried to change a booking.
// One whose body has been truncated has only its result.
func (n *Node) History(ctx context.Context, s *session.Session, id string, after bayou.CSN, limit int) (records []replica.Record, err error) {
	var commits []uint64
	err = n.read(ctx, func(sv *replica.Service) (state.Reader, func(state.Reader), error) {
		view, err := sv.ViewWithHistory(s, id)
		return view, func(view state.Reader) { commits = view.History(id) }, err
	})
	for _, c := range commits {
		if err != nil || bayou.CSN(c) <= after || len(records) == limit {
			continue
		}
		var one []replica.Record
		if one, err = n.Log(ctx, s, bayou.CSN(c-1), 1, true); errors.Is(err, replica.ErrTruncated) {
			one, err = n.Log(ctx, s, bayou.CSN(c-1), 1, false)
		}
		if len(one) == 1 && (one[0].Request == nil || one[0].Request.Op != booking.Seen && one[0].Request.Op != booking.Told) {
			records = append(records, one[0])
		}
	}
	return records, err
}

// ErrViewMoved means that the tentative view has changed under Waiting, other than at its end.
var ErrViewMoved = &replica.BehindError{Missing: "the results of its waiting writes, which are arriving now"}

// Waiting gives visit the writes that the tentative view has beyond a commit, a turn's worth at a time, with that commit.
// It calls visit at least once, outside the lock, and stops when that returns false.
func (n *Node) Waiting(ctx context.Context, s *session.Session, visit func(writes []replica.WaitingWrite, beyond bayou.CSN) bool) error {
	var last bayou.Name
	var beyond bayou.CSN
	for from, more := 0, true; more; {
		var writes []replica.WaitingWrite
		var on bayou.CSN
		err := n.whenCaughtUp(ctx, func(sv *replica.Service) (err error) {
			writes, on, more, err = sv.Waiting(s, max(from-1, 0)) // the last one again, to see that it has kept its place
			return err
		})
		if err != nil {
			return err
		} else if from > 0 && (on != beyond || len(writes) == 0 || writes[0].Name != last) {
			return ErrViewMoved
		}
		if writes = writes[min(from, 1):]; len(writes) > 0 {
			last = writes[len(writes)-1].Name
		}
		from, beyond, more = from+len(writes), on, visit(writes, on) && more
	}
	return nil
}
