package node

import (
	"context"
	"errors"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// errFilledUp is no refusal: the write is in the log, and is saved once there is room.
var errFilledUp = errors.New("its disk has filled up under this write, which may yet be stored")

// errTokenRevoked refuses a write whose token was revoked while it was being sent, or waited for its turn.
var errTokenRevoked = errors.New("the token has been revoked")

// Submit carries a call out, and returns its results once its writes are on disk.
func (n *Node) Submit(ctx context.Context, c *replica.WriteCall) ([]replica.Result, error) {
	return n.SubmitAndGlance(ctx, c, nil)
}

// A Glance looks at the view that has a result, for what is never called final. It may be cut short, or not be called at all.
type Glance func(state.Reader, *replica.Result)

// SubmitAndGlance is Submit that glances at the first result. It does so in the step that makes the answer,
// so the answer waits for no further turn, no place in the queue and no sync.
func (n *Node) SubmitAndGlance(ctx context.Context, c *replica.WriteCall, glance Glance) ([]replica.Result, error) {
	came := time.Now()
	return c.End(n.acrossShells(ctx, func(sh *shell) error {
		if len(c.Writes) > 1 {
			defer sh.recallRetried(c.Writes)()
		}
		for {
			if answered, err := sh.advance(ctx, c, came, glance); answered || err != nil {
				return err
			}
			if ctx.Err() != nil {
				_ = sh.call(func(sv *replica.Service) error { return sv.Hurry(c) }) // failing that, the results are pending
				return ctx.Err()
			}
		}
	}))
}

// AwaitPass waits until a voter has room for a batch of about so many writes. Until then the batch can stay in its connection, where
// it takes no memory. The pass is for its WriteCall, and is nil at any other replica. The caller ends it unless the batch is accepted.
func (n *Node) AwaitPass(ctx context.Context, author string, writes int) (pass *replica.Pass, end func(), err error) {
	sh, called := n.shell.Load(), make(chan struct{})
	if sh.self.Role != wire.Voter {
		return nil, func() {}, nil
	}
	_ = sh.call(func(sv *replica.Service) error { pass = sv.Queue(author, writes, func() { close(called) }); return nil })
	if err = await(ctx, sh, called); err == ErrStopped {
		err = nil // it will queue at the next shell
	}
	return pass, func() { _ = sh.call(func(sv *replica.Service) error { sv.Cancel(pass); return nil }) }, err
}

// advance takes one step of a call, and then waits for what the replica names, or for the end of ctx or of the shell.
func (sh *shell) advance(ctx context.Context, c *replica.WriteCall, came time.Time, glance Glance) (answered bool, err error) {
	var wait replica.Wait
	var event <-chan struct{}
	var committed chan struct{}
	var answer unsent
	err = sh.call(func(sv *replica.Service) (err error) {
		if !c.Accepted() && sh.barred.Load().Token(c.Writes[0].Request.By) {
			return errTokenRevoked
		}
		switch wait, err = sv.Advance(c, time.Since(came)); wait.For {
		case replica.Saved: // the channel is taken during the step, whose own output may close it
			if event = sh.saved.next(); sh.folder.LacksRoom() {
				return errFilledUp
			}
		case replica.Moved:
			event = sh.moved.next()
		case replica.Commit:
			committed = sh.expectCommit(wait.ID, wait.Lost)
		case replica.Answered:
			if c.HasFinal() {
				answer = sh.holdAnswer(sv)
			}
			if glance != nil && err == nil && len(c.Results()) > 0 {
				glance.at(sv, &c.Results()[0])
			}
		}
		return err
	})
	_ = sh.awaitKept(answer) // the writes are saved and their results are true, so the client gets them in any case
	if err != nil || wait.For == replica.Answered || wait.For == replica.Turn {
		return wait.For == replica.Answered, err
	}
	if wait.Until != 0 {
		var cancel func()
		ctx, cancel = context.WithDeadline(ctx, came.Add(wait.Until))
		defer cancel()
	}
	if wait.For == replica.Commit {
		_ = sh.awaitCommit(ctx, wait.ID, committed) // the next step finds out why it has ended
		return false, nil
	}
	if wait.For == replica.Moved {
		_ = sh.awaitInCrowd(ctx, event, 0)
	} else {
		_ = await(ctx, sh, event)
	}
	return false, nil
}

func (g Glance) at(sv *replica.Service, r *replica.Result) {
	view := replica.Tentative
	if r.Commit != 0 {
		view = replica.Committed
	}
	if reader, err := sv.Read(new(session.Session), view); err == nil {
		sv.Within(state.TurnWork, reader, func(view state.Reader) { g(view, r) })
	}
}

// recallRetried reads the results of a batch's retries ahead. They may lie all over the history,
// and fetching them under the lock could take longer than a primary may be silent.
func (sh *shell) recallRetried(writes []replica.Write) (forget func()) {
	var commits []bayou.CSN
	if sh.look(func(r replica.Reporter) { commits = r.Retried(writes) }); len(commits) == 0 {
		return func() {}
	}
	release, err := sh.holdFolder()
	if err != nil {
		return func() {}
	}
	defer release()
	return sh.folder.History.Recall(commits)
}
