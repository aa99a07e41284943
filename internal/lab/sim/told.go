package sim

import (
	"maps"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
)

// toldMax bounds the results that a listener follows.
const toldMax = 64

// A listener stands for an event stream that stays open at one replica. It remembers the
// tentative results that clients were given there, and must hear of every change to them.
type listener struct {
	cursor bayou.Cursor              // at first zero, as for a stream that is opened after a write
	told   map[string]replica.Result // by id
}

// noteTold is given each result that a client gets. A conflict is not its id's result.
func (p *process) noteTold(r replica.Result) {
	l := &p.listener
	if l.told == nil {
		l.told = map[string]replica.Result{}
	}
	_, followed := l.told[r.ID]
	if !r.Pending && r.Commit == 0 && r.Outcome != schema.Conflict && (followed || len(l.told) < toldMax) {
		l.told[r.ID] = r
	}
	for _, step := range r.Steps {
		p.noteTold(step)
	}
}

// forgetTurnedAway is for ids that are about to be used again. If every write under one has been turned away,
// the log has had the last word on those, and the first on the next write is its acknowledgement.
func (p *process) forgetTurnedAway(subs []sent) {
	for _, sub := range subs {
		for _, id := range append(p.world.ledger.rules.StepIDs(sub.Body), sub.ID) {
			if p.leftFree(id) && p.log().FindTentative(id) == nil {
				delete(p.listener.told, id)
			}
		}
	}
}

// checkTold reads the stream. Unless a replay is under way, its last word on each result must
// then be what a read gives.
func (p *process) checkTold(sv *replica.Service) {
	l := &p.listener
	if len(l.told) == 0 {
		return
	}
	var changed []replica.Result
	for more := true; more; {
		page, rest, err := sv.Changes(new(session.Session), &l.cursor, "")
		if changed, more = append(changed, page...), rest; err != nil {
			p.violate("P9", "can't tell what has changed: %v", err)
		}
	}
	for _, r := range changed {
		if first := p.world.ledger.first[r.ID]; r.Commit == 0 && first != 0 && first <= p.shown {
			p.violate("P4", "tells of %s as tentative at commit %d, though it committed at %d", r.ID, p.shown, first)
		}
		if was, followed := l.told[r.ID]; followed {
			if l.told[r.ID] = r; !sameResult(was, r) {
				p.world.tally["changed results told"]++
			}
		}
	}
	if p.log().View().Busy() {
		return
	}
	heard := p.log().View().Cursor()
	for _, id := range slices.Sorted(maps.Keys(l.told)) {
		switch now, err := sv.Record(new(session.Session), replica.Tentative, id); {
		case p.log().View().Cursor() != heard: // a read has hastened commits into the view, and the stream has yet to be read again
			return
		case err != nil:
		case now.Commit != 0: // the log tells of that
			delete(l.told, id)
		case !sameResult(now.Result, l.told[id]):
			p.violate("P9", "shows %+v, but its last word on that write was %+v%s%s", now.Result, l.told[id], p.world.ledger.storyOf(id), p.tailOf(id))
		}
	}
}

func sameResult(a, b replica.Result) bool {
	return a.Outcome == b.Outcome && a.Cause == b.Cause && slices.Equal(a.Slots, b.Slots) && a.Alternative == b.Alternative && slices.EqualFunc(a.Steps, b.Steps, sameResult)
}
