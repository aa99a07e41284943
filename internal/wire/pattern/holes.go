package pattern

import (
	"cmp"
	"encoding/binary"
	"slices"

	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
)

// This file fills the holes of patterns. An encoder fills them too, and so finds out if a decoder would not get the same text.

// A hole is the sort of field that a pattern leaves out. The numbers travel.
type hole uint8

const (
	holeLast hole = iota // none: the pattern ends, and with it the text
	holeMore             // none: another pattern follows
	holeOpen             // the length of all that follows in the pattern
	holeText             // any bytes
	holeName             // bytes that are likely to repeat
	holeNote
	holePerson
	holeTime
	holeGiven
	holeSubject // an id that later fields are about
	holeID
	holeLabels
	holeSlots    // its detail is their circumstance above their count
	holeLines    // its detail is their count
	holeAnswered // where an answer was given; its detail says whether that has credentials
	holePosition
	holeHash  // of an id
	holeUntil // its detail is what the answer says
	holeMoved
	holeWanted // a place; its detail is that of its slot among the last
	holeKeptWords
	holeKinds
)

// A pattern is some steps. Its text has for each a length, that many bytes, a hole and a detail.
type pattern struct{ steps []step }

// A step is some bytes that are always the same, and then a hole.
type step struct {
	fixed  string
	hole   hole
	detail uint8
}

type patterns struct {
	list   []pattern      // in the order of their first use
	places map[string]int // an encoder's, counted from 1
}

// patternBytesMax bounds the text of a pattern.
const patternBytesMax = 1 << 10

// pattern codes the one that the outliner has made, unless it is the likely one. It returns its place, counted from 1.
func (m *model) pattern(col column, likely int) int {
	ps, text := &m.patterns, m.outliner.pattern
	var place int
	if m.encoding {
		place = ps.places[string(text)]
	}
	if likely != 0 && m.flag(colTail.by(2), place == likely) {
		return likely
	} else if place = m.exactly(col, place, len(ps.list)); place != 0 {
		return place
	}
	spelled := m.spellPattern(frozen(text))
	m.learn(1, 8*len(spelled))
	if ps.list = append(ps.list, compile(spelled)); m.encoding {
		if ps.places == nil {
			ps.places = map[string]int{}
		}
		ps.places[spelled] = len(ps.list)
	}
	return len(ps.list)
}

// spellPattern codes a text step by step, each by the hole before it.
func (m *model) spellPattern(text string) string {
	var b []byte
	code := func(col column) byte {
		b = append(b, m.symbol(col, byteAt(text, len(b))))
		return b[len(b)-1]
	}
	for h := holeLast; ; {
		var last byte
		for range code(colStepSize.by(int(h))) {
			last = code(colPatternByte.by(int(last)))
		}
		h = hole(code(colStepHole.by(int(h))))
		code(colStepDetail.by(int(h)))
		if require(h < holeKinds && len(b) <= patternBytesMax, "no such pattern"); h <= holeMore {
			return string(b)
		}
	}
}

func compile(text string) (p pattern) {
	for text != "" {
		end := 1 + int(text[0])
		p.steps, text = append(p.steps, step{text[1:end], hole(text[end]), text[end+1]}), text[end+2:]
	}
	return p
}

// codeTail codes the end of the first effect, and appends it to b.
func (m *model) codeTail(b []byte, tail string) []byte {
	if m.encoding {
		m.outliner.tail(tail, &m.shape.Outline)
	}
	var place int
	if m.shape.Put {
		place = m.pattern(colTail.by(1), int(m.units[m.Resource].put))
		m.units[m.Resource].put = uint16(place)
	} else {
		place = m.pattern(colTail.by(4+int(m.shape.RowFlags>>5)), 0)
	}
	b, _ = m.fill(b, place)
	require(!m.encoding || string(b) == tail, "a pattern doesn't fit")
	return b
}

