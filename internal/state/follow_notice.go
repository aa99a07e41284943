package state

import "encoding/binary"

// In a mass return every other commit has a notice, and nearly always that is its author's, of the booking whose row it has just
// changed. All that post needs for such a one is in the commit. So a follower packs it straight from the effect's bytes, most of
// which it only copies. TestTheShortCutAgreesOnDrawnResults compares the row with the one that post makes.

// A packedNotice is the row that post would store.
type packedNotice struct {
	row   []byte
	reach Minute
	body  []byte // scratch space
}

// packNotice reads the fields of a PutNotice. It makes the reader fail if they are of any other sort.
func (f *follower) packNotice(s *followStep, in *RowReader) {
	u, p := &f.usual, &f.usual.notice
	if in.Require(in.Text() == u.booking && len(in.Rest()) >= 8); in.failed {
		return
	}
	// Three empty labels say that it is the author's. Then come the kind and the cause, and mostly three more empty fields.
	const labels, byAskedAwaited = 0xff_ffff, 0xff_ffff << 40
	start, asked := little.Uint64([]byte(in.Rest()[:8])), Window{}
	kind, from := ChangeKind(start>>24), in.at+4
	if in.at += 8; start&byAskedAwaited != 0 {
		in.at = from + 1
		in.Text()
		asked, _, _ = in.skimSlots(nil)
		in.Require(in.Byte() == 0) // nothing is awaited
	}
	in.Require(start&labels == 0 && kind <= Diverted && kind != Early)
	var now Window
	u.slots = resize(u.slots, int(s.slots))
	for i, slot := range f.from.slotsOf(s.numberedCommit) {
		u.slots[i], now = Slot{f.from.glossary.textAt(f.meanings.resources[slot.resource].span), slot.Window, int(slot.choice)}, now.joined(slot.Window)
	}
	count, lasts := in.Count(AnswersMax), Minute(0)
	var was Window
	b := append(p.body[:0], in.row[from:in.at]...)
	p.reach = 0
	for range count {
		flags, source, seq, commit := in.Byte(), u.source, s.seq, uint64(0)
		if flags&answerOwn == 0 {
			source, seq, commit = f.readSource(in), in.Uint64(), in.Uint64()
		}
		if commit == 0 {
			commit = u.commit
		}
		from, until := in.at, Minute(0)
		if flags&answerRequest != 0 {
			in.Require(in.word() != 0)
		}
		if flags&answerUntil != 0 {
			until = Minute(in.Uint32())
			in.Require(until != 0 && until <= MinuteMax)
		}
		to, span, same := in.at, now, true
		if flags&answerStands == 0 {
			var equal bool
			if span, same, equal = in.skimSlots(u.slots); equal && now.End != 0 {
				flags |= answerStands
			} else {
				to = in.at
			}
		}
		const aside = answerOfBook | answerRequest
		if !same && (Saying(flags%answerDoubtful) == SaysSlots || span.End != 0) && (flags&aside != aside || now.End != 0) {
			was = span // as in Notice.Was
		}
		if lasts, p.reach = max(lasts, until, span.End), max(p.reach, span.End); until != MinuteMax {
			p.reach = max(p.reach, until)
		}
		b = appendNumber(appendNumber(appendWord(append(b, flags&^answerOwn), uint32(source)), seq), commit)
		b = append(b, in.row[from:to]...)
	}
	in.Require(in.Byte() == 0) // no outage is acknowledged
	h := noticeHead{owner: u.labels, kind: kind}
	if kind.IsChange() {
		h.span, b = changeSpan(was.joined(now), asked, count, lasts), little.AppendUint32(b, hashGrants(u.grants))
	}
	head, at := h.begin(p.row[:0])
	p.row, p.body = EndText(append(head, b...), at), b
}

func appendNumber(b []byte, v uint64) []byte {
	if v>>32 != 0 {
		return binary.AppendUvarint(b, v)
	}
	return appendWord(b, uint32(v))
}

// skimSlots reads what anySlots would. It returns the window around them, and whether they are SameSlots as some others, and equal to them.
func (in *RowReader) skimSlots(others []Slot) (span Window, same, equal bool) {
	count := in.Count(SlotsMax)
	same, equal = count == len(others), true
	for i := range count {
		resource, start := in.Text(), Minute(in.Uint32())
		w, choice := Window{start, start + Minute(in.Uint32())}, in.Count(ChoiceMax)
		in.Require(w.Start < w.End && w.End <= MinuteMax)
		if span, same = span.joined(w), same && others[i].Window == w && others[i].Resource == resource; same {
			equal = equal && others[i].Choice == choice
		}
	}
	return span, same, same && equal
}

// readSource reads the stream and the credentials of an answer.
func (f *follower) readSource(in *RowReader) sourceNumber {
	from := in.at
	stream := in.Uint64()
	whole := *in
	in.Text()
	in.Text()
	text, m := in.row[from:in.at], f.meanings
	if n, ok := m.spelledSources.find(text); ok {
		return m.sourcesSpelled[n]
	}
	given := whole.credentials()
	if in.Require(!whole.failed && whole.at == in.at); in.failed {
		return 0
	}
	m.spelledSources.intern(text)
	m.sourcesSpelled = append(m.sourcesSpelled, f.names.sources.intern(source{stream, given}))
	return m.sourcesSpelled[len(m.sourcesSpelled)-1]
}
