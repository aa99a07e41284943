package api

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/state"
)

// With stale=ok a client chooses to be answered by a replica that is behind its session.
// The node knows nothing of that choice: it is simply asked with less of the session.

// staleReplayMax is how long an acknowledgement waits for the view to reach its own writes.
const staleReplayMax = 500 * time.Millisecond

// noWait is a context for a read that is tried once.
var noWait = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

func isBehind(err error) bool {
	_, behind := errors.AsType[*replica.BehindError](err)
	return behind
}

// inSession runs a read within the call's session. If the replica is behind and the client allows
// that, only the client's writes that are here count. Either way the session keeps all it had,
// and gains what was shown.
func (rd *reader) inSession(ctx context.Context, c *call, read func(context.Context, *replica.Session) error) error {
	if !c.query.staleOK {
		return read(ctx, &c.session)
	}
	if err := read(noWait, &c.session); !isBehind(err) {
		return err
	}
	shown, err := rd.node.WithinReach(c.session)
	if err != nil {
		return err
	}
	if err = read(ctx, &shown); !isBehind(err) {
		c.stale = true
		c.session.Join(shown.Seen())
	}
	return err
}

// serves reports whether the replica could answer a read in this session right now.
func serves(n *node.Node, session replica.Session, view replica.View) bool {
	session = session.Clone() // the read would change them
	return n.Read(noWait, &session, view, func(state.Reader) {}) == nil
}

// predict marks the answer as stale if the replica is behind the session that the client sent. Most
// writes have been answered all the same, and it does that for the retries that record no answer.
func (wr *writer) predict(c *call, sent replica.Session, subs []replica.Submission, results []replica.Result) {
	if !wr.node.Reach().Ready || serves(wr.node, sent, replica.Tentative) {
		return
	}
	c.stale = true
	own := replica.Session{Writes: slices.DeleteFunc(slices.Clone(c.session.Writes), func(w bayou.Name) bool {
		return slices.Contains(sent.Writes, w)
	})}
	ctx, cancel := context.WithTimeout(c.r.Context(), staleReplayMax)
	defer cancel()
	for i, sub := range subs {
		if !results[i].Pending {
			continue
		}
		record, err := wr.node.Result(ctx, &own, replica.Tentative, sub.ID)
		if isBehind(err) {
			break
		}
		if err == nil && isRecordOf(&record, sub) && !(record.NeedsRecord() && results[i].Unshown) {
			record.Queued = results[i].Queued
			results[i] = record.Result
		}
	}
	c.session.Join(own.Seen())
}

// isRecordOf reports whether a record is surely that of this write, and not of a different
// one under the same id. Without the record's request, nobody here can tell.
func isRecordOf(record *replica.Record, sub replica.Submission) bool {
	var sent booking.Request
	if record.Request == nil || sent.Decode(sub.Body) != nil {
		return false
	}
	return record.Request.By.Name == sent.By.Name && reflect.DeepEqual(writeOf(sub.ID, record.Request), writeOf(sub.ID, &sent))
}