// codeRest codes the further effects and the attributes, each with a pattern of its own, and appends them to b.
func (m *model) codeRest(b []byte, rest string) []byte {
	if m.encoding {
		m.outliner.begin(rest, &m.shape.Outline)
	}
	for col, more := colFirstPiece.byMany(m.shape.place), true; more; {
		if m.encoding {
			m.outliner.next()
		}
		place, before := m.pattern(col, 0), len(b)
		b, more = m.fill(b, place)
		require(len(b) > before || !more, "an empty piece")
		col = colNextPiece.byMany(place)
	}
	require(!m.encoding || string(b) == rest, "a pattern doesn't fit")
	return b
}

// fill appends the text of a pattern, and reports whether another follows.
func (m *model) fill(b []byte, place int) (_ []byte, more bool) {
	opened := 0
	for i := range m.patterns.list[place-1].steps {
		s := &m.patterns.list[place-1].steps[i]
		if require(len(b) <= textsMax, "too long a text"); len(s.fixed) > 0 {
			b = append(b, s.fixed...)
		}
		switch s.hole {
		case holeLast, holeMore:
			if more = s.hole == holeMore; opened > 0 {
				b = schema.EndText(b, opened)
			}
		case holeOpen:
			b, opened = schema.BeginText(b)
		default:
			var field string
			if m.encoding {
				field = m.outliner.fields[i]
			}
			b = m.fillHole(b, s, field)
		}
	}
	return b, more
}

// fillHole codes a field, and appends it to b. A decoder reads zeros from it.
func (m *model) fillHole(b []byte, s *step, field string) []byte {
	in := schema.ReadRow(field)
	switch detail := int(s.detail); s.hole {
	case holeText:
		return m.text(b, field)
	case holeName:
		return m.words.append(b, m.word(&m.words, colWord.by(2), field))
	case holeNote:
		return m.note(b, in.Text())
	case holePerson:
		return m.numberer.AppendText(b, numbered.AuthorTerm, m.person(m.readTerm(&in, numbered.AuthorTerm)))
	case holeTime:
		at := uint32(m.near(colQuirks.by(7+detail), uint64(m.at), in.Uint64()))
		if detail == 0 {
			m.at = at
		}
		return binary.AppendUvarint(b, uint64(at))
	case holeGiven:
		return m.appendCredentials(b, m.stream, field)
	case holeSubject, holeID:
		return m.appendID(b, s, in.Text())
	case holeLabels:
		crew, incident := m.readTerm(&in, numbered.CrewTerm), m.readTerm(&in, numbered.IncidentTerm)
		if m.labelled && m.flag(colLabels.by(1), crew == m.Crew && incident == m.Incident) {
			crew, incident = m.Crew, m.Incident
		} else {
			crew, incident = m.labels(crew, incident)
		}
		return m.numberer.AppendText(m.numberer.AppendText(b, numbered.CrewTerm, crew), numbered.IncidentTerm, incident)
	case holeSlots:
		return m.appendSlots(b, &in, detail)
	case holeLines:
		lines := grown(in.Lines(make([]schema.Line, 0, 2)), detail-1)
		m.codeLines(lines)
		return schema.AppendLines(b, lines)
	case holeAnswered:
		return m.appendAnswered(b, &in, detail != 0)
	case holePosition:
		t := m.answerStream(in.Uint64())
		s := &m.streams[t]
		return binary.AppendUvarint(binary.AppendUvarint(b, s.id), m.near(colAnswer.by(9), s.seq, in.Uint64()))
	case holeHash:
		m.scratch = m.numberer.AppendID(m.scratch[:0], &m.ID)
		hash := schema.NameHash(frozen(m.scratch))
		var given [4]byte
		if copy(given[:], field); !m.flag(colNamed.by(16+detail), little.Uint32(given[:]) == hash) {
			hash = uint32(m.bits(uint64(little.Uint32(given[:])), 32))
		}
		return little.AppendUint32(b, hash)
	case holeUntil:
		return binary.AppendUvarint(b, uint64(m.until(schema.Minute(in.Uint32()), detail)))
	case holeMoved:
		require(m.shape.Put, "a move of no unit")
		return schema.AppendPoint(b, m.moved(m.Resource, in.Point()))
	case holeWanted:
		require(len(m.like) > 0, "a place of no unit")
		return schema.AppendPoint(b, m.wantedAt(m.like[min(detail, len(m.like)-1)].Resource, in.Point()))
	}
	return m.keptWords(b, &in)
}

