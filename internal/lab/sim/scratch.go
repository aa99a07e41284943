package sim

import (
	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// scratchWrites are the writes that a voter has answered on a scratch overlay since some commit.
type scratchWrites struct {
	at     bayou.CSN
	on     *state.Tables
	writes []*bayou.Write
}

// replayScratch holds a scratch overlay, and the answers that a call has just recorded from it, to a plain replay.
// The call's copies are those that follow a name.
func (p *process) replayScratch(s *submission, after bayou.Name) {
	log, scratch := p.log(), s.call.Scratch()
	if scratch == nil {
		return
	} else if head := log.Head().Commit; p.scratchWrites.at != head || p.scratchWrites.on != log.Tables() {
		p.scratchWrites = scratchWrites{at: head, on: log.Tables()}
	}
	for after.Seq < log.Own().Seq {
		after.Seq++
		p.scratchWrites.writes = append(p.scratchWrites.writes, log.Find(after))
	}
	plain := log.Tables().Overlay()
	for _, w := range p.scratchWrites.writes {
		request := requestOf(w)
		if _, taken := plain.Lookup(w.ID); taken || request.Answer().Pending {
			continue
		}
		var result schema.Result
		err := result.Decode(plain.ApplyOrReject(uint64(w.Stream), w.Seq, w.ID, p.decide(plain, w)))
		if err != nil || request.Op.IsStep() && !schema.SameSlots(request.Answer().Slots, result.Slots()) {
			p.violate("view", "records %+v for %s from a scratch overlay, but a replay gives %v", request.Answer(), w.ID, result.Slots())
		}
	}
	if scratch.Sum() != plain.Sum() {
		p.violate("view", "has a scratch overlay that is not commit %d and the %d writes since", p.scratchWrites.at, len(p.scratchWrites.writes))
	}
}
