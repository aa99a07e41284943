package api

import (
	"context"
	"strings"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/node"
	"emberline/internal/replica"
)

const eventsPerRead = 1024 // commits fetched at a time

// A logFeed tells of every commit and every changed tentative result whose id has a prefix.
type logFeed struct {
	node   *node.Node
	view   replica.View
	prefix string
	floor  bayou.CSN // below this commit, the client may know better than the tentative view does
	// changes is zero at first if the stream can't know what its client has seen: that may have been
	// at another replica, or before a restart. It then repeats every tentative result.
	changes bayou.Cursor
}

func (*logFeed) pause() time.Duration { return 10 * time.Millisecond }

// step sends the next commits and, if there are no more, the changed tentative results.
func (f *logFeed) step(ctx context.Context, out *stream) (more bool, err error) {
	records, err := f.sendCommits(ctx, out)
	if more = len(records) == eventsPerRead; more || err != nil {
		return more, err
	}
	if f.view == replica.Committed || f.node.Status().Commit < f.floor {
		return false, nil
	}
	changed, more, err := f.node.Changes(&f.changes, f.prefix)
	if len(changed) == 0 {
		return more, err
	}

	// The view may have moved on meanwhile. Its commits go first, so that the events' id
	// covers them, and a write that is among them is not then shown as tentative.
	committed := map[string]bool{}
	for upTo := f.node.Status().Commit; out.commit < upTo; {
		if records, err = f.sendCommits(ctx, out); err != nil {
			return false, err
		} else if len(records) == 0 {
			return false, node.ErrStopped // it has started over; the client resumes
		}
		for i := range records {
			committed[records[i].ID] = true
		}
	}
	for i := range changed {
		if committed[changed[i].ID] {
			continue
		}
		if err := out.addResult(&changed[i]); err != nil {
			return false, err
		}
	}
	return more, nil
}

func (f *logFeed) sendCommits(ctx context.Context, out *stream) ([]replica.Record, error) {
	records, err := f.node.Log(ctx, &replica.Session{}, out.commit, eventsPerRead, false)
	for i := 0; i < len(records) && err == nil; i++ {
		out.commit = records[i].Commit
		f.floor = max(f.floor, out.commit)
		if strings.HasPrefix(records[i].ID, f.prefix) {
			err = out.addResult(&records[i].Result)
		}
	}
	return records, err
}
