package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/replica"
	"emberline/internal/state"
	"emberline/internal/store"
	"emberline/internal/wire"
)

// A process is a replica from one start to the crash that ends it. Where package node has
// a goroutine, it has a chain of events.
type process struct {
	world           *world
	machine         *machine
	replica         *replica.Replica
	history         *store.History
	markSyncedUntil time.Duration // the mark is not synced again before then
	space           replica.Space // as the replica was last told

	loaded, paused, dead bool
	overdue              []func() // what came due during a pause

	ends    []*end
	shaking map[string]time.Duration // until when a handshake with an address keeps others off
	prelude []wire.Message
	waiting []*submission

	tailFlusher, historyFlusher flusher
	tick, work, answer          timer
	drafter                     timer
	batch                       *replica.Batch // being executed

	watch
}

func startProcess(m *machine) {
	w := m.world
	tail := must(store.OpenTail(m.disk.tail))
	p := &process{
		world: w, machine: m, shaking: map[string]time.Duration{},
		history: must(store.OpenHistory(m.disk.history, w.KeepLog)),
	}
	began := w.now + w.skipped
	cfg := replica.Config{
		CheckpointEvery: 1024,
		Self:            wire.Member{Name: m.name, Role: m.role, Site: m.site.name, Addr: m.addr},
		Proofs:          m.proofs(),
		Seals:           newNotary(m),
		Key:             m.key,
		Roster:          m.roster,
		Seeds:           m.seeds(),
		Now:             func() time.Duration { return w.now + w.skipped - began },
		Wall:            m.wall,
		Rand:            rand.New(rand.NewPCG(w.Uint64(), w.Uint64())),
		Log:             w.trace.logger(m.label),
		Mark:            m.mark.current.FolderMark,
	}
	p.replica = must(replica.New(cfg, tail, p.history))
	m.process = p

	p.tailFlusher = flusher{process: p, volume: m.disk.tail, moment: inTailFlush, flush: func() func() {
		mark := must(tail.Flush())
		return func() { p.replica.TailFlushed(mark) }
	}}
	p.historyFlusher = flusher{process: p, volume: m.disk.history, moment: inHistoryFlush, flush: func() func() {
		mark, committed, err := p.history.Flush()
		if err != nil {
			panic(err)
		}
		return func() {
			if m.role == wire.Voter {
				m.roster = p.replica.Roster()
			}
			p.noteSyncedCommits()
			p.replica.HistoryFlushed(mark, committed)
		}
	}}
	p.tick = timer{owner: p, fire: func() {
		p.do(p.replica.Tick)
		p.tick.reset(p.replica.TickEvery())
	}}
	p.work = timer{owner: p, fire: func() {
		w.tally["slices of replay"]++
		p.do(p.replica.Work)
	}}
	p.drafter = timer{owner: p, fire: p.draft}
	p.answer = timer{owner: p, fire: p.answerWaiting}
	p.syncedCommit = p.history.Synced()
	p.checkSpace()

	writes := must(tail.Load())
	p.saved, p.hadAtStart = bayou.Vector{}, m.mark.current.hadCommit
	for _, write := range writes {
		p.saved[write.Stream] = write.Seq
	}
	var blocks []bayou.Block
	var after bayou.CSN
	var digest bayou.Digest
	if data := p.machine.checkpoint; data != nil {
		p.do(func() { after, digest = p.replica.Resume(must(replica.DecodeCheckpoint(data))) })
		w.tally[fmt.Sprint("starts with a checkpoint that fits: ", after > 0)]++
	}
	for b, err := range p.history.Replay(after, digest) {
		blocks = append(blocks, must(b, err))
	}
	p.restore(blocks, w.roughly(ms, time.Second)/time.Duration(len(blocks)+1))
}

