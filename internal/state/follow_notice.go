package state

import (
	"encoding/binary"

	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/state/names"
)

// In a mass return every other commit has a notice, and nearly always that is its author's, of the booking whose row it has just
// changed. All that post needs for such a one is in the commit. So a follower packs it straight from the effect's bytes, most of
// which it only copies. TestTheShortCutAgreesOnDrawnResults compares the row with the one that post makes.

// A packedNotice is the row that post would store.
type packedNotice struct {
	row   []byte
	reach schema.Minute
	body  []byte // scratch space
}

// packNotice reads the fields of a PutNotice. It makes the reader fail if they are of any other sort.
func (f *follower) packNotice(s *followStep, in *schema.RowReader) {
	u, p := &f.usual, &f.usual.notice
	if in.Require(in.Text() == u.booking && len(in.Rest()) >= 8); in.Failed() {
		return
	}
	// Three empty labels say that it is the author's. Then come the kind and the cause, and mostly three more empty fields.
	const labels, byAskedAwaited = 0xff_ffff, 0xff_ffff << 40
	start, asked := binary.LittleEndian.Uint64([]byte(in.Rest()[:8])), schema.Window{}
	kind, from := schema.ChangeKind(start>>24), in.Offset()+4
	if in.Seek(in.Offset() + 8); start&byAskedAwaited != 0 {
		in.Seek(from + 1)
		in.Text()
		asked, _, _ = skimSlots(in, nil)
		in.Require(in.Byte() == 0) // nothing is awaited
	}
	in.Require(start&labels == 0 && kind <= schema.Diverted && kind != schema.Early)
	var now schema.Window
	u.slots = mem.Resize(u.slots, int(s.Slots))
	for i, slot := range f.from.SlotsOf(s.Commit) {
		u.slots[i], now = schema.Slot{Resource: f.from.Dictionary().TextAt(f.meanings.resources[slot.Resource].span), Window: slot.Window, Choice: int(slot.Choice)}, now.Joined(slot.Window)
	}
	count, lasts := in.Count(schema.AnswersMax), schema.Minute(0)
	var was schema.Window
	b := append(p.body[:0], in.Span(from, in.Offset())...)
	p.reach = 0
	for range count {
		flags, source, seq, commit := in.Byte(), u.source, s.Seq, uint64(0)
		if flags&schema.AnswerOwn == 0 {
			source, seq, commit = f.readSource(in), in.Uint64(), in.Uint64()
		}
		if commit == 0 {
			commit = u.commit
		}
		from, until := in.Offset(), schema.Minute(0)
		if flags&schema.AnswerRequest != 0 {
			in.Require(in.Fixed32() != 0)
		}
		if flags&schema.AnswerUntil != 0 {
			until = schema.Minute(in.Uint32())
			in.Require(until != 0 && until <= schema.MinuteMax)
		}
		to, span, same := in.Offset(), now, true
		if flags&schema.AnswerStands == 0 {
			var equal bool
			if span, same, equal = skimSlots(in, u.slots); equal && now.End != 0 {
				flags |= schema.AnswerStands
			} else {
				to = in.Offset()
			}
		}
		const aside = schema.AnswerOfBook | schema.AnswerRequest
		if !same && (schema.Saying(flags%schema.AnswerDoubtful) == schema.SaysSlots || span.End != 0) && (flags&aside != aside || now.End != 0) {
			was = span // as in Notice.Was
		}
		if lasts, p.reach = max(lasts, until, span.End), max(p.reach, span.End); until != schema.MinuteMax {
			p.reach = max(p.reach, until)
		}
		b = appendNumber(appendNumber(schema.AppendUint32(append(b, flags&^schema.AnswerOwn), uint32(source)), seq), commit)
		b = append(b, in.Span(from, to)...)
	}
	in.Require(in.Byte() == 0) // no outage is acknowledged
	h := noticeHead{owner: u.labels, kind: kind}
	if kind.IsChange() {
		h.span, b = changeSpan(was.Joined(now), asked, count, lasts), binary.LittleEndian.AppendUint32(b, hashGrants(u.grants))
	}
	head, at := h.begin(p.row[:0])
	p.row, p.body = schema.EndText(append(head, b...), at), b
}

func appendNumber(b []byte, v uint64) []byte {
	if v>>32 != 0 {
		return binary.AppendUvarint(b, v)
	}
	return schema.AppendUint32(b, uint32(v))
}

// skimSlots reads what anySlots would. It returns the window around them, and whether they are SameSlots as some others, and equal to them.
func skimSlots(in *schema.RowReader, others []schema.Slot) (span schema.Window, same, equal bool) {
	count := in.Count(schema.SlotsMax)
	same, equal = count == len(others), true
	for i := range count {
		resource, start := in.Text(), schema.Minute(in.Uint32())
		w, choice := schema.Window{Start: start, End: start + schema.Minute(in.Uint32())}, in.Count(schema.ChoiceMax)
		in.Require(w.Start < w.End && w.End <= schema.MinuteMax)
		if span, same = span.Joined(w), same && others[i].Window == w && others[i].Resource == resource; same {
			equal = equal && others[i].Choice == choice
		}
	}
	return span, same, same && equal
}

// readSource reads the stream and the credentials of an answer.
func (f *follower) readSource(in *schema.RowReader) names.SourceNumber {
	from := in.Offset()
	stream := in.Uint64()
	whole := *in
	in.Text()
	in.Text()
	text, m := in.Span(from, in.Offset()), f.meanings
	if n, ok := m.spelledSources.Find(text); ok {
		return m.sourcesSpelled[n]
	}
	given := whole.Credentials()
	if in.Require(!whole.Failed() && whole.Offset() == in.Offset()); in.Failed() {
		return 0
	}
	m.spelledSources.Intern(text)
	m.sourcesSpelled = append(m.sourcesSpelled, f.names.sources.Intern(names.Source{Stream: stream, Credentials: given}))
	return m.sourcesSpelled[len(m.sourcesSpelled)-1]
}
