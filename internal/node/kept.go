package node

import (
	"context"
	"time"

	"emberline/internal/replica"
)

// An unsent is an answer that must wait until the final results in it are on disk. The zero value waits for nothing.
type unsent struct {
	shown replica.Shown
	saved <-chan struct{} // closed at the next sync; nil if the answer may go
}

// keptPatience bounds that wait, in case the disk hangs. The client's own timeout doesn't: that is for a replica which is behind, and may be zero.
const keptPatience = 10 * time.Second

// holdAnswer is called in the step that has made an answer.
func (sh *shell) holdAnswer(sv *replica.Service) unsent { return sh.holdUnlessKept(sv, sv.Shown()) }

func (sh *shell) holdUnlessKept(sv *replica.Service, shown replica.Shown) unsent {
	if sv.Keeps(shown) {
		return unsent{}
	}
	return unsent{shown, sh.saved.next()}
}

// awaitKept waits, outside the lock, until an answer may go.
func (sh *shell) awaitKept(u unsent) error {
	if u.saved == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), keptPatience)
	defer cancel()
	for u.saved != nil {
		if ctx.Err() != nil {
			return &replica.BehindError{Missing: "a saved copy of its newest commits: its disk has stopped answering"}
		}
		_ = await(ctx, sh, u.saved) // the call finds out if the shell has ended
		if err := sh.call(func(sv *replica.Service) error { u = sh.holdUnlessKept(sv, u.shown); return nil }); err != nil {
			return err
		}
	}
	return nil
}

// show is call for one whose answer may have final results.
func (sh *shell) show(c replica.Call) error {
	var answer unsent
	err := sh.call(func(sv *replica.Service) error {
		err := c(sv)
		answer = sh.holdAnswer(sv)
		return err
	})
	if err != nil {
		return err
	}
	return sh.awaitKept(answer)
}
