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

// A run is a replica from the opening of its folder to the closing. A node has one, and
// then another if its history proves damaged.
type run struct {
	cfg       Config
	self      wire.Member
	proofs    origin.Notary
	folder    *store.Folder
	transport *peer.Transport

	ctx   context.Context // ends with the run; its cause says why
	fail  context.CancelCauseFunc
	tasks sync.WaitGroup
	// replaced is closed once another run has taken the place of this one.
	replaced chan struct{}

	flushTail, flushHistory, work signal
	catchUpCores                  chan struct{} // a semaphore
	rosterKept                    uint64        // the epoch in the roster's file; saveHistory's alone
	snapshotting                  sync.Mutex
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

func startRun(cfg Config) (*run, error) {
	patience := time.After(loadPatience)
	roster, err := cfg.keptRoster()
	if err != nil {
		return nil, err
	}
	r := newRun(cfg)
	if r.folder, err = cfg.open(cfg.Dir, cfg.Identity, cfg.KeepLog); err != nil {
		return nil, err
	}
	listener, err := peer.Listen(cfg.Listen, cfg.Network.Congestion)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("listen for peers: %w", err), r.folder.Close())
	}
	if err := r.makeReplica(roster, cmp.Or(cfg.Advertise, listener.Addr().String())); err != nil {
		return nil, errors.Join(err, listener.Close(), r.folder.Close())
	}
	r.ctx, r.fail = context.WithCancelCause(context.Background())
	context.AfterFunc(r.ctx, func() { listener.Close() })
	r.checkSpace()
	select {
	case <-r.startTasks(listener):
	case <-patience:
	}
	if r.ctx.Err() != nil {
		return nil, r.stop()
	}
	return r, nil
}

func newRun(cfg Config) *run {
	transport := peer.NewTransport(cfg.Identity, cfg.Network)
	transport.Admit(cfg.Guests)
	return &run{
		cfg: cfg, proofs: origin.NotaryOf(cfg.Identity), transport: transport,
		flushTail: newSignal(), flushHistory: newSignal(), work: newSignal(),
		catchUpCores: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)),
		stages:       newStages(),
		links:        map[*replica.Link]*link{}, awaited: map[string][]chan struct{}{}, replaced: make(chan struct{}),
	}
}

// makeReplica hands the core its disk, clocks, randomness and keys.
func (r *run) makeReplica(roster commit.Roster, addr string) error {
	id := r.cfg.Identity
	role, err := wire.ParseRole(id.Role)
	if err != nil {
		return err
	}
	var seed [32]byte
	cryptorand.Read(seed[:])
	began := time.Now()
	r.self, r.rosterKept = wire.Member{Name: id.Name, Role: role, Site: r.cfg.Site, Addr: addr}, roster.Epoch
	r.replica, err = replica.New(replica.Config{
		Self: r.self, Seeds: r.cfg.Join, Roster: roster, DownlinkKbit: r.cfg.DownlinkKbit,
		Key: id.KeyID(), Seals: id.Notary(), Proofs: r.proofs,
		Now:  func() time.Duration { return time.Since(began) },
		Wall: r.cfg.Wall, Rand: rand.New(rand.NewChaCha8(seed)), Log: r.cfg.Log,
	}, r.folder.Tail, r.folder.History)
	if err != nil {
		return err
	}
	r.barred.Store(r.replica.Barred())
	r.replica.Meet(keyOf(id.Self()))
	return nil
}

// startTasks starts all goroutines but those of links. The channel is closed once the history
// has been loaded. Clients are served before that, and peers only after.
func (r *run) startTasks(listener net.Listener) <-chan struct{} {
	r.tasks.Go(func() { r.onSignal(r.flushTail, r.saveTail) })
	r.tasks.Go(func() { r.onSignal(r.flushHistory, r.saveHistory) })
	r.tasks.Go(func() { r.onSignal(r.work, r.replay) })
	r.tasks.Go(r.draft)
	r.tasks.Go(r.pack)
	r.tasks.Go(r.propose)
	loaded := make(chan struct{})
	r.tasks.Go(func() {
		defer listener.Close()
		if err := r.load(); err != nil {
			r.fail(err)
		}
		close(loaded)
		r.tasks.Go(r.tick)
		r.answer(listener)
	})
	return loaded
}

