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

// Waiting returns the writes that the tentative view has beyond a commit, and that commit. It takes the lock for a few at a time,
// and starts again if the view moves to a later commit meanwhile.
func (n *Node) Waiting(ctx context.Context, s *session.Session) (records []replica.Record, beyond bayou.CSN, err error) {
	for from, more := 0, true; more && err == nil; {
		err = n.whenCaughtUp(ctx, func(sv *replica.Service) (err error) {
			var some []replica.Record
			var on bayou.CSN
			if some, on, more, err = sv.Waiting(s, from, recordsPerCall); from == 0 || on == beyond {
				records, beyond, from = append(records, some...), on, from+recordsPerCall
			} else if records, from, more = nil, 0, true; ctx.Err() != nil {
				return &replica.BehindError{Missing: "the results of its waiting writes, which are arriving now"}
			}
			return err
		})
	}
	return records, beyond, err
}
