package pattern

import (
	"slices"
	"strconv"
	"strings"

	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
)

// This file codes terms and words, and spells those that are new.

// term codes a term by its rank among all of its kind.
func (m *model) term(col column, kind numbered.TermKind, t numbered.Term) numbered.Term {
	number, ok := m.terms[kind].code(&m.sheet, col, uint16(t))
	if !ok {
		number = uint16(m.newTerm(kind, t))
		m.terms[kind].add(number)
	}
	return numbered.Term(number)
}

// anyTerm is term for a field that is too rare for a column of its own.
func (m *model) anyTerm(kind numbered.TermKind, t numbered.Term) numbered.Term {
	return m.term(colTerm.by(int(kind)), kind, t)
}

// among codes a term by its rank among a few that are likely.
func (m *model) among(likely *ranking, col column, kind numbered.TermKind, t numbered.Term) numbered.Term {
	number, ok := likely.code(&m.sheet, col.by(sizeOf(len(likely.members))), uint16(t))
	if !ok {
		m.learn(0, 4)
		number = uint16(m.anyTerm(kind, t))
		likely.add(number)
	}
	return numbered.Term(number)
}

// learn counts the memory of something that the model will keep.
func (m *model) learn(things, bytes int) {
	m.learned += things*learnedEach + bytes
	require(m.learned < 2*learnedMax, "too much is new")
}

// termOf returns an encoder's term for a text.
func (m *model) termOf(kind numbered.TermKind, text string) numbered.Term {
	t, ok := m.numberer.Term(kind, text)
	require(ok, "no room for a term")
	return t
}

func (m *model) newTerm(kind numbered.TermKind, t numbered.Term) numbered.Term {
	var given string
	if m.encoding {
		given = m.numberer.Text(kind, t)
	}
	var text []byte
	var stem uint16
	switch room := make([]byte, 0, 64); kind {
	case numbered.ShapeTerm:
		for i := range m.count(colShapeByte, len(given), numbered.TermBytesMax) {
			room = append(room, m.symbol(colShapeByte.by(1+i), byteAt(given, i)))
		}
		text = room
	case numbered.StreamTerm, numbered.GivenTerm:
		text = m.random(room, kind, given)
	default:
		text, stem = m.name(room, int(kind), given)
	}
	t = m.termOf(kind, string(text))
	switch m.lastText[kind] = m.numberer.Text(kind, t); kind {
	case numbered.StreamTerm:
		m.streams = grown(m.streams, int(t))
		m.streams[t].id = little.Uint64(text)
	case numbered.ClientTerm:
		m.clients = grown(m.clients, int(t))
		m.clients[t].hash = mix(uint64(len(m.terms[kind].members)))
	case numbered.IncidentTerm:
		m.incidents = grown(m.incidents, int(t))
	case numbered.ResourceTerm:
		m.units = grown(m.units, int(t))
		m.units[t].stem = stem
	}
	return t
}

func byteAt(text string, i int) byte {
	if i < len(text) {
		return text[i]
	}
	return 0
}

// random codes a text whose bytes are random, but may be those of the last of its kind.
func (m *model) random(b []byte, kind numbered.TermKind, text string) []byte {
	last, same := m.lastText[kind], 0
	for i := range m.count(colTextLength.by(1+oneIf(kind == numbered.GivenTerm)), len(text), numbered.TermBytesMax) {
		v := byteAt(text, i)
		if same = oneIf(m.flag(colTerm.by(16+min(i, 22)*2+same), v == byteAt(last, i))); same != 0 {
			b = append(b, byteAt(last, i))
		} else {
			b = append(b, byte(m.bits(uint64(v), 8)))
		}
	}
	return b
}

// name codes a text as a stem and the number that may end it, and appends it to b.
func (m *model) name(b []byte, sort int, text string) (_ []byte, stem uint16) {
	letters, number := cutNumber(text)
	stem = m.word(&m.stems, colStem.by(sort), letters)
	return appendNumber(m.stems.append(b, stem), m.number(colNameNumber.by(4*sort+min(int(stem), 3)), number)), stem
}

// cutNumber returns 1 + the number that ends a text, or else zero.
func cutNumber(text string) (stem string, number uint64) {
	const digitsMax = 18
	end := len(text)
	for end > 0 && len(text)-end < digitsMax && isDigit(text[end-1]) {
		end--
	}
	for end < len(text)-1 && text[end] == '0' {
		end++
	}
	if end < len(text) {
		number, _ = strconv.ParseUint(text[end:], 10, 64)
		number++
	}
	return text[:end], number
}

// appendNumber is the inverse of cutNumber.
func appendNumber(stem []byte, number uint64) []byte {
	if number == 0 {
		return stem
	}
	return strconv.AppendUint(stem, number-1, 10)
}

func isDigit(c byte) bool  { return '0' <= c && c <= '9' }
func isLetter(c byte) bool { return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' }

// A vocabulary has texts that are no terms.
type vocabulary struct {
	ranking
	letters []byte
	spans   []span
	numbers map[string]uint16 // only an encoder has it
}

type span struct{ start, size uint32 }

// wordBytesMax bounds a word, and a stem.
const wordBytesMax = 4 << 10

// word codes a text by its rank, and returns its number.
func (m *model) word(v *vocabulary, col column, text string) uint16 {
	number := uint16(len(v.spans))
	if m.encoding {
		if known, ok := v.numbers[text]; ok {
			number = known
		}
	}
	number, ok := v.code(&m.sheet, col, number)
	if ok {
		return number
	}
	number, start := uint16(len(v.spans)), len(v.letters)
	v.letters = slices.Grow(m.spell(v.letters, text), wordRoom)
	v.spans = append(v.spans, span{uint32(start), uint32(len(v.letters) - start)})
	m.learn(1, len(v.letters)-start)
	if v.add(number); m.encoding {
		if v.numbers == nil {
			v.numbers = map[string]uint16{}
		}
		v.numbers[strings.Clone(text)] = number
	}
	return number
}

// wordRoom is how many bytes are copied for any short word, since the processor could not foresee its length.
const wordRoom = 16

func (v *vocabulary) append(b []byte, number uint16) []byte {
	s := v.spans[number]
	if s.size > wordRoom {
		return append(b, v.letters[s.start:][:s.size]...)
	}
	b = slices.Grow(b, wordRoom)
	*(*[wordRoom]byte)(b[len(b):][:wordRoom]) = [wordRoom]byte(v.letters[s.start : s.start+wordRoom])
	return b[:len(b)+int(s.size)]
}

// spell codes each letter of a text by the one before, and appends it to b.
func (m *model) spell(b []byte, text string) []byte {
	const first, digit, other = 26, 27, 28
	before := first
	for i := range m.count(colTextLength.by(3), len(text), wordBytesMax) {
		c := m.symbol(colLetter.by(before), byteAt(text, i))
		if b, before = append(b, c), other; isLetter(c) {
			before = int(c%32 - 1)
		} else if isDigit(c) {
			before = digit
		}
	}
	return b
}

// note codes a text word by word, and appends it to b after its length.
func (m *model) note(b []byte, note string) []byte {
	b, start := schema.BeginText(b)
	for range 1 + m.count(colWord.by(1), strings.Count(note, " "), schema.ResultMax) {
		var word string
		if m.encoding {
			word, note, _ = strings.Cut(note, " ")
		}
		b = append(m.words.append(b, m.word(&m.words, colWord, word)), ' ')
		require(len(b) <= textsMax, "too long a note")
	}
	return schema.EndText(b[:len(b)-1], start)
}