// stop ends the run and returns the failure that ended it first, if any.
func (r *run) stop() error {
	r.fail(ErrStopped)
	r.mu.Lock() // a call that is still inside finishes first; later ones see that ctx has ended
	r.moved.send()
	r.mu.Unlock()
	r.tasks.Wait()

	cause := context.Cause(r.ctx)
	_, err := r.folder.Tail.Flush()
	if cause == ErrStopped {
		_, _, cause = r.folder.History.Flush()
	}
	return errors.Join(cause, err, r.folder.Close())
}

// do calls the replica and carries out the effects. Damage found on the way ends the run.
func (r *run) do(call func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return ErrStopped
	}
	err := call()
	if errors.Is(err, store.ErrDamaged) {
		r.fail(err)
		return ErrStopped
	}

	r.carryOut(r.replica.Effects())
	return err
}

// carryOut runs under the lock, and so leaves whatever is slow to other goroutines.
func (r *run) carryOut(e replica.Effects) {
	for _, target := range e.Dial {
		r.tasks.Go(func() { r.dial(target) })
	}
	if e.Inquire != nil {
		r.tasks.Go(func() { r.inquire(e.Inquire) })
	}
	for _, target := range e.Preludes {
		r.tasks.Go(func() { r.sendPrelude(target) })
	}
	for _, l := range e.Wake {
		if l := r.links[l]; l != nil {
			l.wake.raise()
		}
	}
	for _, l := range e.HangUp {
		if l := r.links[l]; l != nil {
			l.conn.Close()
		}
	}
	if e.Barred != nil {
		r.bar(e.Barred)
	}
	if snapshot := e.Snapshot; snapshot != nil {
		r.tasks.Go(func() { r.saveSnapshot(snapshot) })
	}
	r.flushTail.raiseIf(e.FlushTail)
	r.flushHistory.raiseIf(e.FlushHistory)
	r.work.raiseIf(e.Work)
	if e.Draft {
		r.takeBatches()
	}
	if e.Moved {
		r.moved.send()
		r.releaseAwaited()
	}
}

// tell is do for a call that can't fail, and that doesn't matter once the run has ended.
func (r *run) tell(call func()) {
	_ = r.do(func() error { call(); return nil })
}

// tick has one timer for all that is periodic, since each waking costs more than the work.
func (r *run) tick() {
	next, spaceCheckedAt := time.NewTimer(0), time.Now()
	defer next.Stop()
	for {
		select {
		case <-next.C:
		case <-r.ctx.Done():
			return
		}
		r.tell(func() {
			next.Reset(r.replica.TickEvery())
			r.replica.Tick()
		})
		if time.Since(spaceCheckedAt) >= spaceCheckEvery {
			spaceCheckedAt = time.Now()
			r.checkSpace()
		}
	}
}

// onSignal runs the job after each signal. A job that fails ends the run: after a failed
// sync nobody knows what the disk holds, so nothing more may be acknowledged.
func (r *run) onSignal(s signal, job func() error) {
	for {
		select {
		case <-s:
			if err := job(); err != nil {
				r.fail(err)
			}
		case <-r.ctx.Done():
			return
		}
	}
}

// One costly write makes a slice of replay long. A voter rests after that for a multiple of
// the time, or its heartbeats would wait for the lock behind one such slice after another.
const (
	sliceLong = 25 * time.Millisecond
	sliceRest = 3
)

func (r *run) replay() error {
	var took time.Duration
	var heartbeats bool
	r.tell(func() {
		began := time.Now()
		r.replica.Work()
		took, heartbeats = time.Since(began), r.cfg.isVoter() && len(r.replica.Roster().Voters) > 1
	})
	if took >= sliceLong && heartbeats {
		time.Sleep(sliceRest * took)
	}
	runtime.Gosched() // let those waiting for the lock have it before the next slice
	return nil
}
