package booking

import (
	"cmp"
	"iter"
	"slices"
	"sync/atomic"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// The state has a booking as it is now. What became of it when is in the log, so only the primary can ask that.

// historyReadsMax is how many commits one write may read from the histories of its bookings.
const historyReadsMax = 1024

// workPerHistoryRead is about what it takes to fetch a commit that is in no cache. It counts toward a site's turn, but
// not toward a plan's budget, since how many are read depends on what the primary remembers.
const workPerHistoryRead = 2000

// A pastWrite is a committed write or step that has got its id.
type pastWrite struct {
	id     string
	req    *Request // nil if the primary lacks its body
	edit   *Request // the same, or else its standIn
	res    schema.Result
	timing timing
}

// left returns the row that the write has given a booking, if it has made or changed that.
func (p *pastWrite) left(booking string) (row schema.Row, changed bool) {
	for i := range p.res.Effects {
		if e := &p.res.Effects[i]; editsRow(e) && e.Status <= schema.StatusDiverted && cmp.Or(e.Booking, p.id) == booking {
			return e.Row(p.id, p.res.By), true
		}
	}
	for id := range p.res.Changed { // the results of levels 1 and 2 state no rows
		changed = changed || cmp.Or(id, p.id) == booking
	}
	return row, changed
}

// recalls reports whether the rules can read the log while they decide a request.
func (rs *Rules) recalls(req *Request) bool {
	return req.final && req.keepsPast && rs.log.commit != nil
}

// history yields the writes about a booking, the newest first. It ends with nil if the write at hand may read no more of them.
func (rs *Rules) history(r state.Reader, booking string) iter.Seq[*pastWrite] {
	return func(yield func(*pastWrite) bool) {
		commits := r.History(booking)
		for i, p := range rs.log.writesAbout(booking, commits) {
			if p != nil && p.edit == nil && p.timing.final {
				p.edit = p.standIn(booking, rs.log.slotsAfter(booking, commits[:i]))
			}
			if !yield(p) {
				return
			}
		}
	}
}

// writesAbout is history for some of a booking's commits, and gives the index of each write's.
func (l *pastLog) writesAbout(booking string, commits []uint64) iter.Seq2[int, *pastWrite] {
	return func(yield func(int, *pastWrite) bool) {
		for n, commit := range slices.Backward(commits) {
			writes, known := l.read[commit]
			if !known {
				if len(l.read) == historyReadsMax {
					yield(n, nil)
					return
				}
				writes = l.readCommit(commit)
			}
			for i := range writes {
				p := &writes[i]
				if _, changed := p.left(booking); (changed || p.id == booking || p.res.Booking() == booking) && !yield(n, p) {
					return
				}
			}
		}
	}
}

// slotsAfter returns those that some commits have left a booking.
func (l *pastLog) slotsAfter(booking string, commits []uint64) []schema.Slot {
	for _, p := range l.writesAbout(booking, commits) {
		if p == nil {
			break
		} else if left, changed := p.left(booking); changed {
			return left.Slots
		}
	}
	return nil
}

// amendTimes has the minute in which the latest amend was made, by a hash of its booking, of those from some commit on.
// A draft's lanes share it. An amend that is only guessed at can make a time too late, which changes no result.
type amendTimes struct {
	since   uint64
	minutes [1 << 20]atomic.Uint32
}

func (l *pastLog) amendTimes(r state.Reader) *amendTimes {
	if l.amended == nil {
		l.amended = &amendTimes{since: r.Head() + 1}
	}
	return l.amended
}

func (t *amendTimes) of(booking string) *atomic.Uint32 {
	return &t.minutes[schema.NameHash(booking)%uint32(len(t.minutes))]
}

// noteAmend is told of every amend with needs that is about to be committed.
func (l *pastLog) noteAmend(r state.Reader, req *Request) {
	latest, made := l.amendTimes(r).of(req.Booking), uint32(req.firstMade())
	for was := latest.Load(); was < made && !latest.CompareAndSwap(was, made); {
		was = latest.Load()
	}
}

// mayBeAmendedAfter reports false only if no amend of a booking was made after some minute. That spares a backlog nearly all reading.
func (l *pastLog) mayBeAmendedAfter(r state.Reader, booking string, made schema.Minute) bool {
	book, _ := r.Lookup(booking)
	unnoted := func(commit uint64) bool { return book.Commit < commit && commit < l.amended.since }
	return l.amended == nil || schema.Minute(l.amended.of(booking).Load()) > made || slices.ContainsFunc(r.History(booking), unnoted)
}

// readCommit decodes the write of a commit, or else its steps, and keeps them for the rest of the write at hand.
func (l *pastLog) readCommit(commit uint64) (writes []pastWrite) {
	id, body, result := l.commit(bayou.CSN(commit))
	whole := new(Request)
	hasBody := body != "" && whole.Decode(body) == nil
	add := func(part, result string, req *Request) {
		p := pastWrite{id: part}
		if p.res.Decode(result) != nil || p.res.Outcome.Repeats() {
			return
		}
		p.timing = timing{keepsPast: true, final: p.res.At != 0, moment: schema.Minute(p.res.At / 60), orderID: orderID(id, part)}
		if hasBody && req != nil {
			p.req, p.edit, req.timing, req.Site = req, req, p.timing, cmp.Or(p.res.Site(), req.Site)
			setIf(&req.late, req.moment, req.wasRefused())
		}
		writes = append(writes, p)
	}
	steps := schema.StepsOf(result)
	for i, s := range steps {
		var req *Request
		if i < len(whole.Steps) {
			whole.share(&whole.Steps[i])
			req = &whole.Steps[i].Request
			req.inPlan = inPlan{id, whole.shownStep(req.Booking)}
		}
		add(s.ID, s.Result, req)
	}
	if steps == nil {
		add(id, result, whole)
	}
	if l.read == nil {
		l.read = map[uint64][]pastWrite{}
	}
	l.read[commit] = writes
	return writes
}