// restore takes its time over each block, so that writes and crashes come in between.
func (p *process) restore(blocks []bayou.Block, each time.Duration) {
	p.machine.passing(inRestore, each)
	p.after(each, func() {
		var err error
		if len(blocks) > 0 {
			p.do(func() { err = p.replica.Restore(blocks[0]) })
			p.restore(blocks[1:], each)
		} else {
			p.do(func() { err = p.replica.Loaded() })
			p.loaded = true
			p.checkPromised()
			p.checkOldFolder()
			p.tick.reset(p.replica.TickEvery())
		}
		if err != nil {
			p.violate("P1", "can't start from its own disk: %v", err)
		}
	})
}

func (p *process) after(d time.Duration, do func()) { p.world.push(p.world.now+d, p, do) }

// lag is how long a woken goroutine takes to get going.
func (p *process) lag() time.Duration { return p.world.between(0, p.world.Lag) }

// workSlice is about how long one call of Work takes.
const workSlice = 2 * ms

// do calls the replica, carries out the effects, and checks what has come of it.
func (p *process) do(call func()) {
	call()
	e := p.replica.Effects()
	for _, target := range e.Dial {
		p.dial(target, slices.Contains(e.Preludes, target))
	}
	if e.Inquire != nil {
		p.inquire(e.Inquire)
	}
	for _, l := range e.Wake {
		if end := p.endOf(l); end != nil {
			end.wake()
		}
	}
	for _, l := range e.HangUp {
		if end := p.endOf(l); end != nil && !p.machine.stolen() {
			end.close()
		}
	}
	if e.Barred != nil {
		p.dropBarred()
	}
	p.tailFlusher.raiseIf(e.FlushTail)
	p.historyFlusher.raiseIf(e.FlushHistory)
	if e.Checkpoint != nil {
		p.after(p.lag(), func() {
			var file bytes.Buffer
			p.machine.checkpoint = must(&file, e.Checkpoint.Encode(&file)).Bytes()
		})
	}
	if e.Mark != nil {
		p.keepMark(*e.Mark)
	}
	if e.Draft {
		p.drafter.soon(p.lag())
	}
	if e.Work {
		p.work.soon(workSlice)
	}
	if e.Moved {
		p.wakeWaiting()
	}
	p.checkStep()
}

// draft takes a batch, or else proposes the one that it took a moment ago. Anything may
// have happened in between.
func (p *process) draft() {
	batch := p.batch
	if p.batch = nil; batch == nil {
		p.do(func() { p.batch = p.replica.TakeBatch() })
		if p.batch != nil {
			p.drafter.soon(p.lag())
		}
		return
	}
	for proposal, err := range batch.Execute() {
		must(proposal, err).Pack()
		p.do(func() { p.replica.Propose(proposal) })
	}
	p.do(func() {})
}

func (p *process) endOf(l *replica.Link) *end {
	if i := slices.IndexFunc(p.ends, func(e *end) bool { return e.link == l }); i >= 0 {
		return p.ends[i]
	}
	return nil
}

func (p *process) bars(peer *machine) bool {
	return p.replica.Barred().Replica(replica.Key{Name: peer.name, Role: peer.role, Credential: state.Credential{ID: peer.key}})
}

func (p *process) dropBarred() {
	for _, e := range slices.Clone(p.ends) {
		if p.bars(e.peer.process.machine) {
			e.close()
		}
	}
}

func (p *process) checkSpace() {
	p.space = p.machine.space
	p.do(func() { p.replica.SetSpace(p.space) })
}

// resume lets what came due during a pause happen, in any order.
func (p *process) resume() {
	p.paused = false
	for _, do := range p.overdue {
		p.after(p.lag(), do)
	}
	p.overdue = nil
}

func (p *process) log() *bayou.Log {
	log, _ := p.replica.Inspect()
	return log
}

func (p *process) group() *commit.Group {
	_, group := p.replica.Inspect()
	return group
}

func (p *process) violate(promise, format string, args ...any) {
	p.world.violate(promise, p.machine.label+" "+format, args...)
}
