package sim

import (
	"maps"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/lab/drift"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// watch is how far the checks have followed one process.
type watch struct {
	head, shown  bayou.CSN
	saved        bayou.Vector // of the tentative writes that it started with, parked or not
	ownSeq       uint64       // of the last write that it accepted
	urgentSeq    uint64       // the same for its urgent writes
	tokenlessSeq uint64       // and for those in its own name
	receipts     uint64       // how many it has taken
	epoch        uint64       // of its roster
	viewed       bayou.CSN
	reference    *state.Tables        // the ledger's state at viewed, on which to replay its tail
	whole        *state.Tables        // the same at wholeAt, but with nothing forgotten; only if it has a floor
	matchedAt    map[string]bayou.CSN // by the text of a finalRow, a commit that has left it so
	wholeAt      bayou.CSN
	wholeDue     time.Duration
	syncedCommit bayou.CSN // the last that its disk holds
	listener     listener
	unflushed    []bayou.Name // the first write of each batch that no flush has taken yet
	hadAtStart   bayou.CSN    // the last commit that its machine had synced before
}

// checkStep runs after every call into a replica.
func (p *process) checkStep() {
	if t := p.world.thief; t != nil {
		t.noteResent(p)
	}
	p.recordResent()
	log := p.log()
	head, shown := log.Head(), log.View().Point()
	if p.recordSwitches(); head.Commit != p.head {
		p.checkCommits(head)
	}
	if shown.Commit < p.shown || shown.Commit > head.Commit {
		p.violate("P5", "shows commit %d after %d, with its log at %d", shown.Commit, p.shown, head.Commit)
	}
	p.shown = shown.Commit
	p.checkRoster()

	if m := p.machine; m.forgetful && p.group() != nil && p.group().Current() && !m.succession.Record.Restored {
		m.forgetful = false
	}
	unsaved := func(s *submission) bool { return p.reporter().AwaitsDisk(s.call) }
	if !p.lanes[replica.SavingTail].busy && !p.lanes[replica.SavingHistory].busy && slices.ContainsFunc(p.waiting, unsaved) {
		p.violate("P6", "keeps a client waiting for a flush that it has not asked for")
	}
}

// checkCommits holds a replica's new commits against the ledger, or adds them to it.
func (p *process) checkCommits(head bayou.Point) {
	l := p.world.ledger
	if head.Commit < p.head {
		p.violate("P4", "has gone back from commit %d to %d", p.head, head.Commit)
		return
	}
	if p.machine.role == wire.Voter {
		l.dropped = max(l.dropped, p.history.Dropped())
	}
	for p.passFloor(); p.head < head.Commit; {
		b := must(p.history.Read(p.head + 1))
		for ; p.head < min(b.Last(), head.Commit); p.head++ {
			c := p.head + 1
			got, request := &b.Entries[c-b.First], must(p.history.Request(c))
			if c > l.head() {
				if err := l.commit(got, request); err != nil {
					p.violate("P2", "%v", err)
					return
				}
				p.checkCommitTime(l.at(c))
			}
			if want := l.at(c); *got != l.receipt(c).Entry {
				p.violate("P3", "has %s %v with result %q at commit %d, where %s %v with result %q belongs",
					got.ID, got.Name, got.Result, c, want.id, want.Name, want.result)
				return
			}
			p.checkRequest(l.at(c), request)
		}
	}
	if digest, ok := l.digests[head.Commit]; ok && digest != head.Digest {
		p.violate("P3", "has the right log up to commit %d, but another digest", head.Commit)
	}
	l.digests[head.Commit] = head.Digest
	if p.log().Tables().Sum() != l.sumAt(p.head) {
		p.violate("P3", "has the right log up to commit %d, but another state; what has stopped it is %v", p.head, p.log().Stopped())
	}
}

// checkCommitTime holds the time of a commit to the true one, unless a clock that counts has been set wrong.
func (p *process) checkCommitTime(e *entry) {
	if w := p.world; !w.medianInDoubt && (e.at.Before(e.trueTime.Add(-clockTolerance)) || e.at.After(w.trueTime().Add(clockTolerance))) {
		p.violate("time", "says that %s was committed at %v, though it was accepted at %v and it is now %v", e.ID, e.at, e.trueTime, w.trueTime())
	}
}

// lostHash is what a voter notes for a commit that it has taken from a camp.
var lostHash = bayou.BodyHash{0: 1}

// checkRequest judges what a replica keeps of a commit's body. A voter must have its hash. If voters
// without a primary have had to take the commit from a camp, that may come later; see checkHashes.
// Anybody else may have nothing, or a twin of a write of the thief's.
func (p *process) checkRequest(e *entry, got bayou.Request) {
	l, voter := p.world.ledger, p.machine.role == wire.Voter
	if voter && got.Body == "" {
		l.cameBare[e.commit] = true
	}
	switch {
	case voter && got.Hash == lostHash && (e.salvaged || p.group() != nil && p.group().Salvaging()):
		e.salvaged = true
		p.world.tally["commits that a voter took without their hashes"]++
	case (voter || got.Hash != bayou.BodyHash{}) && got.Hash != l.rules.Hash(e.Body):
		p.violate("P2", "can't tell a retry of %s from a different write", e.ID)
	case voter && slices.Contains(e.alike, got.Body):
		e.alike = []string{got.Body} // every other voter must have the same
	case got.Body != "" && !e.mayHaveBody(got.Body) && (voter || !l.stolen[e.Stream]):
		p.violate("P2", "has another body for %s", e.ID)
	}
}

// checkHashes runs once all has settled. A voter outside the roster decides nothing, and can ask nobody until it is admitted.
func (p *process) checkHashes() {
	l, outside := p.world.ledger, !p.world.roster().Has(p.machine.voter())
	for c := bayou.CSN(1); c <= p.head; c++ {
		if e := l.at(c); e.salvaged && must(p.history.Hash(c)) != l.rules.Hash(e.Body) && !(outside && p.reporter().SeeksHash(c)) {
			p.violate("P2", "still can't tell a retry of %s from a different write", e.ID)
		}
	}
}

// checkDrift runs then too. It compares what the sum leaves out, with tables that have not taken the short cut.
func (p *process) checkDrift() {
	l := p.world.ledger
	want := l.tables
	if floor := p.floor(); floor != 0 {
		want = l.seasons[floor].base.Detach()
		want.TakeTheLongWay()
		for c := floor + 1; c <= p.head; c++ {
			if err := l.at(c).applyTo(want); err != nil {
				panic(err)
			}
		}
	}
	for c := bayou.CSN(1); c <= p.head; c++ {
		if err := drift.Check(p.log().Tables(), want, l.at(c).id, l.at(c).result); err != nil {
			p.violate("P3", "has the right log and sum, but %v", err)
			return
		}
	}
}

// checkPromised runs once a replica has read its disk.
func (p *process) checkPromised() {
	for _, name := range namesIn(p.machine.disk.promised) {
		if !p.world.ledger.survives(name, func(n bayou.Name) bool { return max(p.log().Held(n.Stream), p.saved[n.Stream]) >= n.Seq }) {
			p.violate("P1", "has lost %s %v, which it acknowledged", p.world.ledger.writes[name].ID, name)
		}
	}
}

const holdsCheckedMax = 500

var allTime = schema.Window{End: schema.MinuteMax}

// storedID returns the id that a state has for a resource, whose first put may have spelt it otherwise.
func storedID(r state.Reader, resource string) string {
	id, _ := r.Spelling(resource)
	return id
}

// checkCalendar looks for a double booking of one resource.
func (p *process) checkCalendar(reader state.Reader, resource string) {
	holds := reader.Claims(storedID(reader, resource), allTime, holdsCheckedMax)
	for i := 1; i < len(holds); i++ {
		if holds[i].Start < holds[i-1].End {
			p.violate("P8", "shows %s held by both %+v and %+v", resource, holds[i-1], holds[i])
		}
	}
}

// checkResult judges a result that was given for the first write with its ID.
func (p *process) checkResult(r replica.Result) {
	p.noteTold(r)
	first := p.world.ledger.first[r.ID]
	switch {
	case r.Pending:
	case r.Commit == 0 && first != 0 && first <= p.shown:
		p.violate("P4", "calls %s tentative at commit %d, though it committed at %d", r.ID, p.shown, first)
	case r.Commit != 0 && schema.IsShutOut(r.Outcome, r.Cause) && (first == 0 || first > p.shown):
		p.checkFinal(r)
	case r.Commit != 0 && r.Commit != first:
		p.violate("P4", "says that %s committed at %d, not at %d", r.ID, r.Commit, first)
	case r.Commit != 0:
		p.checkFinal(r)
	}
}

// checkAnswer holds a result to the write that it answers, which may have lost its ID.
// The replica holds that write as own.
func (p *process) checkAnswer(sub sent, own bayou.Name, r replica.Result) {
	w, lost := p.world, r.Outcome == schema.Conflict
	switch {
	case !lost:
		p.checkResult(r)
	case !w.requests.reused[r.ID] && !w.ledger.isForeign(sub):
		p.violate("P2", "calls %s a conflict, though no other write has its ID", r.ID)
	case r.Commit != 0:
		p.checkFinal(r)
	default:
		p.checkTentativeConflict(sub, own)
	}
	if r.Commit != 0 && r.Commit <= p.head && !w.requests.repeats(sub, w.ledger.at(r.Commit).Write) {
		p.violate("P2", "answers %s with the result of a different write", r.ID)
	}
}

func (p *process) checkTentativeConflict(sub sent, own bayou.Name) {
	l := p.world.ledger
	if first := l.first[sub.ID]; first != 0 && first <= p.shown && p.world.requests.repeats(sub, l.at(first).Write) {
		p.violate("P4", "calls %s a conflict at commit %d, though it won its ID at %d", sub.ID, p.shown, first)
	} else if c := l.writes[own].commit; c != 0 && c <= p.shown {
		p.violate("P4", "calls %s tentative at commit %d, though it committed as a conflict at %d", sub.ID, p.shown, c)
	}
}

func (p *process) checkFinal(r replica.Result) {
	if r.Commit > max(p.shown, p.sessionAt) && !p.hasReceipt(r.Commit) {
		p.violate("P5", "gives a result from commit %d while it shows %d", r.Commit, p.shown)
	} else if e := p.world.ledger.at(r.Commit).of(r.ID); r.ID != e.id || r.Outcome != e.outcome || !slices.Equal(r.Slots, e.slots) {
		p.violate("P4", "gives %+v, but that commit is %s, %v with %v", r, e.ID, e.outcome, e.slots)
	} else {
		for _, s := range schema.StepsOf(e.result) {
			if got, step := resultOfPart(r, s.ID), e.of(s.ID); got.Outcome != min(step.outcome, schema.Rejected) || !slices.Equal(got.Slots, step.slots) {
				p.violate("P4", "gives %+v, but its step %s is %v with %v", r, s.ID, step.outcome, step.slots)
			}
		}
	}
}

// namesIn lists a vector in an order that repeats.
func namesIn(v bayou.Vector) (names []bayou.Name) {
	for _, s := range slices.Sorted(maps.Keys(v)) {
		names = append(names, bayou.Name{Stream: s, Seq: v[s]})
	}
	return names
}
