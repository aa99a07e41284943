package node

import (
	"context"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/state"
)

// whenCaughtUp repeats a read while the replica is behind the session, until ctx ends.
func (n *Node) whenCaughtUp(ctx context.Context, read replica.Call) error {
	return n.acrossShells(ctx, func(sh *shell) error { return sh.turn(ctx, read) })
}

// Read calls read with a view that honours the session, waiting for one until ctx ends.
// It runs under the node's lock, so it must keep nothing of the state, and Spend for any long work of its own.
// Any method of the view may cut it short, and it is then called again; see longread.go.
func (n *Node) Read(ctx context.Context, s *session.Session, view replica.View, read func(state.Reader)) error {
	return n.ReadForMarks(ctx, s, view, func(r state.Reader, _ bayou.Stream) { read(r) })
}

// ReadInTurns is Read for one that takes up its work where it was cut short, and needs no single state. It never waits in the queue.
func (n *Node) ReadInTurns(ctx context.Context, s *session.Session, view replica.View, read func(state.Reader)) (err error) {
	for done := false; !done && err == nil; {
		err = n.acrossShells(ctx, func(sh *shell) error {
			return sh.whenCaughtUp(ctx, func(sv *replica.Service) error {
				r, err := sv.Read(s, view)
				done = err == nil && sv.Within(state.TurnWork, r, read)
				return err
			})
		})
	}
	return err
}

// ReadForMarks is Read that also gives the stream which a mark must name; see replica.Service.OwnStream.
func (n *Node) ReadForMarks(ctx context.Context, s *session.Session, view replica.View, read func(state.Reader, bayou.Stream)) error {
	return n.read(ctx, func(sv *replica.Service) (state.Reader, func(state.Reader), error) {
		r, err := sv.Read(s, view)
		if err != nil {
			return nil, nil, err
		}
		own := sv.OwnStream(view)
		return r, func(r state.Reader) { read(r, own) }, nil
	})
}

// Reset gives up on the session's writes that this replica lacks.
func (n *Node) Reset(ctx context.Context, s *session.Session) (dropped int, err error) {
	err = n.whenCaughtUp(ctx, func(sv *replica.Service) (err error) {
		dropped, err = sv.Reset(s)
		return err
	})
	return dropped, err
}

// WithinReach returns the part of a session that a read can honour without anything from a peer.
func (n *Node) WithinReach(s session.Session) (part session.Session, err error) {
	err = n.shell.Load().call(func(sv *replica.Service) error {
		part = sv.WithinReach(s)
		return nil
	})
	return part, err
}

// Result returns a write and its result.
func (n *Node) Result(ctx context.Context, s *session.Session, view replica.View, id string) (replica.Record, error) {
	return n.ResultFor(ctx, s, view, id, "")
}

// ResultFor is Result for a name, which is shown its own write if that has lost the ID and left it free.
func (n *Node) ResultFor(ctx context.Context, s *session.Session, view replica.View, id, by string) (rec replica.Record, err error) {
	n.shell.Load().prefetch(func(r replica.Reporter) bayou.CSN { return r.CommitOf(id) })
	err = n.whenCaughtUp(ctx, func(sv *replica.Service) (err error) {
		rec, err = sv.RecordFor(s, view, id, by)
		return err
	})
	return rec, err
}

// Log returns up to limit committed writes after a CSN. Without bodies it is never truncated.
func (n *Node) Log(ctx context.Context, s *session.Session, after bayou.CSN, limit int, bodies bool) ([]replica.Record, error) {
	var records []replica.Record
	for len(records) < limit {
		from := after + bayou.CSN(len(records))
		n.shell.Load().prefetch(func(replica.Reporter) bayou.CSN { return from + 1 })
		var more []replica.Record
		err := n.whenCaughtUp(ctx, func(sv *replica.Service) (err error) {
			more, err = sv.ReadLog(s, from, limit-len(records), bodies)
			return err
		})
		if err != nil && len(records) == 0 || err == ErrBusy {
			return nil, err
		}
		if len(more) == 0 {
			break
		}
		records = append(records, more...)
	}
	return records, nil
}

// Commits returns the next committed writes after a CSN whose ID has the prefix, and how far it has
// looked. It looks outside the lock, since a stream that resumes far back may want few of them.
func (n *Node) Commits(ctx context.Context, after bayou.CSN, prefix string) (records []replica.Record, upTo bayou.CSN, more bool, err error) {
	err = n.acrossShells(ctx, func(sh *shell) error {
		var shown bayou.CSN
		if sh.look(func(r replica.Reporter) { shown = r.Commit() }); shown <= after {
			upTo = after
			return nil
		}
		found, end, err := sh.search(after, shown, prefix)
		if err != nil {
			return sh.call(func(*replica.Service) error { return err }) // so that damage is dealt with
		}
		records, upTo, more = nil, end, end < shown
		for first := true; err == nil && (first || len(found) > 0); first = false {
			err = sh.whenCaughtUp(ctx, func(sv *replica.Service) (err error) {
				var some []replica.Record
				some, found, err = sv.Describe(found, prefix)
				records = append(records, some...)
				return err
			})
		}
		return err
	})
	return records, upTo, more, err
}

