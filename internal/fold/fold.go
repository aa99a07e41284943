// Package fold tells which names people take for the same: those that differ only in letter case, Unicode form,
// spacing, invisible characters, or the typography of dashes and quotes.
//
// Results and stored indexes depend on this, so a name's key must never change. Unicode guarantees that for the
// normal form and the case folding of every character that has been assigned. So the package folds only those of
// Unicode 15.0, takes all other classes of characters from its own lists, and is tested against a digest.
package fold

import (
	"cmp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"
)

// Same reports whether two names have the same Key.
func Same(a, b string) bool { return a == b || HasKey(a, Key(b)) }

// HasKey is Same for a name and a Key. It costs a usual name no allocation.
func HasKey(name, key string) bool {
	if isTidy(name) {
		return len(name) == len(key) && strings.EqualFold(name, key)
	}
	return Key(name) == key
}

// Key returns the form in which a name is compared. It is not for showing. A name with no visible
// character is its own key, so only the empty name has the empty key.
func Key(name string) string {
	if isTidy(name) {
		return strings.ToLower(name)
	}
	return recent.key(name)
}

func foldUntidy(name string) string {
	return cmp.Or(strings.Join(strings.FieldsFunc(foldAssigned(name), isSpace), " "), name)
}

// Work estimates what folding some names costs beyond the usual, in units of 100 ns. The time goes with the
// length of the key, which Unicode can make eleven times that of the name.
func Work(names ...string) (work int) {
	for _, name := range names {
		if !isTidy(name) {
			work += max(len(Key(name))-len(name), 0)
		}
	}
	return work
}

// Cost is what a read is charged for folding some names, in the same units. Unlike Work it decides no result, so it
// counts the whole key of any name that is not of the usual sort.
func Cost(names ...string) (work int) {
	for _, name := range names {
		if !isTidy(name) {
			work += len(Key(name))
		}
	}
	return work
}

// isTidy recognizes the usual names: printable ASCII, with only single spaces between words.
func isTidy(name string) bool {
	for i := range len(name) {
		if c := name[i]; c < ' ' || c >= utf8.RuneSelf || c == ' ' && (i == 0 || i == len(name)-1 || name[i-1] == ' ') {
			return false
		}
	}
	return true
}

var assigned = rangetable.Assigned("15.0.0")

// isOpaque picks what is left as it is. That includes the bytes of a name that isn't UTF-8.
func isOpaque(r rune) bool { return r == utf8.RuneError || !unicode.Is(assigned, r) }

// foldAssigned folds the parts of a name between its opaque characters.
func foldAssigned(name string) string {
	var b strings.Builder
	for {
		end := strings.IndexFunc(name, isOpaque)
		if end < 0 {
			return b.String() + caseless(name)
		}
		_, size := utf8.DecodeRuneInString(name[end:])
		b.WriteString(caseless(name[:end]) + name[end:end+size])
		name = name[end+size:]
	}
}

// caseless is Unicode's compatibility caseless match (definition D146), with plain characters for the fancy ones.
func caseless(s string) string {
	s = norm.NFD.String(strings.Map(plain, s))
	for range 2 {
		s = norm.NFKD.String(strings.Map(plain, cases.Fold().String(s)))
	}
	return strings.Map(plain, s)
}

// plain returns what a character counts as, or -1 if it counts for nothing.
func plain(r rune) rune {
	switch {
	case r < 0xad:
		return r
	case unicode.Is(invisible, r):
		return -1
	case '‐' <= r && r <= '―', r == '−':
		return '-'
	case r == '‘', r == '’', r == 'ʼ':
		return '\''
	case r == '“', r == '”':
		return '"'
	case 0xab70 <= r && r <= 0xabbf: // package cases swaps the two cases of Cherokee, where it should choose one
		return r - 0xab70 + 0x13a0
	case 0x13f8 <= r && r <= 0x13fd:
		return r - 8
	}
	return r
}

// invisible has Unicode's default ignorable code points, such as zero-width spaces and soft hyphens.
var invisible = &unicode.RangeTable{
	R16: []unicode.Range16{
		{0x00ad, 0x00ad, 1}, {0x034f, 0x034f, 1}, {0x061c, 0x061c, 1}, {0x115f, 0x1160, 1}, {0x17b4, 0x17b5, 1},
		{0x180b, 0x180f, 1}, {0x200b, 0x200f, 1}, {0x202a, 0x202e, 1}, {0x2060, 0x206f, 1}, {0x3164, 0x3164, 1},
		{0xfe00, 0xfe0f, 1}, {0xfeff, 0xfeff, 1}, {0xffa0, 0xffa0, 1},
	},
	R32:         []unicode.Range32{{0x1bca0, 0x1bca3, 1}, {0x1d173, 0x1d17a, 1}, {0xe0000, 0xe0fff, 1}},
	LatinOffset: 1,
}

// isSpace picks the spaces that the normal form has left.
func isSpace(r rune) bool {
	return r == ' ' || '\t' <= r && r <= '\r' || r == 0x85 || r == 0x1680 || r == 0x2028 || r == 0x2029
}
