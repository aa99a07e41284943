package column

import "strings"

// A speller has the letters that have followed each letter in words. Zero stands for either end of a word.
type speller [256]dictionary[byte, struct{}]

// spellWord codes a word that is new, each letter by the one before it. A long one goes as text, where repeats are found.
func (m *model) spellWord(word string) string {
	const lettersMax = 24
	if X[2] != 0 || m.isOldFile() || m.flag(colLetter, len(word) > lettersMax || strings.IndexByte(word, 0) >= 0) {
		return m.spell(word)
	}
	if m.speller == nil {
		m.speller = new(speller)
	}
	var letter byte
	var prev int32
	for spelled := make([]byte, 0, lettersMax+1); len(spelled) <= lettersMax; spelled = append(spelled, letter) {
		var next byte
		if len(spelled) < len(word) {
			next = word[len(spelled)]
		}
		if X[43] > 0 {
			ctx := min(int(prev), 39)
			switch X[43] {
			case 2:
				ctx += 40 * min(len(spelled)/3, 2)
			case 3:
				ctx += 40 * oneIf(len(spelled) > 3)
			case 4:
				ctx += 40*oneIf(len(spelled) > 3) + 80*oneIf(len(spelled) >= 2 && strings.IndexByte("aeiou", spelled[len(spelled)-2]) >= 0)
			}
			t := m.speller[0].code(m, colLetter+column(2+ctx)<<columnBits, next, nil, spellLetter)
			if prev, letter = t.rank+1, t.key; letter == 0 {
				return string(spelled)
			}
		} else if letter = m.speller[letter].code(m, colLetter.by(2+int(letter%31)+31*oneIf(X[44] > 0 && len(spelled) >= X[44] || X[15] == 0 && len(spelled) >= 2 && strings.IndexByte("aeiou", spelled[len(spelled)-2]) >= 0)), next, nil, spellLetter).key; letter == 0 {
			m.learned += len(spelled)
			return string(spelled)
		}
	}
	m.require(false, "too long a word")
	return ""
}

func spellLetter(m *model, letter byte) byte { return m.symbol(colLetter.by(1), letter) }