// searchedPerCall bounds the commits that one call looks at. Those that the store passes over don't count.
const searchedPerCall = 64 << 10

func (sh *shell) search(after, end bayou.CSN, prefix string) (found []replica.Logged, upTo bayou.CSN, err error) {
	release, err := sh.holdFolder()
	if err != nil {
		return nil, after, err
	}
	defer release()
	var b bayou.Block
	search, upTo := sh.folder.History.Search(prefix), after
	for searched := 0; upTo < end && searched < searchedPerCall && len(found) < recordsPerCall; searched++ {
		if upTo++; len(b.Entries) == 0 || upTo > b.Last() {
			if b, err = search.Next(upTo, end); err != nil {
				return nil, after, err
			}
			upTo = b.First
		}
		if e := b.Entries[upTo-b.First]; e.HasPrefix(prefix) {
			kept, err := sh.folder.History.Request(upTo)
			if err != nil {
				return nil, after, err
			}
			found = append(found, replica.Logged{Commit: upTo, Entry: e, Kept: kept})
		}
	}
	return found, upTo, nil
}

// recordsPerCall bounds what an event stream holds at a time.
const recordsPerCall = 1024

// prefetch brings a commit from the disk into the store's cache, so that the read which
// follows doesn't do that under the lock. An error will show again there.
func (sh *shell) prefetch(which func(replica.Reporter) bayou.CSN) {
	var c, shown bayou.CSN
	if sh.look(func(r replica.Reporter) { c, shown = which(r), r.Commit() }); c == 0 || c > shown {
		return
	}
	if release, err := sh.holdFolder(); err == nil {
		defer release()
		_, _, _ = sh.folder.History.Commit(c)
	}
}

// Changes returns the next results that are news since the cursor and not yet in the log, of writes whose ID has
// the prefix. It moves the cursor, and reports whether more may follow at once.
func (n *Node) Changes(s *session.Session, cursor *bayou.Cursor, prefix string) (changed []replica.Result, more bool, err error) {
	err = n.shell.Load().show(func(sv *replica.Service) (err error) {
		changed, more, err = sv.Changes(s, cursor, prefix)
		return err
	})
	return changed, more, err
}

// Receipted returns the next final results that have come ahead of the view; see replica.Service.Receipted.
func (n *Node) Receipted(s *session.Session, cursor *uint64, prefix string, limit int) (results []replica.Result, more bool, err error) {
	err = n.shell.Load().show(func(sv *replica.Service) error {
		results, more = sv.Receipted(s, cursor, prefix, min(limit, recordsPerCall))
		return nil
	})
	return results, more, err
}

// Cursor returns the cursor after which Changes finds nothing yet.
func (n *Node) Cursor() (cursor bayou.Cursor, err error) {
	err = n.shell.Load().call(func(sv *replica.Service) error {
		cursor = sv.Cursor()
		return nil
	})
	return cursor, err
}

// Moved returns a channel that is closed when a read might next give a different answer.
func (n *Node) Moved() <-chan struct{} {
	sh := n.shell.Load()
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.ctx.Err() != nil {
		return sh.replaced
	}
	return sh.moved.next()
}

// Status returns the replica's account of itself.
func (n *Node) Status() (status replica.Status) {
	sh := n.shell.Load()
	sh.look(func(r replica.Reporter) {
		status = r.Status()
		status.Alarm = joinAlarms(status.Alarm, sh.lossAlarm(r), sh.cfg.shunAlarm())
	})
	return status
}

// Reach returns the little of Status that is cheap enough to ask for with every request.
func (n *Node) Reach() (reach replica.Reach) {
	n.shell.Load().look(func(r replica.Reporter) { reach = r.Reach() })
	return reach
}

// Site returns the name of the replica's site.
func (n *Node) Site() string { return n.cfg.Site }

// Overview returns what the replica knows of copies and of other sites.
func (n *Node) Overview() (overview replica.Overview) {
	n.shell.Load().look(func(r replica.Reporter) { overview = r.Overview() })
	return overview
}

// Replicas lists the replicas that this one has heard of, with their releases.
func (n *Node) Replicas() (list []replica.FleetEntry) {
	n.shell.Load().look(func(r replica.Reporter) { list = r.Replicas() })
	return replica.ByName(list)
}

// LevelObstacles says why the rules level can't be raised so far, if it can't.
func (n *Node) LevelObstacles(level release.Level) (obstacles []string) {
	n.shell.Load().look(func(r replica.Reporter) { obstacles = r.LevelObstacles(level) })
	return obstacles
}

// TokenTime returns the time by which tokens expire here.
func (n *Node) TokenTime() (now time.Time) {
	n.shell.Load().look(func(r replica.Reporter) { now = r.TokenTime() })
	return now
}
