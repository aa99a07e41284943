package exchange

import (
	"encoding/csv"
	"strings"
	"testing"
	"unicode/utf8"
)

func FuzzTextStaysTextInASheet(f *testing.F) {
	for _, text := range []string{"Engine 41;=1+1;", "ok\t=1+1\t", `a;"=1`, "'=1+1", "'a", "a\n@b", "\x1b[2J\x00\u009b"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if !utf8.ValidString(text) || strings.Contains(text, "\r\n") { // a reader of CSV makes that a plain line break
			return
		}
		var sheet strings.Builder
		if err := writeSheet(&sheet, [][]string{{inert(text), "last"}}); err != nil || strings.ContainsAny(sheet.String(), "\x00\x1b\u009b") {
			t.Fatalf("%q: %v", &sheet, err)
		}
		for cell := range strings.FieldsFuncSeq(sheet.String(), func(r rune) bool { return strings.ContainsRune(";\t\r\n", r) }) {
			if strings.IndexAny(strings.TrimLeft(cell, `" `), "=+-@") == 0 {
				t.Errorf("%q has the formula %q", &sheet, cell)
			}
		}
		if row, err := csv.NewReader(strings.NewReader(sheet.String())).Read(); err != nil || typed(row[0]) != withoutControls(text) {
			t.Errorf("%q is read back as %q: %v", text, row, err)
		}
	})
}
