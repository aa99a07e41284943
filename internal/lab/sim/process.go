package sim

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/replica"
	"emberline/internal/replica/flush"
	"emberline/internal/schema"
	"emberline/internal/state/spill"
	"emberline/internal/store"
	"emberline/internal/wire"
)

// A process is a replica from one start to the crash that ends it. Where package node has
// a goroutine, it has a chain of events.
type process struct {
	hasServed bool // see thief.noteResent

	world           *world
	machine         *machine
	replica         *replica.Replica
	began           time.Duration
	notary          notary
	history         *store.History
	markSyncedUntil time.Duration // the mark is not synced again before then
	space           flush.Space   // as the replica was last told

	loaded, paused, leaving, stopping, dead bool
	overdue                                 []func() // what came due during a pause

	ends          []*end
	shaking       map[string]time.Duration // until when a handshake with an address keeps others off
	waiting       []*submission
	scratchWrites scratchWrites

	lanes        [replica.LaneCount]lane
	tick, answer timer
	tickDue      time.Duration

	watch

	// sessionAt is the commit that a writer's session names, while its answer is judged. A retry may be answered from the
	// log beyond the view up to there, since that session's reads then wait for the view.
	sessionAt bayou.CSN
}

func startProcess(m *machine) {
	w := m.world
	tail := must(store.OpenTail(m.disk.tail))
	p := &process{
		world: w, machine: m, began: w.now, notary: newNotary(m), shaking: map[string]time.Duration{},
		history: must(store.OpenHistory(m.disk.history, w.KeepLog)),
	}
	began := w.now + w.skipped
	p.replica = must(replica.New(replica.Config{
		Self:       wire.Member{Name: m.name, Role: m.role, Site: m.site.name, Addr: m.addr},
		Credential: schema.Credential{ID: m.key}, Seeds: m.seeds(), Seals: p.notary, Claims: claimant(m.key), Proofs: m.proofs(),
		Tail: tail, History: p.history, Files: p, Roster: m.roster, Succession: m.succession, Mark: m.mark.current.Mark, Counter: m.counter, CheckpointEvery: 1024, ReceiptLag: w.ReceiptLag, AlwaysApplyLater: w.ReceiptLag != 1, AlwaysScratch: w.ReceiptLag != 1, AlwaysRefer: w.ReceiptLag == 4,
		Spilling: spill.Policy{File: &spillFile{world: w}, Eager: true}, Paging: bayou.Paging{Eager: true}, DraftLanes: bayou.Lanes{Count: 1, Check: true}, StepCost: m.stepCost(), UnaskedRate: m.unaskedRate(),
		Now:  func() time.Duration { return w.now + w.skipped - began },
		Wall: m.wall, Rand: rand.New(rand.NewPCG(w.Uint64(), w.Uint64())), Log: w.trace.logger(m.label), ShakesHands: p.shakesHands,
	}))
	m.process = p
	m.disk.history.sync() // it may have adopted a base
	p.tick = timer{owner: p, fire: func() { p.step(replica.Tick{Late: max(w.now-p.tickDue, 0)}) }}
	p.answer = timer{owner: p, fire: p.answerWaiting}
	p.saved, p.syncedCommit, p.hadAtStart = bayou.Vector{}, p.history.Synced(), m.mark.current.hadCommit
	for _, write := range must(tail.Load()) {
		p.saved[write.Stream] = write.Seq
	}
	p.checkSpace()
}

// SaveRoster implements replica.Files, as do the next three.
func (p *process) SaveRoster(r commit.Roster) error {
	p.machine.roster = r
	return nil
}

func (p *process) SaveSuccession(s replica.Succession) error {
	p.machine.succession = s
	return nil
}

func (p *process) SaveCheckpoint(encode func(io.Writer) error) error {
	var file bytes.Buffer
	m := p.machine
	m.olderCheckpoint, m.checkpoint = m.checkpoint, must(&file, encode(&file)).Bytes()
	return nil
}

func (p *process) LoadCheckpoint(decode func(*io.LimitedReader) error) error {
	if p.machine.checkpoint == nil {
		return fs.ErrNotExist
	}
	p.world.tally["starts with a checkpoint"]++
	return decode(&io.LimitedReader{R: bytes.NewReader(p.machine.checkpoint), N: int64(len(p.machine.checkpoint))})
}

func (p *process) after(d time.Duration, do func()) { p.world.push(p.world.now+d, p, do) }

// lag is how long a woken goroutine takes to get going.
func (p *process) lag() time.Duration { return p.world.between(0, p.world.Lag) }

// step passes the replica an input, carries out the output, and checks what has come of it.
func (p *process) step(in replica.Input) replica.Output {
	out := p.replica.Step(in)
	for _, target := range out.Dial {
		p.dial(target)
	}
	for _, l := range out.Wake {
		if end := p.endOf(l); end != nil {
			end.wake()
		}
	}
	for _, l := range out.HangUp {
		if end := p.endOf(l); end != nil && !p.machine.stolen() {
			end.close()
		}
	}
	for _, job := range out.Jobs {
		p.start(job)
	}
	if out.NextTick > 0 {
		p.tick.reset(out.NextTick)
		p.tickDue = p.tick.due
	}
	if out.Counter != nil {
		p.machine.counter = *out.Counter
	}
	if out.Mark != nil {
		if out.SyncMark {
			p.markSyncedUntil = 0
		}
		p.keepMark(*out.Mark)
	}
	if out.Saved || out.Moved {
		p.wakeWaiting()
	}
	for _, e := range p.ends {
		if out.Moved && e.held != nil {
			e.reader.soon(p.lag())
		}
	}
	if p.checkStep(); out.StartAgain {
		p.startAgain()
	}
	if out.Moved {
		p.mayGlance()
	}
	if out.Loaded {
		p.loaded = true
		p.checkPromised()
		p.checkOldFolder()
		p.checkReceiptsKept()
	}
	return out
}

// call steps a client's call.
func (p *process) call(c replica.Call) error { return p.step(c).Err }

func (p *process) reporter() replica.Reporter { return replica.Reporter{Replica: p.replica} }

func (p *process) endOf(l *replica.Link) *end {
	if i := slices.IndexFunc(p.ends, func(e *end) bool { return e.link == l }); i >= 0 {
		return p.ends[i]
	}
	return nil
}

func (p *process) checkSpace() {
	p.space = p.machine.space
	p.step(replica.SpaceLeft(p.space))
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
