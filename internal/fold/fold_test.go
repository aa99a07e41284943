package fold

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"unicode"
)

func TestNamesThatPeopleTakeForTheSame(t *testing.T) {
	groups := [][]string{
		{"T-14", "t-14", " T-14\t", "T-14\u200b", "\ufeffT-14", "Ｔ－１４", "T\u201114", "T–14", "T-\u00ad14"},
		{"T-15"}, {"T14"}, {"T 14"},
		{"Tender 7", "tender\u00a07", "TENDER  7", "Tender\u202f7\u3000", "Tender \u200b 7"},
		{"Cami\u00f3n-2", "Camio\u0301n-2", "CAMI\u00d3N-2"},
		{"Camion-2"},
		{"Straße", "STRASSE", "STRAẞE"},
		{"ΟΔΟΣ", "οδος", "οδοσ"},
		{"Vi\u1ec7t", "Vie\u0302\u0323t", "Vie\u0323\u0302t", "Vie\u0302\u200d\u0323t"},
		{"O'Brien", "o’brien"},
		{"ᏣᎳᎩ", "ꮳꮃꭹ"},
		{"한강", "\u1112\u1161\u11ab\u1100\u1161\u11bc"},
		{"A\xffB", "a\xffb"}, {"a\xfeb"},
		{""}, {" "}, {"\u200b"},
	}
	for i, group := range groups {
		for j, other := range groups {
			for _, name := range group {
				if Same(name, other[0]) != (i == j) {
					t.Errorf("%q has the key %q, and %q has %q", name, Key(name), other[0], Key(other[0]))
				}
			}
		}
	}
}

// If this fails after an upgrade of Go or of x/text, results would change. Mend the package, not the digest.
func TestKeysNeverChange(t *testing.T) {
	sum := sha256.New()
	for r := range rune(unicode.MaxRune + 1) {
		if r > 0x33fff && (r < 0xe0000 || r > 0xe0fff) && r%251 != 0 { // nothing is assigned there but for private use
			continue
		}
		name := "A\u0301" + string(r) + "\u0323b" // the marks show where the character sorts among them
		key := Key(name)
		if Key(key) != key {
			t.Errorf("%+q has the key %+q, and that has %+q", name, key, Key(key))
		}
		fmt.Fprintln(sum, key)
	}
	fmt.Fprintln(sum, Key("a"+strings.Repeat("\u0301\u0323", 31)))
	if got := fmt.Sprintf("%x", sum.Sum(nil)[:12]); got != "0d64fe589a12ae34784dd129" {
		t.Errorf("the digest is %s", got)
	}
}

func TestAUsualKeyCostsNoAllocation(t *testing.T) {
	if n := testing.AllocsPerRun(10, func() { Key("water tender"); HasKey("Pine Gulch", "pine gulch") }); n != 0 {
		t.Errorf("it costs %v", n)
	}
}
