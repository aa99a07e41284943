package history

import (
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/lab/model"
)

// changes follows, along the log, each author's amends of a booking, puts and moves of a resource, and puts of a hold.
type changes struct {
	resets map[int][]time.Duration // by client
	// Of those that have taken effect so far: the one that was begun last, and when the last copy of any was answered.
	newest map[subject]*body
	latest map[subject]time.Duration
}

// A subject is something that one author overwrites.
type subject struct{ author, booking, resource, hold string }

func newChanges() *changes {
	return &changes{resets: map[int][]time.Duration{}, newest: map[subject]*body{}, latest: map[subject]time.Duration{}}
}

func (ch *changes) learnReset(e *Event) {
	ch.resets[e.Op.Client] = append(ch.resets[e.Op.Client], e.At)
}

// follows reports whether every copy of later was sent with a token that covers every copy of earlier.
// No token can cover a copy whose answer was lost.
func (ch *changes) follows(later, earlier *body) bool {
	return later.client == earlier.client && earlier.acks == earlier.copies && earlier.lastAnswer <= later.firstCall &&
		!anyBetween(ch.resets[later.client], earlier.firstCall, later.lastAnswer)
}

// judgeChange takes the next result of the log, before the timeline does. It checks that no change undoes
// one that its session made later, and that none is turned down in favour of one that doesn't exist.
func (c *checker) judgeChange(sent *Event, r *request, b *body, result Result) {
	if r.mayStand(b, result) {
		return // its cause is that of the view which answered it
	}
	c.judgeVersion(sent, r, b, result)
	of := subject{author: b.author}
	switch {
	case b.write.Amend != nil:
		of.booking = b.write.Amend.Booking
	case b.write.PutResource != nil:
		of.resource = b.write.PutResource.ID
	case b.write.Move != nil:
		of.resource = b.write.Move.Resource
	case b.write.PutHold != nil:
		of.hold = b.write.PutHold.ID
	default:
		return
	}
	ch := c.changes
	if result.Outcome == Rejected {
		if result.Cause != client.Superseded {
			return
		}
		c.report.Met["superseded"]++
		if ch.latest[of] < b.firstCall {
			c.fail(LastWord, sent, ids(r.id), "commit %d calls %s superseded, but no later change of %s had taken effect", r.commit, r.id, b.author)
		}
		return
	}
	newest := ch.newest[of]
	if newest != nil && ch.follows(newest, b) {
		c.fail(LastWord, sent, ids(r.id, newest.write.ID), "commit %d (%s) undoes %s, which client %d made later in the same session",
			r.commit, r.id, newest.write.ID, b.client)
	}
	if newest == nil || b.firstCall > newest.firstCall {
		ch.newest[of] = b
	}
	ch.latest[of] = max(ch.latest[of], b.lastAnswer)
}

// judgeVersion holds a write that names a version to the active booking that it meets in the log.
func (c *checker) judgeVersion(sent *Event, r *request, b *body, result Result) {
	w := b.write
	named := ifVersion(w)
	if named == "" {
		return
	}
	versions := c.request(target(w)).versions
	if len(versions) == 0 || versions[len(versions)-1].cancelled {
		return
	}
	switch now := versions[len(versions)-1].id; {
	case now != named && c.foundNoSlots(c.request(named), b.author, versions[len(versions)-1].from, r.commit):
		c.report.Met["version of an amend that failed"]++
	case now != named && result.Outcome != Rejected && c.isOnItsWay(named, r) && (now == target(w) || model.CountedBefore(now, named)):
		c.report.Met["version of an amend that was overtaken"]++
	case now != named && result.Outcome != Rejected, now == named && result.Cause == client.Changed:
		c.fail(Rules, sent, ids(r.id, target(w)), "%s names version %s and meets version %s, yet the log has %s", r.id, named, now, show(result))
	case now != named:
		c.report.Met["other version"]++
	default:
		c.report.Met["same version"]++
	}
}

// isOnItsWay reports whether an id is an earlier one of r's CLIENT, and has not committed before r.
func (c *checker) isOnItsWay(id string, r *request) bool {
	commit := c.request(id).commit
	return model.CountedBefore(id, r.id) && (commit == 0 || commit > r.commit)
}

// foundNoSlots reports whether r is the author's, and was rejected for want of slots between two commits.
func (c *checker) foundNoSlots(r *request, author string, after, before uint64) bool {
	return after < r.commit && r.commit < before && r.winner != nil && r.winner.author == author && c.log[r.commit-1].Result.unfilled()
}

func (r Result) unfilled() bool {
	causes := []client.Cause{"held", "out_of_service", "unknown_resource", "own_need", "none_nearby", "too_costly", client.OnHold, client.Past}
	return r.Outcome == Rejected && slices.Contains(causes, r.Cause)
}

func ifVersion(w *client.Write) string {
	switch {
	case w.Amend != nil:
		return w.Amend.IfVersion
	case w.Cancel != nil:
		return w.Cancel.IfVersion
	}
	return ""
}
