package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica"
)

// resultPatience is how long a write waits for a replay to end, before it is answered as pending.
// That is for its two waits together, before it is accepted and after it is saved.
const resultPatience = 500 * time.Millisecond

// urgentPatience is how much longer an urgent write waits for a replay. Without the view an amend or
// a cancel must queue behind the whole backlog. A client that awaits the commit gives a quarter of its own patience.
const urgentPatience = time.Second

// Submit accepts writes in order, all or none, and returns their results once they are on
// disk. Like a read, it updates the session. With some patience it waits for final results,
// and only if that runs out are the writes executed tentatively.
func (n *Node) Submit(ctx context.Context, s *replica.Session, subs []replica.Submission, patience time.Duration) ([]replica.Result, error) {
	var stored []replica.Result
	var storedBy *replica.Ticket
	var ticket *replica.Ticket // it outlives a shell, or the next would store the writes again
	deadline, before := time.Now().Add(patience), slices.Clone(s.Writes)
	err := n.acrossShells(ctx, func(sh *shell) (err error) {
		if len(subs) > 1 {
			defer sh.recallRetried(subs)()
		}
		began := time.Now()
		if ticket != nil {
			err = sh.call(func(sv *replica.Service) error {
				if !sv.Resume(ticket, stored != nil) {
					ticket = nil
					s.Doubt(before)
				}
				return nil
			})
		}
		if ticket == nil {
			ticket, err = sh.accept(ctx, s, subs, time.Until(deadline))
		}
		if err != nil {
			return err
		}
		results, err := sh.acknowledge(ctx, s, ticket, deadline, resultPatience-time.Since(began))
		if results != nil {
			stored, storedBy = results, ticket
		}
		return err
	})
	if stored != nil {
		storedBy.Told(s, stored)
		return stored, nil // whatever has gone wrong since, the client must be told of that
	}
	s.Doubt(before)
	return nil, err
}

// acknowledge returns some results, if only pending ones and beside an error, once a ticket's writes are on disk.
// It waits until the deadline for final ones, and then has some patience with a replay.
func (sh *shell) acknowledge(ctx context.Context, s *replica.Session, ticket *replica.Ticket, deadline time.Time, patience time.Duration) ([]replica.Result, error) {
	err := sh.callUntil(ctx, &sh.saved, func(sv *replica.Service) (done bool, err error) {
		return sv.Durable(ticket), nil
	})
	if err != nil {
		return nil, err
	}
	results := ticket.Pending()
	defer func() { results[0].Queued = ticket.Queued() }()
	if time.Now().Before(deadline) {
		if sh.awaitFinal(ctx, deadline, s, ticket, results) == nil {
			return results, nil
		}
		_ = sh.call(func(sv *replica.Service) error { sv.LookAgain(ticket); return nil }) // the next call fails too
	}

	replay, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err = sh.callUntil(replay, &sh.moved, func(sv *replica.Service) (done bool, err error) {
		latest, soon, err := sv.Results(s, ticket)
		for i := range latest {
			if !latest[i].Pending || latest[i].Archived {
				results[i] = latest[i]
			}
		}
		return !soon, err
	})
	if slices.ContainsFunc(results, func(r replica.Result) bool { return r.Pending }) {
		_ = sh.call(func(sv *replica.Service) error { sv.OweResults(ticket); return nil }) // or its streams end too
	}
	return results, err
}

// accept gives a replay some time to end first. If the client is waiting for commits anyway, a part of
// its patience also goes to what its session lacks: a write that is accepted as pending becomes a
// change that the crew must acknowledge, although it would only ever see the final result.
func (sh *shell) accept(ctx context.Context, s *replica.Session, subs []replica.Submission, patience time.Duration) (ticket *replica.Ticket, err error) {
	submit := func(sv *replica.Service) (err error) {
		ticket, err = sv.Submit(s, subs)
		return err
	}
	limit := resultPatience
	if patience > 0 {
		limit = min(limit, patience/4)
	}
	owed := s
	if subs[0].StaleOK {
		owed = new(replica.Session)
	}
	submitUnless := func(limit time.Duration, wait func(*replica.Service) bool) (late bool) {
		replay, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		err = sh.callUntil(replay, &sh.moved, func(sv *replica.Service) (done bool, err error) {
			if wait(sv) {
				return false, nil
			}
			return true, submit(sv)
		})
		return errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil
	}
	replaying := func(sv *replica.Service) bool { return sv.Replaying(owed) }
	late := submitUnless(limit, func(sv *replica.Service) bool { return replaying(sv) || patience > 0 && sv.Lacks(s) })
	if late && subs[0].Urgent {
		late = submitUnless(cmp.Or(max(patience/4, 0), urgentPatience), replaying)
	}
	if late {
		err = sh.call(submit)
	}
	return ticket, err
}

// recallRetried reads the results of a batch's retries ahead. They may lie all over the history,
// and fetching them under the lock could take longer than a primary may be silent.
func (sh *shell) recallRetried(subs []replica.Submission) (forget func()) {
	var commits []bayou.CSN
	if sh.look(func(r replica.Reporter) { commits = r.Retried(subs) }); len(commits) == 0 {
		return func() {}
	}
	release, err := sh.holdFolder()
	if err != nil {
		return func() {}
	}
	defer release()
	return sh.folder.History.Recall(commits)
}
