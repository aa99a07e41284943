package node

import (
	"context"
	"errors"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica"
	"emberline/internal/trust"
)

const retireCheckEvery = 200 * time.Millisecond

// Retire runs a stopped replica, for no client, until every write in its folder is
// committed, which means that a majority of voters has it on disk. If ctx ends first, it
// returns how many are left. Writes that peers send meanwhile are theirs to look after.
func Retire(ctx context.Context, cfg Config) (left int, err error) {
	if cfg.Identity.Role == trust.Voter {
		return 0, errors.New("a voter can't retire, because the set of voters is fixed; enrol another machine under its name instead")
	}
	names, err := savedNames(cfg)
	if err != nil || len(names) == 0 {
		return 0, err
	}
	n, err := Start(cfg)
	if err != nil {
		return 0, err
	}
	checks := time.NewTicker(retireCheckEvery)
	defer checks.Stop()
	for left = len(names); left > 0; {
		select {
		case <-checks.C:
		case <-ctx.Done():
			return left, n.Close()
		case <-n.Done():
			return left, n.Close()
		}
		r := n.run.Load()
		r.tell(func() { left = uncommitted(r.replica, names) })
	}
	return 0, n.Close()
}

// savedNames asks the disk, since a running replica doesn't count parked writes as tentative.
func savedNames(cfg Config) (names []bayou.Name, err error) {
	folder, err := openFolder(cfg.Dir, cfg.Identity, DefaultKeepLog)
	if err != nil {
		return nil, err
	}
	writes, err := folder.Tail.Load()
	for _, w := range writes {
		names = append(names, w.Name)
	}
	return names, errors.Join(err, folder.Close())
}

func uncommitted(r *replica.Replica, names []bayou.Name) (count int) {
	log, _ := r.Inspect()
	committed := log.HeadVector()
	for _, name := range names {
		if name.Seq > committed[name.Stream] {
			count++
		}
	}
	return count
}