func (m *model) readTerm(in *schema.RowReader, kind numbered.TermKind) numbered.Term {
	if !m.encoding {
		return 0
	}
	return m.termOf(kind, in.Text())
}

func (m *model) person(t numbered.Term) numbered.Term {
	if author := m.sender.author; author != noTerm && m.flag(colNamed.by(24+oneIf(m.shape.Whole)), t == author) {
		return author
	}
	return m.term(colTerm.by(14), numbered.AuthorTerm, t)
}

func (m *model) appendCredentials(b []byte, s *stream, text string) []byte {
	var given numbered.Term
	if m.encoding {
		given = m.termOf(numbered.GivenTerm, text)
	}
	return append(b, m.numberer.Text(numbered.GivenTerm, m.credentials(s, given))...)
}

// appendID codes an id, which mostly is one that the commit has had already.
func (m *model) appendID(b []byte, s *step, text string) []byte {
	const subject, own, again, counted, spelled = 0, 1, 2, 3, 4
	var id numbered.ID
	var form int
	if m.encoding {
		id = m.numberer.NumberID(text)
		if form = slices.Index([]numbered.ID{m.subject, m.ID, m.named}, id); form < 0 {
			form = counted + oneIf(id.Packed != "")
		}
	}
	switch form = m.exactly(colNamed.by(int(s.detail%8)*2+oneIf(m.shape.Target)), form, spelled); form {
	case subject:
		id = m.subject
	case own:
		id = m.ID
	case again:
		id = m.named
	default:
		m.target(&id, form == counted, 8+oneIf(s.hole == holeSubject), false)
		m.named = id
	}
	if form != subject && s.hole == holeSubject {
		m.subject = id
		m.recall(&id)
	}
	b, start := schema.BeginText(b)
	return schema.EndText(m.numberer.AppendID(b, &id), start)
}

// The detail of holeSlots has a count below these bits, or else zero.
const slotCountBits = 2

func (m *model) appendSlots(b []byte, in *schema.RowReader, detail int) []byte {
	count := in.Count(schema.SlotsMax)
	if few := detail % (1 << slotCountBits); few > 0 {
		count = few
	} else {
		count = m.count(colSlot.by(3), count, schema.SlotsMax)
	}
	m.slots = slices.Grow(m.slots[:0], count)[:count]
	for i := range count * oneIf(m.encoding) {
		s := &m.slots[i]
		s.Resource, s.Start = m.readTerm(in, numbered.ResourceTerm), schema.Minute(in.Uint32())
		s.End, s.Choice = s.Start+schema.Minute(in.Uint32()), in.Byte()
	}
	situation := oneIf(len(m.like) > 0) + oneIf(m.likeIsOwn)
	if m.likeIsOwn && m.like[0].Choice > 0 {
		situation++
	}
	if count > 0 {
		m.codeSlots(colSlot.by(4+4*(detail>>slotCountBits)+situation), m.slots)
	}
	b, m.lastEnd = append(b, byte(count)), 0
	for _, s := range m.slots {
		b = schema.AppendUint32(m.numberer.AppendText(b, numbered.ResourceTerm, s.Resource), uint32(s.Start))
		b, m.lastEnd = append(schema.AppendUint32(b, uint32(s.End-s.Start)), s.Choice), max(m.lastEnd, s.End)
	}
	return b
}

