package exchange

import (
	"bufio"
	"io"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// breaks are where a spreadsheet may start a new cell in spite of the quotes, if it doesn't split at commas.
const breaks = ";\t\r\n"

// writeSheet writes CSV. Unlike encoding/csv, it also quotes a cell that has a semicolon or a tab.
func writeSheet(w io.Writer, rows [][]string) error {
	out := bufio.NewWriter(w)
	for _, row := range rows {
		for i, cell := range row {
			if i > 0 {
				out.WriteByte(',')
			}
			if strings.ContainsAny(cell, breaks+`,"`) || strings.TrimSpace(cell) != cell {
				cell = `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
			}
			out.WriteString(cell)
		}
		out.WriteByte('\n')
	}
	return out.Flush()
}

// inert keeps a user's text from running as a formula in a spreadsheet, and from driving a terminal.
func inert(cell string) string {
	return mapParts(withoutControls(cell), func(part string) string {
		if needsMark(part) {
			return "'" + part
		}
		return part
	})
}

// typed takes away the marks that inert has added.
func typed(cell string) string {
	return mapParts(cell, func(part string) string {
		if needsMark(part) {
			return strings.TrimPrefix(part, "'")
		}
		return part
	})
}

// needsMark reports whether text could be taken for a formula, or for one that has been marked. Some spreadsheets
// first take away spaces and quotes, and some accept full-width signs.
func needsMark(part string) bool {
	rest := strings.TrimLeftFunc(norm.NFKC.String(part), func(r rune) bool { return unicode.IsSpace(r) || r == '\'' || r == '"' })
	return strings.IndexAny(rest, "=+-@") == 0
}

// mapParts changes each part of a cell that could become a cell of its own.
func mapParts(cell string, change func(string) string) string {
	var b strings.Builder
	for {
		end := strings.IndexAny(cell, breaks)
		if end < 0 {
			return b.String() + change(cell)
		}
		b.WriteString(change(cell[:end]) + cell[end:end+1])
		cell = cell[end+1:]
	}
}

// withoutControls blanks the control characters other than tabs and line breaks.
func withoutControls(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) && !strings.ContainsRune(breaks, r) {
			return ' '
		}
		return r
	}, text)
}
