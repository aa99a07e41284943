package replica

import (
	"fmt"

	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/store"
)

// Restore applies the next block of the saved history.
func (r *Replica) Restore(b bayou.Block) error { return asDamage(r.commit(b)) }

// Loaded ends the restoring. From here on the replica looks for peers.
func (r *Replica) Loaded() error {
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

func asDamage(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return nil
}
