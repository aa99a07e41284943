package replica

import (
	"cmp"
	"errors"
	"io"
	"io/fs"

	"emberline/internal/bayou"
)

// A checkpoint is the state at the end of a segment. It only shortens a start: the history is
// the truth, and a checkpoint that doesn't match it is ignored.

// A checkpointer is what a database knows of its checkpoints.
type checkpointer struct {
	at           bayou.CSN // about where the last was taken
	atSegmentEnd bool      // the head is
	busy         bool
}

// checkpointEvery commits take about as long to apply as a checkpoint does to load.
const checkpointEvery = 128 << 10

// checkpointIfDue takes them further apart as they grow, so that the cost per commit doesn't. A
// voter takes more, since the commit group is a voter short while it starts. None is taken during
// a return, which has better uses for the time.
func (db *database) checkpointIfDue(catchingUp bool) {
	c, head := &db.checkpoints, db.head()
	every := max(checkpointEvery, head/16)
	if !db.isVoter() {
		every = max(4*checkpointEvery, head/16)
	}
	every = cmp.Or(db.CheckpointEvery, every)
	if !c.atSegmentEnd || c.busy || head < c.at+every || db.log.Stopped() != nil || db.space != Plenty || catchingUp || db.view.Long() {
		return
	}
	// Replicas drift apart, so that they are seldom busy with one at the same time.
	c.at, c.busy = head+bayou.CSN(db.Rand.Uint64N(uint64(every/4))), true
	checkpoint := db.log.Checkpoint()
	db.out.start(Job{Lane: SavingCheckpoint, Run: func(emit func(Input) bool) error {
		if err := db.Files.SaveCheckpoint(checkpoint.Encode); err != nil {
			db.Log.Warn("can't save a checkpoint, so the next start will take longer", "err", err)
		}
		emit(then(func(*Replica) { c.busy = false }))
		return nil
	}})
}

// loadCheckpoint returns the saved checkpoint, if it is one of this history.
func loadCheckpoint(cfg *Config) (c bayou.Checkpoint, ok bool) {
	err := cfg.Files.LoadCheckpoint(func(in *io.LimitedReader) (err error) {
		c, err = bayou.DecodeCheckpoint(in, cfg.Shelving)
		return err
	})
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			cfg.Log.Warn("can't use the checkpoint", "err", err)
		}
		return c, false
	}
	b, err := cfg.History.Read(c.Commit)
	if ok = err == nil && b.Last() == c.Commit && b.Digest == c.Digest && b.Seal.EndsSegment; !ok {
		cfg.Log.Warn("ignoring a checkpoint that doesn't match the history", "commit", c.Commit)
	}
	return c, ok
}
