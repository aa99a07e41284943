package antientropy

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// An Intake is the receiving end of all the uploads to one replica: see upload.go. It knows senders
// by their keys, so what they have sent outlasts their links.
type Intake struct {
	log         *bayou.Log
	promises    map[[8]byte]*promise
	early       []*Range
	untangledAt time.Duration
}

// A promise is the spans that a sender has been asked for. It lapses when that falls silent.
type promise struct {
	spans          []wire.Span
	heardAt, lasts time.Duration
}

func (p *promise) lapsed(now time.Duration) bool { return now-p.heardAt >= p.lasts }

// A Range is writes that have come out of turn. They are in no log and on no disk, so their sender still answers for them.
type Range struct {
	Writes wire.Writes
	From   *Session

	After wire.After

	sender [8]byte
	spans  []wire.Span
	bytes  int
	cameAt time.Duration
}

const (
	// These bound what is kept for one sender.
	promisedSpansMax = 2 * bayou.BlockEntriesMax
	earlyBytesMax    = rangesBytesMax * 4 / 3
	earlyRangesMax   = 1024
	// earlyKeptFor outlasts the gaps between the spells of a bad link.
	earlyKeptFor = 5 * time.Minute
)

// NewIntake returns one that has been offered nothing.
func NewIntake(log *bayou.Log) *Intake { return &Intake{log: log, promises: map[[8]byte]*promise{}} }

// Answer says which of the offered writes have come or are coming from others, and counts on the sender for the rest.
func (in *Intake) Answer(sender [8]byte, offer wire.Offer, kind Kind, now time.Duration) wire.RangeRequest {
	coming := map[bayou.Stream][]wire.Span{}
	for _, span := range offer.Spans {
		coming[span.Stream] = nil
	}
	note := func(spans []wire.Span) {
		for _, span := range spans {
			if others, offered := coming[span.Stream]; offered {
				coming[span.Stream] = append(others, span)
			}
		}
	}
	for key, p := range in.promises {
		if key != sender && !p.lapsed(now) {
			note(p.spans)
		}
	}
	for _, r := range in.early {
		note(r.spans)
	}
	for stream, spans := range coming {
		coming[stream] = merged(append(spans, wire.Span{First: 1, Count: in.log.Held(stream)}))
	}

	own := cmp.Or(in.promises[sender], new(promise))
	in.promises[sender], own.heardAt, own.lasts = own, now, kind.Pace().patience/2
	// This answer replaces the last about the same writes. Two senders that have both been asked would otherwise each skip them for the other.
	again := map[bayou.Name]bool{}
	for _, span := range offer.Spans {
		again[span.Last()] = true
	}
	own.spans = slices.DeleteFunc(own.spans, func(span wire.Span) bool { return in.holds(span.Last()) || again[span.Last()] })
	want := wire.RangeRequest{Path: offer.Path, Range: offer.Range, Skip: make([]uint64, len(offer.Spans))}
	for i, span := range offer.Spans {
		if want.Skip[i] = covered(span, coming[span.Stream]); want.Skip[i] < span.Count && len(own.spans) < promisedSpansMax {
			own.spans = append(own.spans, wire.Span{Stream: span.Stream, First: span.First + want.Skip[i], Count: span.Count - want.Skip[i]})
		}
	}
	return want
}

