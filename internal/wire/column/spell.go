package column

import (
	"math/bits"
	"strconv"
	"strings"
)

// This file spells the words and names that are new to a model.

// A speller has the letters that have followed each letter. Zero stands for either end of a word.
type speller [256]*dictionary[byte, struct{}]

// spellWord codes each letter by the one before it. A long word goes as text, where repeats are found.
func (m *model) spellWord(word string) string {
	const lettersMax, early = 24, 4
	if m.isOldFile() || m.flag(colLetter, len(word) > lettersMax || strings.IndexByte(word, 0) >= 0) {
		return m.spell(word)
	}
	var letter byte
	for spelled := make([]byte, 0, lettersMax+1); len(spelled) <= lettersMax; spelled = append(spelled, letter) {
		if m.speller[letter] == nil {
			m.speller[letter] = &dictionary[byte, struct{}]{steady: true}
		}
		var next byte
		if len(spelled) < len(word) {
			next = word[len(spelled)]
		}
		col := colLetter.by(2 + int(letter%31) + 31*oneIf(len(spelled) >= early))
		if letter = m.speller[letter].code(m, col, next, nil, spellLetter).key; letter == 0 {
			m.learned += len(spelled)
			return string(spelled)
		}
	}
	m.require(false, "too long a word")
	return ""
}

func spellLetter(m *model, letter byte) byte { return m.symbol(colLetter.by(1), letter) }

// spellResource sets apart the number that ends most names in a fleet.
func (m *model) spellResource(name string) string {
	stem, number := name, uint64(0) // counted from 1
	if id := parseID(name); id.form == idCounted && id.number+1 != 0 {
		stem, number = id.client, id.number+1
	}
	t := m.stems.code(m, colStem, stem, nil, (*model).spell)
	if name, number = t.key, t.memo.code(m, number); number > 0 {
		name += strconv.FormatUint(number-1, 10)
	}
	m.learned += len(name)
	return name
}

const numberedMax = 1 << 14

// A numbering is the numbers below numberedMax that one stem has had. A new name can't have any of those.
type numbering struct {
	taken     []uint64 // a bit for each
	end, gaps int      // one more than the highest, and how many below that aren't taken
}

// code codes a number by which gap it fills, if any.
func (n *numbering) code(m *model, number uint64) uint64 {
	fills := number < uint64(n.end) && n.taken[number/64]>>(number%64)&1 == 0
	if n.gaps > 0 && !m.isOldFile() && m.flag(colResourceNumber.by(1), fills) {
		below := 0
		if fills {
			below = n.gapsBelow(number)
		}
		number = n.gap(m.uniform(below, n.gaps))
		n.gaps--
	} else if number = m.number(colResourceNumber, number); number < uint64(n.end) || number >= numberedMax || m.full() {
		return number
	} else {
		more := int(number/64) + 1 - len(n.taken)
		n.taken, m.learned = append(n.taken, make([]uint64, more)...), m.learned+8*more
		n.end, n.gaps = int(number)+1, n.gaps+int(number)-n.end
	}
	n.taken[number/64] |= 1 << (number % 64)
	return number
}

func (n *numbering) gapsBelow(number uint64) int {
	gaps := bits.OnesCount64(^n.taken[number/64] & (1<<(number%64) - 1))
	for _, word := range n.taken[:number/64] {
		gaps += bits.OnesCount64(^word)
	}
	return gaps
}

// gap returns the free number that has so many gaps below it.
func (n *numbering) gap(below int) uint64 {
	at := 0
	for ; bits.OnesCount64(^n.taken[at]) <= below; at++ {
		below -= bits.OnesCount64(^n.taken[at])
	}
	free := ^n.taken[at]
	for range below {
		free &= free - 1
	}
	return uint64(64*at + bits.TrailingZeros64(free))
}
