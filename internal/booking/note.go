package booking

import (
	"cmp"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// A note stays in the log, and a row only names the write that gave it. So only the primary, which can read the log,
// finds that an amend has given a booking the note that it had. A view takes every note for a new one.

// recallsMax is how many notes one write may have fetched. Each can cost a read from disk, and a plan has many steps.
const recallsMax = 32

// notes fetch what a booking's note was. The zero value knows none.
type notes struct {
	result func(bayou.CSN) string
	left   int // for the write at hand
}

// Recall implements bayou.Rules.
func (rs *Rules) Recall(result func(bayou.CSN) string) { rs.notes.result = result }

// gave reports whether the write with an id is known to have given this note.
func (n *notes) gave(r state.Reader, id, note string) bool {
	if n == nil || n.result == nil || n.left == 0 {
		return false
	}
	known, _ := r.Lookup(id)
	if known.Commit == 0 || known.Commit > r.Head() {
		return false
	}
	n.left--
	result := n.result(bayou.CSN(known.Commit))
	var res state.Result
	return res.Decode(cmp.Or(resultOfStep(state.StepsOf(result), id), result)) == nil && res.Note() == note
}