// merged sorts the spans of one stream, and joins those that touch.
func merged(spans []wire.Span) []wire.Span {
	slices.SortFunc(spans, func(a, b wire.Span) int { return cmp.Compare(a.First, b.First) })
	joined := spans[:1]
	for _, span := range spans[1:] {
		if last := &joined[len(joined)-1]; span.First-last.First <= last.Count {
			last.Count = max(last.Count, span.First-last.First+span.Count)
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}

// covered counts the first writes of a span that lie in one of some merged spans.
func covered(span wire.Span, by []wire.Span) uint64 {
	i, found := slices.BinarySearchFunc(by, span.First, func(o wire.Span, first uint64) int { return cmp.Compare(o.First, first) })
	if !found {
		i--
	}
	if i < 0 || span.First-by[i].First >= by[i].Count {
		return 0
	}
	return min(by[i].Count-(span.First-by[i].First), span.Count)
}

func (in *Intake) holds(n bayou.Name) bool { return in.log.Held(n.Stream) >= n.Seq }

// Early takes note of a message of writes, and returns it as a Range if it has come out of turn.
func (in *Intake) Early(sender [8]byte, from *Session, after wire.After, writes wire.Writes, now time.Duration) *Range {
	if len(after.Path) > 0 {
		sender = after.Path[0]
	}
	if p := in.promises[sender]; p != nil && isBacklog(writes) {
		p.heardAt = now
	}
	bytes := 16 * len(after.Names)
	if after.Names = slices.DeleteFunc(after.Names, in.holds); len(after.Names)+len(after.Path) == 0 {
		return nil
	}
	if from.noteLast(writes); len(after.Path) > 0 {
		from = in.nobody() // a voter that has only passed a range on must not be taken to hold it
	}
	return &Range{Writes: writes, From: from, After: after, sender: sender, bytes: bytes + memoryOf(writes), cameAt: now}
}

// nobody returns a session for writes that no linked peer is known to hold.
func (in *Intake) nobody() *Session { return &Session{log: in.log, peer: bayou.NewPeer()} }

// Keep holds a range until its turn. It may drop one at any time, since the sender then sends it again.
func (in *Intake) Keep(r *Range) {
	r.spans, _ = spansOf(r.Writes)
	bytes, ranges := r.bytes, 1
	for _, o := range in.early {
		if o.sender == r.sender {
			bytes, ranges = bytes+o.bytes, ranges+1
		}
	}
	if bytes <= earlyBytesMax && ranges <= earlyRangesMax {
		in.early = append(in.early, r)
	}
}

// Next returns a range whose turn has come, or nil.
func (in *Intake) Next() *Range {
	for i, r := range in.early {
		for len(r.After.Names) > 0 && in.holds(r.After.Names[0]) {
			r.After.Names = r.After.Names[1:]
		}
		if len(r.After.Names) == 0 {
			in.early = slices.Delete(in.early, i, i+1)
			return r
		}
	}
	return nil
}

// Release stops counting on a sender whose link has ended. The ranges that it has sent stay.
func (in *Intake) Release(sender [8]byte) { delete(in.promises, sender) }

// Tick forgets what has waited too long, and frees ranges that wait for each other.
func (in *Intake) Tick(now time.Duration) {
	maps.DeleteFunc(in.promises, func(_ [8]byte, p *promise) bool { return p.lapsed(now) })
	in.early = slices.DeleteFunc(in.early, func(r *Range) bool { return now-r.cameAt >= earlyKeptFor })
	if len(in.early) > 1 && now-in.untangledAt >= untangleEvery {
		in.untangledAt = now
		in.untangle()
	}
}

// receiving is a session's part in its peer's upload.
type receiving struct {
	awaited map[bayou.Stream]awaitedSeq // the streams with writes that were offered, and that the peer doesn't know to be here
}

type awaitedSeq struct{ told, offered uint64 }

// HearOffer takes note of the streams whose progress the peer wants to hear of.
func (s *Session) HearOffer(offer wire.Offer) error {
	if s.awaited == nil {
		s.awaited = map[bayou.Stream]awaitedSeq{}
	}
	for _, span := range offer.Spans {
		if offer.Range != 0 { // or else the writes follow, whatever the answer
			s.awaited[span.Stream] = awaitedSeq{offered: max(s.awaited[span.Stream].offered, span.Last().Seq)}
		}
	}
	if len(s.awaited) > wire.ListMax {
		return errors.New("the peer offers too many streams")
	}
	return nil
}

// SendRangeRequest answers an Offer, and adds what has arrived here since the last answer.
func (s *Session) SendRangeRequest(want wire.RangeRequest) {
	news := bayou.Vector{}
	for stream, a := range s.awaited {
		held := s.log.Held(stream)
		if held > a.told {
			news[stream], s.awaited[stream] = held, awaitedSeq{held, a.offered}
		}
		if held >= a.offered {
			delete(s.awaited, stream)
		}
	}
	want.Held = namesIn(news)
	s.Send(want)
}
