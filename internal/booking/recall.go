package booking

import (
	"cmp"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// The state has neither a booking's note nor the site at which a write was accepted. Only the primary, which can read the log, knows them.
// A view takes every note for a new one, and has no use for the sites, since no tentative result is late.

// recallsMax is how many notes one write may have fetched. Each can cost a read from disk, and a plan has many steps.
const recallsMax = 32

// workPerRecall is charged for looking up the sites of one booking.
const workPerRecall = 200

// A pastLog fetches earlier commits. The zero value knows none.
type pastLog struct {
	commit  func(bayou.CSN) (id, body, result string)
	amended *amendTimes // nil until it is first needed

	// These are for the write at hand.
	notesLeft int
	read      map[uint64][]pastWrite // by commit; see history.go
}

func (l *pastLog) startWrite() { l.notesLeft, l.read = recallsMax, nil }

// Recall implements bayou.Rules.
func (rs *Rules) Recall(commit func(bayou.CSN) (id, body, result string)) {
	rs.log = pastLog{commit: commit}
}

// Fork implements bayou.LaneRules.
func (rs *Rules) Fork(r state.Reader, commit func(bayou.CSN) (id, body, result string)) bayou.Rules {
	return &Rules{FirstLevel: rs.FirstLevel, log: pastLog{commit: commit, amended: rs.log.amendTimes(r)}}
}

// fetch returns what is known of the commit that has an id.
func (l *pastLog) fetch(r state.Reader, id string) (body, result string, ok bool) {
	known, _ := r.Lookup(id)
	if known.Commit == 0 || known.Commit > r.Head() {
		return "", "", false
	}
	_, body, result = l.commit(bayou.CSN(known.Commit))
	return body, result, true
}

// gave reports whether the write with an id is known to have given this note.
func (l *pastLog) gave(r state.Reader, id, note string) bool {
	if l == nil || l.commit == nil || l.notesLeft == 0 {
		return false
	}
	_, result, ok := l.fetch(r, id)
	if !ok {
		return false
	}
	l.notesLeft--
	var res schema.Result
	return res.Decode(cmp.Or(resultOfStep(schema.StepsOf(result), id), result)) == nil && res.Note() == note
}

// acceptedAt reports whether the write with an id is known to be one of this site.
func (l *pastLog) acceptedAt(r state.Reader, id, site string) bool {
	if l.commit == nil {
		return false
	}
	body, result, _ := l.fetch(r, id)
	var res schema.Result
	return body != "" && res.Decode(result) == nil && cmp.Or(res.Site(), split(body).site) == site
}
