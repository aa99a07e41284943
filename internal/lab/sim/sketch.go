package sim

import (
	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// sketched are the writes that a voter has answered on a sketch since some commit.
type sketched struct {
	at     bayou.CSN
	on     *state.Tables
	writes []*bayou.Write
}

// replaySketch holds a sketch, and the answers that a call has just recorded from it, to a plain replay.
// The call's copies are those that follow a name.
func (p *process) replaySketch(s *submission, after bayou.Name) {
	log, sketch := p.log(), s.call.Sketch()
	if sketch == nil {
		return
	} else if head := log.Head().Commit; p.sketched.at != head || p.sketched.on != log.Tables() {
		p.sketched = sketched{at: head, on: log.Tables()}
	}
	for after.Seq < log.Own().Seq {
		after.Seq++
		p.sketched.writes = append(p.sketched.writes, log.Find(after))
	}
	plain := log.Tables().Overlay()
	for _, w := range p.sketched.writes {
		request := requestOf(w)
		if _, taken := plain.Lookup(w.ID); taken || request.Answer().Pending {
			continue
		}
		var result schema.Result
		err := result.Decode(plain.ApplyOrReject(uint64(w.Stream), w.Seq, w.ID, p.decide(plain, w)))
		if err != nil || request.Op.IsStep() && !schema.SameSlots(request.Answer().Slots, result.Slots()) {
			p.violate("view", "records %+v for %s from a sketch, but a replay gives %v", request.Answer(), w.ID, result.Slots())
		}
	}
	if sketch.Sum() != plain.Sum() {
		p.violate("view", "has a sketch that is not commit %d and the %d writes since", p.sketched.at, len(p.sketched.writes))
	}
}
