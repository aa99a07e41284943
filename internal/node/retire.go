package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/replica"
)

const (
	retireCheckEvery = 200 * time.Millisecond
	// retirementHeardAfter is how long it takes a server to report a laptop, and a voter to save that and tell the servers.
	retirementHeardAfter = 6 * time.Second
)

var errRetiringOnLowDisk = errors.New("this replica is low on disk, so it takes no commits and can't see what has become of its writes; " +
	"keep the folder, and try again with more free space or a smaller --reserve")

// Retire runs a stopped replica, for no client, until every write in its folder has
// a committed result, which means that a majority of voters has that on disk. If ctx ends first, it
// returns how many are left. Writes that peers send meanwhile are theirs to look after.
//
// It refuses a folder that its mark shows to be old or empty, since the real one may hold more.
// It also fails unless the voters have the commits in the folder.
//
// A voter then has itself removed from the commit group, and fails if that is refused. Any other replica leaves the keepers of holds.
func Retire(ctx context.Context, cfg Config) (left int, err error) {
	if err := cfg.complete(); err != nil {
		return 0, err
	}
	mark := newMarkFile(cfg).load()
	names, last, err := savedNames(cfg)
	switch {
	case err != nil:
		return 0, err
	case last < mark.Commit:
		return 0, notTheFolder(cfg, fmt.Sprint("commits that it once had, up to number ", mark.Commit))
	case len(names) == 0 && last == 0 && len(mark.Writes()) == 0 && !cfg.isVoter():
		return 0, nil
	}
	cfg.retiring = true
	n, err := Start(cfg)
	if err != nil {
		return 0, err
	}
	defer func() {
		if (left > 0 || err != nil) && ctx.Err() != nil && n.Status().DiskLow {
			err = errors.Join(err, errRetiringOnLowDisk)
		}
		err = errors.Join(err, n.Close())
	}()
	err = n.acrossShells(ctx, func(sh *shell) (err error) { left, err = sh.retire(ctx, names, last); return err })
	return left, err
}

// retire can begin again in the next shell, as when the replica forgets a season meanwhile.
func (sh *shell) retire(ctx context.Context, names []bayou.Name, last bayou.CSN) (left int, err error) {
	if err := sh.expectMarkedWrite(ctx); err != nil {
		return 0, err
	}
	for left = len(names); left > 0; {
		if err := await(ctx, sh, time.After(retireCheckEvery)); err == ErrStopped {
			return left, err
		} else if err != nil {
			return left, nil
		}
		sh.look(func(r replica.Reporter) { left = max(r.Unsettled(names), r.Resending()) })
	}
	if err := sh.expectPrimaryAt(ctx, last); err != nil {
		return 0, err
	}
	leave := sh.leaveHolds
	if sh.cfg.isVoter() {
		leave = sh.leaveGroup
	}
	if err := leave(ctx); err != nil {
		return 0, err
	}
	// Later holds and cold voters then don't wait for it. It stays on while that goes round, and answers any call that crosses it.
	if err := sh.call(func(sv *replica.Service) error { sv.Retire(); return nil }); err != nil {
		return 0, err
	}
	if await(ctx, sh, time.After(retirementHeardAfter)) == ErrStopped {
		return 0, ErrStopped
	}
	return 0, leave(ctx)
}

// leaveHolds fails unless the log is seen to take this replica off the keepers of every hold.
func (sh *shell) leaveHolds(ctx context.Context) error {
	var hold string
	err := sh.poll(ctx, func(r replica.Reporter) (bool, error) {
		hold = r.HoldToLeave()
		return hold == "", nil
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("the hold %s may still wait for this replica; keep the folder, and try again with a link to the primary", hold)
	}
	return err
}

// expectPrimaryAt fails unless the primary is seen to have this replica's commits.
func (sh *shell) expectPrimaryAt(ctx context.Context, last bayou.CSN) error {
	var disputed string
	err := sh.poll(ctx, func(r replica.Reporter) (bool, error) {
		disputed = r.Disputed()
		return last == 0 || r.PrimaryHas(last), nil
	})
	switch {
	case !errors.Is(err, context.DeadlineExceeded):
		return err
	case disputed != "":
		return errors.New(disputed)
	}
	return fmt.Errorf("the voters were not seen to have the %d commits here, which a restore may have lost; keep the folder, and try again with a link to the primary", last)
}

func notTheFolder(cfg Config, lacks string) error {
	return fmt.Errorf("%s is empty or an older copy, and this replica lacks %s. Is its disk mounted? If the real folder is gone, "+
		"start the replica and let it catch up, or delete %s", cfg.Dir, lacks, filepath.Join(cfg.KeyDir, MarkFile))
}

// expectMarkedWrite fails unless the folder has the marked write, which may be among its commits.
func (sh *shell) expectMarkedWrite(ctx context.Context) error {
	select {
	case <-sh.loaded:
	case <-sh.ctx.Done():
		return ErrStopped
	case <-ctx.Done():
		return errors.New("the time ran out while the data folder was being read")
	}
	var lacked bool
	if sh.look(func(r replica.Reporter) { lacked = r.LacksMarkedWrite() }); lacked {
		return notTheFolder(sh.cfg, "tentative writes that it once had")
	}
	return nil
}

func (sh *shell) leaveGroup(ctx context.Context) error {
	self, removed := VoterOf(sh.cfg.Identity), false
	err := sh.poll(ctx, func(r replica.Reporter) (bool, error) {
		_, group := r.Inspect()
		if why := r.Disputed(); why != "" {
			return false, errors.New(why)
		}
		removed = r.Roster().HasRemoved(self.Key)
		return removed || group != nil && group.Current(), nil
	})
	if err == nil && !removed {
		err = sh.changeGroup(ctx, commit.Remove, self.Key.String(), nil)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return errors.New("the commit group was not seen to remove this voter; that takes a primary")
	}
	return err
}

// savedNames asks the disk, which has the parked writes too, and none that a peer has just sent.
// It also returns the last commit there. It fails while a loss of writes has yet to be dealt with.
func savedNames(cfg Config) (names []bayou.Name, last bayou.CSN, err error) {
	if _, err := os.Stat(cfg.lostPath()); err == nil {
		return nil, 0, errors.New("this replica lacks " + explainLost(cfg.lostPath()) + ". It removes that file by itself if they turn up while it runs")
	}
	folder, err := openFolder(cfg.Dir, cfg.Identity, keepAll)
	if err != nil {
		return nil, 0, err
	}
	if loss := folder.Tail.Loss(); loss != nil {
		aside := filepath.Join(cfg.Dir, loss.Aside)
		if _, err := os.Stat(aside); !errors.Is(err, fs.ErrNotExist) {
			return nil, 0, errors.Join(fmt.Errorf("its tentative writes were damaged, and some may be missing. "+
				"Start the replica, do as its status says, and delete %s first", aside), folder.Close())
		}
	}
	writes, err := folder.Tail.Load()
	for _, w := range writes {
		names = append(names, w.Name)
	}
	return names, folder.History.Synced(), errors.Join(err, folder.Close())
}