// until codes when an answer lapses. That is mostly an end that the booking has or had, or else a little after the latest of those.
func (m *model) until(at schema.Minute, says int) schema.Minute {
	var formerEnd schema.Minute
	if m.former.length > 0 {
		formerEnd = m.former.slot().End
	}
	high, low := max(m.rowEnd, formerEnd, m.lastEnd), min(m.rowEnd, formerEnd, m.lastEnd)
	ends := [...]schema.Minute{high, m.rowEnd + formerEnd + m.lastEnd - high - low, low}
	circumstance := says%4<<2 | oneIf(m.rowEnd != 0)<<1 | oneIf(formerEnd != 0)
	if i := m.exactly(colUntil.by(circumstance), 1+slices.Index(ends[:], at), len(ends)); i > 0 {
		at = ends[i-1]
	} else {
		from := cmp.Or(int64(high), m.usual/60*60)
		at = schema.Minute(from + m.split(colUntil.by(16+circumstance), colUntil.by(32), 60, int64(at)-from))
	}
	m.lastEnd = at
	return at
}

// An answerPlace is where in the log an answer was given. The model has the last for each hundred ids of a client. A collision costs only bytes.
type answerPlace struct {
	seq, commit uint64
	check       uint32
	stream      numbered.Term
	digits      uint8 // the last two of its id
}

// appendAnswered codes the place of an earlier answer. That is mostly the booking's last row. Otherwise, bookings with neighbouring ids were mostly answered close together.
func (m *model) appendAnswered(b []byte, in *schema.RowReader, given bool) []byte {
	stream, rest := in.Uint64(), in.Rest()
	in.Text()
	in.Text()
	credentials := rest[:len(rest)-len(in.Rest())]
	p := answerPlace{seq: in.Uint64(), commit: in.Uint64()}
	f := &m.former
	if f.known && m.flag(colAnswer.by(oneIf(m.hadAnswer)), stream == m.streams[f.stream].id && p.seq == uint64(f.seq) && p.commit == uint64(f.commit)) {
		p = answerPlace{seq: uint64(f.seq), commit: uint64(f.commit), stream: f.stream}
	} else {
		p = m.answerPlace(stream, p)
	}
	s := &m.streams[p.stream]
	if b, m.hadAnswer = binary.AppendUvarint(b, s.id), true; given {
		b = m.appendCredentials(b, s, credentials)
	} else {
		b = append(b, noCredentials...)
	}
	return binary.AppendUvarint(binary.AppendUvarint(b, p.seq), p.commit)
}

func (m *model) answerPlace(stream uint64, p answerPlace) answerPlace {
	const places = 1 << 12
	if m.answered == nil {
		m.answered = make([]answerPlace, places)
	}
	p.digits = uint8(m.subject.Counter % 100)
	hash := mix(m.keyOf(&m.subject) - uint64(p.digits))
	like := &m.answered[hash%places]
	if p.check = uint32(hash>>16) | 1; like.check == p.check && m.flag(colAnswer.by(2), m.streams[like.stream].id == stream) {
		p.stream, p.seq = like.stream, m.near(colAnswer.by(3), like.seq+uint64(p.digits)-uint64(like.digits), p.seq)
		p.commit = m.near(colAnswer.by(4), like.commit+p.seq-like.seq, p.commit)
	} else {
		p.stream = m.answerStream(stream)
		s := &m.streams[p.stream]
		p.seq = m.near(colAnswer.by(5), s.seq, p.seq)
		p.commit = m.near(colAnswer.by(6), cmp.Or(s.answered, m.csn), p.commit)
	}
	*like, m.streams[p.stream].answered = p, p.commit
	return p
}

// answerStream codes the stream of a copy, which is mostly the commit's.
func (m *model) answerStream(id uint64) numbered.Term {
	if m.flag(colAnswer.by(7), id == m.stream.id) {
		return m.Stream
	}
	var t numbered.Term
	if m.encoding {
		t = m.termOf(numbered.StreamTerm, string(little.AppendUint64(make([]byte, 0, 8), id)))
	}
	t = m.term(colAnswer.by(8), numbered.StreamTerm, t)
	m.stream = &m.streams[m.Stream] // which may have moved
	return t
}
