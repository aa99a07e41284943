package replica

import (
	"errors"

	"emberline/internal/session"
)

// ErrNoHistory is the answer of a replica that doesn't keep the bodies of writes.
var ErrNoHistory = errors.New("only a voter keeps the history of a booking")

// HistoryOf returns the commits that name a booking, or a book that was rejected.
func (sv *Service) HistoryOf(s *session.Session, id string) ([]uint64, error) {
	if !sv.isVoter() {
		return nil, ErrNoHistory
	}
	view, err := sv.open(s, Committed)
	if err != nil {
		return nil, err
	} else if _, known := view.Row(id); !known {
		return nil, ErrUnknown
	}
	return view.History(id), nil
}
