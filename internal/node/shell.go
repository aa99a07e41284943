package node

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/origin"
	"emberline/internal/peer"
	"emberline/internal/replica"
	"emberline/internal/store"
	"emberline/internal/wire"
)

// A shell drives a replica from the opening of its folder to the closing. A node has one, and
// then another if its history proves damaged.
type shell struct {
	cfg       Config
	self      wire.Member
	proofs    origin.Notary
	folder    *store.Folder
	mark      *markFile
	transport *peer.Transport

	ctx   context.Context // ends with the shell; its cause says why
	fail  context.CancelCauseFunc
	tasks sync.WaitGroup
	// replaced is closed once another shell has taken the place of this one.
	replaced chan struct{}

	flushTail, flushHistory, work signal
	catchUpCores                  chan struct{} // a semaphore
	rosterKept                    uint64        // the epoch in the roster's file; saveHistory's alone
	checkpointting                sync.Mutex
	stages                        stages

	barred     atomic.Pointer[replica.Barred]
	turnedAway atomic.Pointer[turnedAway]

	mu        sync.Mutex // guards the rest; never held across a write to disk or socket
	replica   *replica.Replica
	links     map[*replica.Link]*link
	prelude   *prelude // the last, until a link takes it
	moved     broadcast
	flushed   broadcast
	awaited   map[string][]chan struct{} // by the ID whose commit closes them
	awaitedAt bayou.CSN
}

// loadPatience is how long a start waits for the history, so that a replica with little
// of it never has to answer a write with "pending".
const loadPatience = 300 * time.Millisecond

func startShell(cfg Config) (*shell, error) {
	patience := time.After(loadPatience)
	roster, err := cfg.keptRoster()
	if err != nil {
		return nil, err
	}
	sh := newShell(cfg)
	if sh.folder, err = cfg.open(cfg.Dir, cfg.Identity, cfg.KeepLog); err != nil {
		return nil, err
	}
	listener, err := peer.Listen(cfg.Listen, cfg.Network.Congestion)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("listen for peers: %w", err), sh.folder.Close())
	}
	if err := sh.makeReplica(roster, cmp.Or(cfg.Advertise, listener.Addr().String())); err != nil {
		return nil, errors.Join(err, listener.Close(), sh.folder.Close())
	}
	sh.ctx, sh.fail = context.WithCancelCause(context.Background())
	context.AfterFunc(sh.ctx, func() { listener.Close() })
	sh.checkSpace()
	select {
	case <-sh.startTasks(listener):
	case <-patience:
	}
	if sh.ctx.Err() != nil {
		return nil, sh.stop()
	}
	return sh, nil
}

func newShell(cfg Config) *shell {
	transport := peer.NewTransport(cfg.Identity, cfg.Network)
	transport.Admit(cfg.Guests)
	return &shell{
		cfg: cfg, proofs: origin.NotaryOf(cfg.Identity), transport: transport, mark: newMarkFile(cfg),
		flushTail: newSignal(), flushHistory: newSignal(), work: newSignal(),
		catchUpCores: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)),
		stages:       newStages(),
		links:        map[*replica.Link]*link{}, awaited: map[string][]chan struct{}{}, replaced: make(chan struct{}),
	}
}

// makeReplica hands the core its disk, clocks, randomness and keys.
func (sh *shell) makeReplica(roster commit.Roster, addr string) error {
	id := sh.cfg.Identity
	role, err := wire.ParseRole(id.Role)
	if err != nil {
		return err
	}
	var seed [32]byte
	cryptorand.Read(seed[:])
	began := time.Now()
	sh.self, sh.rosterKept = wire.Member{Name: id.Name, Role: role, Site: sh.cfg.Site, Addr: addr}, roster.Epoch
	sh.replica, err = replica.New(replica.Config{
		Self: sh.self, Seeds: sh.cfg.Join, Roster: roster, Mark: sh.mark.load(), DownlinkKbit: sh.cfg.DownlinkKbit,
		Key: id.KeyID(), Seals: id.Notary(), Proofs: sh.proofs,
		Now:  func() time.Duration { return time.Since(began) },
		Wall: sh.cfg.Wall, Rand: rand.New(rand.NewChaCha8(seed)), Log: sh.cfg.Log,
	}, sh.folder.Tail, sh.folder.History)
	if err != nil {
		return err
	}
	sh.barred.Store(sh.replica.Barred())
	sh.replica.Meet(keyOf(id.Self()))
	return nil
}

