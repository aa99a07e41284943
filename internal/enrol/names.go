package enrol

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"emberline/internal/wire"
)

var numberRange = regexp.MustCompile(`^([^{}]*)\{(\d{1,9})\.\.(\d{1,9})\}([^{}]*)$`)

// Expand returns the names that a pattern such as t{001..600} stands for, as most shells would. A name stands for itself.
func Expand(pattern string) ([]string, error) {
	if !strings.ContainsAny(pattern, "{}") {
		return []string{pattern}, nil
	}
	m := numberRange.FindStringSubmatch(pattern)
	if m == nil {
		return nil, fmt.Errorf("%.80q is no pattern; write one range of numbers, as in t{001..600}", pattern)
	}
	first, _ := strconv.Atoi(m[2]) // nine digits fit
	last, _ := strconv.Atoi(m[3])
	if last < first {
		return nil, fmt.Errorf("%.80q counts down; put the lower number first", pattern)
	} else if last-first >= wire.MembersMax {
		return nil, fmt.Errorf("%.80q stands for %d names, and %w", pattern, last-first+1, ErrFull)
	}
	width := 0
	if len(m[2]) > 1 && m[2][0] == '0' || len(m[3]) > 1 && m[3][0] == '0' {
		width = max(len(m[2]), len(m[3]))
	}
	names := make([]string, 0, last-first+1)
	for n := first; n <= last; n++ {
		names = append(names, fmt.Sprintf("%s%0*d%s", m[1], width, n, m[4]))
	}
	return names, nil
}
