package replica

import (
	"errors"
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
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

// A WaitingWrite is a write that the tentative view has beyond its commit, with its result. Nothing of it has been decoded.
type WaitingWrite struct {
	bayou.Entry           // without a result if none can be shown, or the write is a later copy
	Commit      bayou.CSN // if the result has come ahead of the log; the write may then be at two places
	body        string
}

// Request returns nil unless the body is well formed, and this release can read it.
func (w *WaitingWrite) Request() *booking.Request { return readable(w.body) }

const workPerWaiting = 10

// Waiting returns the writes at the next places of the tentative view, as many as one turn allows. It also returns the commit that
// the view lies on, and whether it has more.
func (sv *Service) Waiting(s *session.Session, from int) (writes []WaitingWrite, on bayou.CSN, more bool, err error) {
	reader, err := sv.open(s, Tentative)
	if on = sv.db.view.Point().Commit; err != nil || from >= sv.db.view.Len() {
		return nil, on, false, err
	}
	sv.forOneTurn(reader, func() bool {
		reader.Spend(workPerWaiting)
		writes = append(writes, sv.waitingAt(reader, from+len(writes)))
		more = from+len(writes) < sv.db.view.Len()
		return more
	})
	return writes, on, more, nil
}

func (sv *Service) waitingAt(reader state.Reader, place int) WaitingWrite {
	w, result := sv.db.view.Execution(place)
	found := WaitingWrite{Entry: bayou.Entry{Name: w.Name, ID: strings.Clone(w.ID)}, body: w.Body}
	switch k, taken := reader.Lookup(w.ID); {
	case !taken:
	case bayou.CSN(k.Commit) > sv.db.view.Point().Commit:
		if e, _ := sv.db.view.Receipt(bayou.CSN(k.Commit)); e.Name == w.Name {
			found.Result, found.Commit = e.Result, bayou.CSN(k.Commit)
		}
	case k.Commit == 0 && k.Depth == place && !sv.db.view.IsDisplaced(place):
		if sv.whyPending(reader, w, schema.CauseOf(result)) == "" {
			found.Result = result
		}
	}
	return found
}
