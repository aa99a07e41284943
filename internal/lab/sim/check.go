package sim

import (
	"maps"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica"
	"emberline/internal/wire"
)

// watch is how far the checks have followed one process.
type watch struct {
	head, shown  bayou.CSN
	applied      bayou.CSN    // up to which its state has been checked
	saved        bayou.Vector // of the tentative writes that it started with, parked or not
	syncedCommit bayou.CSN    // the last that its disk holds
	hadAtStart   bayou.CSN    // the last commit that its machine had synced before
	ownSeq       uint64       // of the last write that it accepted
	prints       []uint32     // that it should know, by CSN less one
	epoch        uint64       // of its roster
	viewed       bayou.CSN
	reference    *booking.State // the ledger's state at viewed, on which to replay its tail
}

// checkStep runs after every call into a replica.
func (p *process) checkStep() {
	log := p.log()
	head, shown := log.Head(), log.Shown()
	if head.Commit != p.head {
		p.checkCommits(head)
	}
	if log.Applying() {
		p.world.tally["steps with commits left to apply"]++
	} else if p.applied != p.head {
		p.checkState(head)
	}
	if shown.Commit < p.shown || shown.Commit > head.Commit {
		p.violate("P5", "shows commit %d after %d, with its log at %d", shown.Commit, p.shown, head.Commit)
	}
	p.shown = shown.Commit
	p.checkRoster()

	if m := p.machine; m.forgetful && p.group() != nil && p.group().Current() {
		m.forgetful = false
	}
	unsaved := func(s *submission) bool { return !p.replica.Durable(s.receipt) }
	if !p.tailFlusher.busy && !p.historyFlusher.busy && slices.ContainsFunc(p.waiting, unsaved) {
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
	for p.head < head.Commit {
		b := must(p.history.Read(p.head+1, true))
		for ; p.head < min(b.Last(), head.Commit); p.head++ {
			c := p.head + 1
			got := &b.Entries[c-b.First]
			if c > l.head() {
				if err := l.commit(got); err != nil {
					p.violate("P2", "%v", err)
					return
				}
			}
			if want := l.at(c); !want.matches(got) {
				p.violate("P3", "has %s %v with verdict %q at commit %d, where %s %v with verdict %q belongs",
					got.ID, got.Name, got.Verdict, c, want.ID, want.Name, want.verdict)
				return
			}
			p.checkPrint(c, got)
		}
	}
	if digest, ok := l.digests[head.Commit]; ok && digest != head.Digest {
		p.violate("P3", "has the right log up to commit %d, but another digest", head.Commit)
	}
	l.digests[head.Commit] = head.Digest
}

// checkPrint notes the print that the state should know. Only a replica that is no voter
// may lack one, as it may have been left behind on a far link.
func (p *process) checkPrint(c bayou.CSN, got *bayou.Entry) {
	l := p.world.ledger
	want := booking.Fingerprint(l.at(c).Body)
	if got.Form == bayou.Trimmed && got.Print == 0 {
		if want = 0; p.machine.role == wire.Voter {
			p.violate("P2", "is a voter, but can't tell a retry of %s from a different write", got.ID)
		}
	}
	p.prints = append(p.prints, want)
}

// checkState runs once the state has caught up with the log. Asking for it earlier would
// make it catch up, and no run would then see it lag.
func (p *process) checkState(head bayou.Point) {
	l, state := p.world.ledger, p.log().HeadState()
	for ; p.applied < p.head; p.applied++ {
		id, want := l.at(p.applied+1).ID, p.prints[p.applied]
		if known, _ := state.Lookup(id); l.first[id] == p.applied+1 && known.Print != want {
			p.violate("P2", "has print %x for %s in its state, but %x in its history", known.Print, id, want)
		}
	}
	if head.Sum != l.sumAt(p.head) {
		p.violate("P3", "has the right log up to commit %d, but another state", p.head)
	}
}

// checkPromised runs once a replica has read its disk.
func (p *process) checkPromised() {
	for _, name := range namesIn(p.machine.disk.promised) {
		if max(p.log().Held(name.Stream), p.saved[name.Stream]) < name.Seq {
			p.violate("P1", "has lost %s %v, which it acknowledged", p.world.ledger.writes[name].ID, name)
		}
	}
}

// Views with more tentative writes than this are costly to check, and only sampled.
const replayedAlwaysMax = 500

// checkTentative compares the view that a client has just been shown with a plain replay,
// in order, of the writes in it.
func (p *process) checkTentative() {
	w, l, at := p.world, p.world.ledger, p.log().Shown().Commit
	view := p.log().LastReading()
	executions, clean := view.Executions()
	if !clean {
		p.violate("view", "shows a view with writes that have yet to run again")
		return
	}
	if log := p.log(); !log.Stale() && !log.Busy() && view.Len() != log.Uncommitted() {
		p.violate("view", "shows %d of its %d tentative writes, and has no replay due", view.Len(), log.Uncommitted())
	}
	lagging := at < p.log().Head().Commit // it is pinned, and commits have gone on beside it
	if view.Len() > replayedAlwaysMax && !lagging && !w.oneIn(8) {
		return
	}
	w.tally["views replayed"]++
	if lagging {
		w.tally["views replayed behind the head"]++
	}
	if p.reference == nil {
		p.reference = booking.NewState()
	}
	for ; p.viewed < at; p.viewed++ {
		l.at(p.viewed+1).applyTo(p.reference, p.prints[p.viewed])
	}
	defer p.reference.Undo(0)

	isCommitted := func(n bayou.Name) bool { return n.Seq == 0 || l.writes[n].commit != 0 && l.writes[n].commit <= at }
	have := bayou.Vector{}
	var previous *bayou.Write
	for _, e := range executions {
		got, verdict := e.Write, e.Verdict
		want, _ := p.reference.Execute(got.ID, got.Body)
		before := bayou.Name{Stream: got.Stream, Seq: got.Seq - 1}
		switch {
		case !l.knows(got):
			p.violate("P2", "shows %s %v, which nobody accepted like that", got.ID, got.Name)
		case isCommitted(got.Name):
			p.violate("P2", "shows %s %v as tentative over commit %d, which includes it", got.ID, got.Name, at)
		case have[got.Stream] != before.Seq && !isCommitted(before):
			p.violate("view", "shows %s %v without the write before it", got.ID, got.Name)
		case previous != nil && previous.Compare(got) >= 0:
			p.violate("view", "shows %s before %s, against their stamps", previous.ID, got.ID)
		case verdict != want:
			p.violate("view", "gives %s the verdict %q, but a plain replay gives %q", got.ID, verdict, want)
		}
		have[got.Stream], previous = got.Seq, got
	}
	if replica.ViewOf(view).Sum() != p.reference.Sum() {
		p.violate("view", "shows a state that is not commit %d and its %d tentative writes", at, view.Len())
	}
}

const holdsCheckedMax = 500

var allTime = booking.Window{End: booking.MinuteMax}

// checkCalendar looks for a double booking of one resource.
func (p *process) checkCalendar(state booking.View, resource string) {
	holds := state.Holds(resource, allTime, holdsCheckedMax)
	for i := 1; i < len(holds); i++ {
		if holds[i].Start < holds[i-1].End {
			p.violate("P8", "shows %s held by both %+v and %+v", resource, holds[i-1], holds[i])
		}
	}
}

// checkResult judges a result that was given for the first write with its ID.
func (p *process) checkResult(r replica.Result) {
	first := p.world.ledger.first[r.ID]
	switch {
	case r.Pending:
	case r.Commit == 0 && first != 0 && first <= p.shown:
		p.violate("P4", "calls %s tentative at commit %d, though it committed at %d", r.ID, p.shown, first)
	case r.Commit != 0 && r.Commit != first:
		p.violate("P4", "says that %s committed at %d, not at %d", r.ID, r.Commit, first)
	case r.Commit != 0:
		p.checkFinal(r)
	}
}

// checkAnswer holds a result to the write that it answers, which may have lost its ID.
// The replica holds that write as own.
func (p *process) checkAnswer(sub replica.Submission, own bayou.Name, r replica.Result) {
	w, lost := p.world, r.Outcome == booking.Conflict
	switch {
	case !lost:
		p.checkResult(r)
	case !w.requests.reused[r.ID]:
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

func (p *process) checkTentativeConflict(sub replica.Submission, own bayou.Name) {
	l := p.world.ledger
	if first := l.first[sub.ID]; first != 0 && first <= p.shown && p.world.requests.repeats(sub, l.at(first).Write) {
		p.violate("P4", "calls %s a conflict at commit %d, though it won its ID at %d", sub.ID, p.shown, first)
	} else if c := l.writes[own].commit; c != 0 && c <= p.shown {
		p.violate("P4", "calls %s tentative at commit %d, though it committed as a conflict at %d", sub.ID, p.shown, c)
	}
}

func (p *process) checkFinal(r replica.Result) {
	if r.Commit > p.shown {
		p.violate("P5", "gives a result from commit %d while it shows %d", r.Commit, p.shown)
	} else if e := p.world.ledger.at(r.Commit); r.ID != e.ID || r.Outcome != e.outcome || !slices.Equal(r.Slots, e.slots) {
		p.violate("P4", "gives %+v, but that commit is %s, %v with %v", r, e.ID, e.outcome, e.slots)
	}
}

// namesIn lists a vector in an order that repeats.
func namesIn(v bayou.Vector) (names []bayou.Name) {
	for _, s := range slices.Sorted(maps.Keys(v)) {
		names = append(names, bayou.Name{Stream: s, Seq: v[s]})
	}
	return names
}
