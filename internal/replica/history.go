package replica

import (
	"errors"

	"emberline/internal/bayou"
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

// Waiting returns the writes at up to limit places of the tentative view, from a place on. It also returns the commit that the view
// lies on, and whether it has more.
func (sv *Service) Waiting(s *session.Session, from, limit int) (records []Record, on bayou.CSN, more bool, err error) {
	reader, err := sv.open(s, Tentative)
	for n := from; err == nil && n < min(from+limit, sv.db.view.Len()); n++ {
		var rec Record
		w, _ := sv.db.view.Execution(n)
		if k, taken := reader.Lookup(w.ID); taken && (k.Commit == 0 || bayou.CSN(k.Commit) > sv.db.view.Point().Commit) {
			if rec, err = sv.wholeRecord(reader, w.ID, k); rec.Name == w.Name { // or else it is a later copy
				records = append(records, rec)
			}
		}
	}
	return records, sv.db.view.Point().Commit, from+limit < sv.db.view.Len(), err
}
