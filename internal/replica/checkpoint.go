package replica

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/replica/flush"
)

// A checkpoint is the state at the end of a segment. It only shortens a start: the history is
// the truth, and a checkpoint that doesn't match it is ignored.

// A checkpointer is what a database knows of its checkpoints.
type checkpointer struct {
	at         bayou.CSN // about where the last was taken
	restUntil  time.Duration
	saveAt     time.Duration
	catchingUp bool // the replica is
	busy       bool // one has been taken, and is not yet saved
	waiting    *bayou.Checkpoint
}

// checkpointEvery commits take about as long to apply as a checkpoint does to load.
const checkpointEvery = 128 << 10

// checkpointRest is the least time that so many commits take, except in a rush.
const checkpointRest = 10 * time.Second

// rushPutOff is how many times further apart a camp's checkpoints are while the log grows fast.
const rushPutOff = 8

// checkpointIfDue is called at the end of each segment. It takes them further apart as they grow,
// so that the cost per commit doesn't. A voter takes more, since the commit group is a voter short
// while it starts. In a rush they would cost it more than applying does, so then it takes no more than others.
func (db *database) checkpointIfDue() {
	c, head := &db.checkpoints, db.head()
	grown := (head - db.History.Bases().Floor().Commit) / 16
	every := max(checkpointEvery, grown)
	if !db.isVoter() || db.Now() < c.restUntil {
		every = max(4*checkpointEvery, grown)
	}
	every = cmp.Or(db.CheckpointEvery, every)
	if !db.isVoter() && db.flood.rushes() {
		every *= rushPutOff
	}
	if c.busy || head < c.at+every || db.log.Stopped() != nil || db.disk.Space() != flush.Plenty || db.inAHurry() || db.lacksBase(db.log.Tables()) {
		return
	}
	// Replicas drift apart, so that they are seldom busy with one at the same time.
	db.takeCheckpoint(head + bayou.CSN(db.Rand.Uint64N(uint64(every/4))))
}

func (db *database) takeCheckpoint(about bayou.CSN) {
	c := &db.checkpoints
	c.at, c.restUntil, c.busy, c.waiting = about, db.Now()+checkpointRest, true, new(db.log.Checkpoint())
	if !db.isVoter() { // it may be the last segment for hours, but the camp has yet to settle
		c.saveAt = db.flood.behindUntil
	}
}

// inAHurry reports whether a start or a return is under way, which has better uses for the time.
func (db *database) inAHurry() bool {
	if !db.loaded {
		return db.History.Synced() > db.head()+antientropy.CatchingUpLag
	}
	return db.checkpoints.catchingUp || !db.isVoter() && db.view.Long()
}

// saveCheckpoint waits until the checkpoint's commits are on disk. Otherwise a crash could leave
// one that is ahead of the history in the place of one that was of use.
func (db *database) saveCheckpoint() {
	c := &db.checkpoints
	if c.waiting == nil || c.waiting.Commit > db.History.Synced() || db.Now() < c.saveAt {
		return
	}
	checkpoint := c.waiting
	c.waiting = nil
	db.out.start(Job{Lane: SavingCheckpoint, Run: func(emit func(Input) bool) error {
		if err := db.Files.SaveCheckpoint(checkpoint.Encode); err != nil {
			db.Log.Warn("can't save a checkpoint, so the next start will take longer", "err", err)
		}
		emit(then(func(*Replica) { c.busy = false }))
		return nil
	}})
}

// loadCheckpoint returns the saved checkpoint, if it is one of this history.
func loadCheckpoint(cfg *env) (c bayou.Checkpoint, ok bool) {
	floor := cfg.History.Bases().Floor()
	err := cfg.Files.LoadCheckpoint(func(in *io.LimitedReader) (err error) {
		c, err = bayou.DecodeCheckpoint(in, floor.Commit, cfg.Spilling)
		return err
	})
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) && err != bayou.ErrOtherBase {
			cfg.Log.Warn("can't use the checkpoint", "err", err)
		}
		return c, false
	}
	switch {
	case cfg.lacksBase(c.Tables):
		return c, false
	case c.Commit == floor.Commit:
		return c, c.Digest == floor.Digest
	}
	b, err := cfg.History.Read(c.Commit)
	if ok = err == nil && b.Last() == c.Commit && b.Digest == c.Digest && b.Seal.EndsSegment; !ok {
		cfg.Log.Warn("ignoring a checkpoint that doesn't match the history", "commit", c.Commit)
	}
	return c, ok
}
