package replica

import (
	"fmt"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/store"
)

// Restore applies the next block of the saved history.
//
// The whole ranges, which come first, are applied in bulk. A state shows nothing in
// the middle of that, so they go to a log of their own, which nobody sees until it is done.
func (r *Replica) Restore(b bayou.Block) error {
	if len(b.Entries) < bayou.RangeSize || r.snapshotAt > 0 {
		if err := r.endBulk(); err != nil {
			return err
		}
		return asDamage(r.commit(b))
	}
	if r.bulk == nil {
		r.bulk = bayou.NewLog(new(rules), booking.NewState(), 0, nil, r.cfg.Now)
		r.bulk.HeadState().BeginBulk()
	}
	_, _, err := r.bulk.Commit(b)
	return asDamage(err)
}

// Loaded ends the restoring. From here on the replica looks for peers.
func (r *Replica) Loaded() error {
	if err := r.endBulk(); err != nil {
		return err
	}
	r.tail.Forget(r.log.HeadVector()) // the last run may have ended between its two flushes
	if r.mark.seekWrite(r.log.Held, false); r.mark.old() {
		r.cfg.Log.Warn("holding reads back until this replica has caught up", "lacks", r.mark.explain())
	}
	if r.isVoter() {
		saved, err := r.history.LoadGroup()
		if err != nil {
			return err
		}
		cfg := commit.Config{Self: r.self(), Roster: r.roster, Rand: r.cfg.Rand, Log: r.cfg.Log}
		if r.group, err = commit.New(cfg, saved, groupHost{r}, r.cfg.Now()); err != nil {
			return err
		}
	}
	r.loaded, r.plannedAt = true, r.cfg.Now()-planEvery // so that the first Tick plans
	r.log.Unpark()
	r.Tick()
	return nil
}

func (r *Replica) endBulk() error {
	bulk := r.bulk
	if bulk == nil {
		return nil
	}
	r.bulk = nil
	if bulk.HeadState().EndBulk() {
		r.log.ResumeAt(bulk.Checkpoint())
		return nil
	}
	r.cfg.Log.Warn("the history holds results that clash; applying it again, one write at a time")
	for r.head() < bulk.Head().Commit {
		b, err := r.history.Read(r.head()+1, false)
		if err == nil {
			err = asDamage(r.commit(b))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func asDamage(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return nil
}
