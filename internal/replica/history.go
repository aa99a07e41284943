package replica

import (
	"errors"

	"emberline/internal/session"
	"emberline/internal/state"
)

// ErrNoHistory is the answer of a replica that doesn't keep the bodies of writes.
var ErrNoHistory = errors.New("only a voter keeps the history of a booking")

// ViewWithHistory returns a view that has the history of a booking, or of a book that was rejected.
func (sv *Service) ViewWithHistory(s *session.Session, id string) (state.Reader, error) {
	if !sv.isVoter() {
		return nil, ErrNoHistory
	}
	view, err := sv.open(s, Committed)
	if err != nil {
		return nil, err
	} else if _, known := view.Row(id); !known {
		return nil, ErrUnknown
	}
	return view, nil
}
