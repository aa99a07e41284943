package origin

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// A signature covers its stream's whole chain. So a Checker verifies only the last of an origin's in a message, and one in
// each few hundred writes. The others are kept unchecked, since a relay may have to end a message on any of them.
// A thief can have spoilt those, though not their writes, so whoever comes to rest on one checks it first.

// A span is the runs of one stream since the last signature that is to be verified.
type span struct {
	bayou.Run
	claim int // that ends the last of those runs, counted from 1; zero if no later signature can stand for it

	last      bayou.Name // on the link
	lastStamp bayou.Stamp
	// irregular is set once the stream has gone back, or its chain has passed over a gap. A log may take only the start of such writes.
	irregular bool
}

// add takes the stream's next write, which may begin another chain.
func (s *span) add(w *bayou.Write, newChain bool) {
	s.irregular = s.irregular || w.Seq <= s.last.Seq || w.Stamp < s.lastStamp || s.Last != nil && !newChain && w.Seq != s.last.Seq+1
	if s.last, s.lastStamp = w.Name, w.Stamp; newChain {
		s.end()
	}
	s.Add(w)
}

func (s *span) end() { s.Run, s.claim = bayou.Run{}, 0 }

// sign is told that the last of some claims ends the span for now.
func (s *span) sign(claims []claim) {
	last := &claims[len(claims)-1]
	if s.claim != 0 && !last.signer.Voter {
		claims[s.claim-1].covered = true
	}
	if s.claim = len(claims); last.signer.Voter || s.Full() {
		s.end()
	}
}

// endsSoundly reports whether a write has a signature by which the next replica would take it.
func endsSoundly(n Notary, w *bayou.Write) bool {
	if w.Proof == nil || w.Proof.Checked || !w.EndsRun() {
		return w.EndsRun()
	}
	m, err := n.Examine(w.Proof.Credentials)
	return err != nil || m.Voter || m.Signed(extend(w.Proof.Before, w), w.Proof.Signature) // no wait mends bad credentials
}

// ProveAll is Prove for a replica's messages. It holds back the writes at the end of a stream that only a later signature can prove.
func (s *Sender) ProveAll(messages ...wire.Message) (proved []wire.Message) {
	for _, m := range messages {
		writes, ok := m.(wire.Writes)
		if !ok || s.self == wire.Voter {
			proved = append(proved, s.Prove(m))
			continue
		}
		for _, part := range s.release(writes) {
			if part = s.holdBack(part); len(part) > 0 {
				proved = append(proved, s.Prove(part))
			}
		}
	}
	return proved
}

// release returns a message for each stream that is held back and that some of the writes prove, and then one with the others.
func (s *Sender) release(writes wire.Writes) (parts []wire.Writes) {
	if len(s.held) == 0 {
		return []wire.Writes{writes}
	}
	var rest wire.Writes
	for _, w := range writes {
		switch held := s.held[w.Stream]; {
		case held == nil || held[len(held)-1].Seq+1 != w.Seq: // then they have been committed, or another is sending them
			rest = append(rest, w)
		case outlastsAnySpan(held): // as pieces of a thief's twin streams can
			rest = append(rest, w)
		case endsSoundly(s.notary, w):
			parts = append(parts, append(held, w))
		default:
			s.held[w.Stream] = append(held, w)
			continue
		}
		delete(s.held, w.Stream)
	}
	return append(parts, rest)
}

// outlastsAnySpan reports whether a Checker would have verified a signature among some writes: a span ends with the run that fills it.
func outlastsAnySpan(writes wire.Writes) bool {
	var run bayou.Run
	full := 0
	for _, w := range writes {
		if run.Add(w); run.Full() {
			run, full = bayou.Run{}, full+1
		}
	}
	return full >= 2
}

// holdBack returns the writes that a sound signature among them covers.
func (s *Sender) holdBack(writes wire.Writes) wire.Writes {
	if !slices.ContainsFunc(writes, func(w *bayou.Write) bool { return !w.Proof.Checked }) {
		return writes
	}
	covered, first := make(wire.Writes, 0, len(writes)), bayou.Vector{} // of those, in each stream
	for _, w := range slices.Backward(writes) {
		if first[w.Stream] == w.Seq+1 || endsSoundly(s.notary, w) {
			covered, first[w.Stream] = append(covered, w), w.Seq
		} else if held := s.held[w.Stream]; first[w.Stream] == 0 && (held == nil || held[0].Seq == w.Seq+1) {
			s.held[w.Stream] = slices.Insert(held, 0, w)
		}
	}
	slices.Reverse(covered)
	return covered
}

// Provable returns checked writes without the streams that a replica could not pass on. If it has parked another copy of
// a write that has come, that copy's signature may not cover the writes before it.
func Provable(n Notary, writes wire.Writes, parked func(bayou.Name) bool) wire.Writes {
	exposed, refused := map[bayou.Stream]bool{}, map[bayou.Stream]bool{}
	for _, w := range slices.Backward(writes) {
		if parked(w.Name) {
			exposed[w.Stream] = true
		} else if exposed[w.Stream] && w.EndsRun() {
			exposed[w.Stream], refused[w.Stream] = false, refused[w.Stream] || !endsSoundly(n, w)
		}
	}
	return slices.DeleteFunc(writes, func(w *bayou.Write) bool { return refused[w.Stream] })
}
