package pattern

import (
	"emberline/internal/schema"
)

// This file codes the lines of an edit. A session stays on its line for as long as any of its edits wait. Otherwise each edit begins one,
// which its replica numbers; see state.LineID. A session whose requests overlap gathers many, and its edits then repeat much the same list.

// A knownLine is a recent one. A collision costs only bytes.
type knownLine struct {
	schema.Line
	next uint64 // that has followed it last
}

const knownLinesMax = 1 << 12

func (m *model) codeLines(lines []schema.Line) {
	const begun, likely, numbered, foreign = 0, 1, 2, 3
	const numberMax = 1 << 32 // is above the number of any line in the stream that began it
	if m.lines == nil {
		m.lines = make([]knownLine, knownLinesMax)
	}
	s, next, rise := m.stream, &m.sender.line, uint64(0)
	circumstance := oneIf(m.shape.Counted) | oneIf(len(lines) > 1)<<1 | oneIf(m.shape.Known || m.shape.Put)<<2
	for i := range lines {
		l, form := &lines[i], numbered
		number := schema.LineNumber(s.id, l.ID)
		if l.ID == *next {
			form = likely
		} else if number == s.line+1 {
			form = begun
		} else if number >= numberMax {
			form = foreign
		}
		switch form = int(m.symbol(colLine.by(circumstance+8*int(m.sender.lineForm)*oneIf(i == 0)), byte(form))); form {
		case begun:
			s.line++
			l.ID = schema.LineID(s.id, s.line)
		case likely:
			l.ID = *next
		case numbered:
			number = m.near(colLine.by(48+oneIf(len(lines) > 1)), s.line, number)
			l.ID, s.line = schema.LineID(s.id, number), max(s.line, number%numberMax)
		default:
			l.ID = m.bits64(l.ID)
		}
		if i == 0 {
			m.sender.lineForm = uint8(form & 3)
		}
		known := &m.lines[(mix(s.id)+schema.LineNumber(s.id, l.ID))%knownLinesMax]
		if known.ID != l.ID {
			*known = knownLine{Line: schema.Line{ID: l.ID, Epoch: m.number(colEpoch.by(form&3), l.Epoch)}}
		} else {
			rise = m.near(colEpoch.by(4+8*(form&3)+circumstance&3+4*oneIf(i > 0)), rise, l.Epoch-known.Epoch)
			known.Epoch += rise
		}
		l.Epoch, *next, next = known.Epoch, l.ID, &known.next
		circumstance = 32 + 2 + 4*(form&3)
	}
}

// speakers are the hashes of the clients and the lines that the rows of requests remember.
type speakers struct {
	ranking
	list    []speaker
	numbers map[uint32]uint16 // only an encoder has it
}

type speaker struct {
	hash  uint32
	epoch uint64 // of a line, as it was last
	next  uint16 // 1 + the one that has followed it last
}

// speaker codes a hash, which may be a likely one, and returns 1 + its number.
func (m *model) speaker(sort int, likely uint16, hash uint32) uint16 {
	s := &m.speakers
	number, known := s.numbers[hash]
	if !known {
		number = uint16(len(s.list))
	}
	if likely != 0 && m.flag(colSpeaker.by(sort), number+1 == likely) {
		return likely
	}
	if number, known = s.code(&m.sheet, colSpeaker.by(4+sort), number); !known {
		m.learn(1, 0)
		number, s.list = uint16(len(s.list)), append(s.list, speaker{hash: uint32(m.bits(uint64(hash), 32))})
		if s.add(number); m.encoding {
			if s.numbers == nil {
				s.numbers = map[uint32]uint16{}
			}
			s.numbers[hash] = number
		}
	}
	return number + 1
}

// keptWords codes what a request's row remembers of some writes, and appends that to b. It is mostly one of the same sender, with a word for each of its lines.
func (m *model) keptWords(b []byte, in *schema.RowReader) []byte {
	words := in.KeptWords(m.spoken[:0])
	count := m.count(colSpeaker.by(8), len(words), schema.KeptWordsMax)
	words = grown(words, count-1)
	from, last, rise := m.sender, schema.KeptWord{OrderEntry: schema.OrderEntry{Counter: m.ID.Counter}}, uint64(0)
	var line uint16
	for i := range words {
		w, later := &words[i], min(i, 1)
		from.speaker = m.speaker(later, from.speaker, w.Client)
		if w.Client = m.speakers.list[from.speaker-1].hash; w.Client == 0 {
			last.Counter = 0
		}
		w.Parts = schema.Parts(m.symbol(colSpeaker.by(10+later*(1+int(last.Parts&15))), byte(w.Parts)))
		w.Counter = m.near(colSpeaker.by(28+later), last.Counter, w.Counter)
		w.Until = schema.Minute(m.near(colSpeaker.by(30+later), uint64(last.Until), uint64(w.Until)))
		if last = *w; !m.flag(colSpeaker.by(32+later), w.Epoch != 0) {
			continue
		}
		if line == 0 {
			line = m.speaker(2, from.firstLine, w.Line)
			from.firstLine = line
		} else {
			next := m.speaker(3, m.speakers.list[line-1].next, w.Line)
			m.speakers.list[line-1].next, line = next, next
		}
		if l := &m.speakers.list[line-1]; l.epoch == 0 {
			l.epoch = m.number(colSpeaker.by(34), w.Epoch)
		} else {
			rise = m.near(colSpeaker.by(35+later), rise, w.Epoch-l.epoch)
			l.epoch += rise
		}
		w.Line, w.Epoch = m.speakers.list[line-1].hash, m.speakers.list[line-1].epoch
	}
	m.spoken = words
	return schema.AppendKeptWords(b, words)
}