// startTasks starts all goroutines but those of links. The channel is closed once the history
// has been loaded. Clients are served before that, and peers only after.
func (sh *shell) startTasks(listener net.Listener) <-chan struct{} {
	sh.tasks.Go(func() { sh.onSignal(sh.flushTail, sh.saveTail) })
	sh.tasks.Go(func() { sh.onSignal(sh.flushHistory, sh.saveHistory) })
	sh.tasks.Go(func() { sh.onSignal(sh.work, sh.replay) })
	sh.tasks.Go(func() { sh.mark.keepWritten(sh.ctx) })
	sh.tasks.Go(func() { sh.mark.keepSynced(sh.ctx) })
	sh.tasks.Go(sh.draft)
	sh.tasks.Go(sh.pack)
	sh.tasks.Go(sh.propose)
	loaded := make(chan struct{})
	sh.tasks.Go(func() {
		defer listener.Close()
		if err := sh.load(); err != nil {
			sh.fail(err)
		}
		close(loaded)
		sh.tasks.Go(sh.tick)
		sh.answer(listener)
	})
	return loaded
}

// stop ends the shell and returns the failure that ended it first, if any.
func (sh *shell) stop() error {
	sh.fail(ErrStopped)
	sh.mu.Lock() // a call that is still inside finishes first; later ones see that ctx has ended
	sh.moved.send()
	sh.mu.Unlock()
	sh.tasks.Wait()

	cause := context.Cause(sh.ctx)
	_, err := sh.folder.Tail.Flush()
	if cause == ErrStopped {
		_, _, cause = sh.folder.History.Flush()
	}
	sh.mark.close(sh.folder.History.Synced())
	return errors.Join(cause, err, sh.folder.Close())
}

// do calls the replica and carries out the effects. Damage found on the way ends the shell.
func (sh *shell) do(call func() error) error {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.ctx.Err() != nil {
		return ErrStopped
	}
	err := call()
	if errors.Is(err, store.ErrDamaged) {
		sh.fail(err)
		return ErrStopped
	}

	sh.carryOut(sh.replica.Effects())
	return err
}

// carryOut runs under the lock, and so leaves whatever is slow to other goroutines.
func (sh *shell) carryOut(e replica.Effects) {
	for _, target := range e.Dial {
		sh.tasks.Go(func() { sh.dial(target) })
	}
	if e.Inquire != nil {
		sh.tasks.Go(func() { sh.inquire(e.Inquire) })
	}
	for _, target := range e.Preludes {
		sh.tasks.Go(func() { sh.sendPrelude(target) })
	}
	for _, l := range e.Wake {
		if l := sh.links[l]; l != nil {
			l.wake.raise()
		}
	}
	for _, l := range e.HangUp {
		if l := sh.links[l]; l != nil {
			l.conn.Close()
		}
	}
	if e.Barred != nil {
		sh.bar(e.Barred)
	}
	if checkpoint := e.Checkpoint; checkpoint != nil {
		sh.tasks.Go(func() { sh.saveCheckpoint(checkpoint) })
	}
	if e.Mark != nil {
		sh.mark.set(e.Mark)
	}
	sh.flushTail.raiseIf(e.FlushTail)
	sh.flushHistory.raiseIf(e.FlushHistory)
	sh.work.raiseIf(e.Work)
	if e.Draft {
		sh.takeBatches()
	}
	if e.Moved {
		sh.moved.send()
		sh.releaseAwaited()
	}
}

// tell is do for a call that can't fail, and that doesn't matter once the shell has ended.
func (sh *shell) tell(call func()) {
	_ = sh.do(func() error { call(); return nil })
}

// tick has one timer for all that is periodic, since each waking costs more than the work.
func (sh *shell) tick() {
	next, spaceCheckedAt := time.NewTimer(0), time.Now()
	defer next.Stop()
	for {
		select {
		case <-next.C:
		case <-sh.ctx.Done():
			return
		}
		sh.tell(func() {
			next.Reset(sh.replica.TickEvery())
			sh.replica.Tick()
		})
		if time.Since(spaceCheckedAt) >= spaceCheckEvery {
			spaceCheckedAt = time.Now()
			sh.checkSpace()
		}
	}
}

// onSignal runs the job after each signal. A job that fails ends the shell: after a failed
// sync nobody knows what the disk holds, so nothing more may be acknowledged.
func (sh *shell) onSignal(s signal, job func() error) {
	for {
		select {
		case <-s:
			if err := job(); err != nil {
				sh.fail(err)
			}
		case <-sh.ctx.Done():
			return
		}
	}
}

// One costly write makes a slice of replay long. A voter rests after that for a multiple of
// the time, or its heartbeats would wait for the lock behind one such slice after another.
const (
	sliceLong = 25 * time.Millisecond
	sliceRest = 3
	sliceMax  = time.Second // any more was a pause of the whole process
)

func (sh *shell) replay() error {
	var took time.Duration
	var heartbeats bool
	sh.tell(func() {
		began := time.Now()
		sh.replica.Work()
		took, heartbeats = time.Since(began), sh.cfg.isVoter() && len(sh.replica.Roster().Voters) > 1
	})
	if took >= sliceLong && heartbeats {
		time.Sleep(sliceRest * min(took, sliceMax))
	}
	runtime.Gosched() // let those waiting for the lock have it before the next slice
	return nil
}
