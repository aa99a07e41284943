package fill

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"emberline/internal/booking"
	"emberline/internal/fold"
)

// A demand is what makes a unit as capable as the one that was wanted: it has all the wanted tags, except that a better type will do.
// As in the Incident Command System, type1 is the most capable.
type demand struct {
	tags  []string // that a unit must have
	types []int    // for each of which it must have that type or a better one
	where string   // says the same as types to the rules
	suits map[*pool][]bool
}

// typeOf returns the number in a tag from type1 to type9, or else 0.
func typeOf(tag string) int {
	if digit, ok := strings.CutPrefix(fold.Key(tag), "type"); ok && len(digit) == 1 && '1' <= digit[0] && digit[0] <= '9' {
		return int(digit[0] - '0')
	}
	return 0
}

// demandFor takes the tags literally if the search has a condition of its own, since a fallback has room for only one.
func (s *Stock) demandFor(wanted []string, literally bool) *demand {
	key := strconv.FormatBool(literally) + strings.Join(wanted, "\n")
	if s.demands[key] != nil {
		return s.demands[key]
	}
	d, clauses := &demand{suits: map[*pool][]bool{}}, []string(nil)
	for _, tag := range wanted {
		if worst := typeOf(tag); worst > 1 && !literally {
			d.types, clauses = append(d.types, worst), append(clauses, s.anyTypeUpTo(worst))
		} else {
			d.tags = append(d.tags, tag)
		}
	}
	if d.where = strings.Join(clauses, " && "); len(d.where) > booking.WhereMax {
		d.tags, d.types, d.where = wanted, nil, ""
	}
	s.demands[key] = d
	return d
}

// anyTypeUpTo names each spelling, since a condition sees tags as they are spelt.
func (s *Stock) anyTypeUpTo(worst int) string {
	var tests []string
	add := func(tag string) {
		if test := strconv.Quote(tag) + " in tags"; !slices.Contains(tests, test) {
			tests = append(tests, test)
		}
	}
	for n := 1; n <= worst; n++ {
		add(fmt.Sprint("type", n))
	}
	for _, tag := range s.tags {
		if isTypeUpTo(tag, worst) {
			add(tag)
		}
	}
	return "(" + strings.Join(tests, " || ") + ")"
}

func isTypeUpTo(tag string, worst int) bool { return typeOf(tag) > 0 && typeOf(tag) <= worst }

// suitsIn says which of a pool's tag lists meet the demand.
func (d *demand) suitsIn(p *pool) []bool {
	if d.suits[p] == nil {
		for _, has := range p.tagLists {
			lacksTag := func(tag string) bool {
				return !slices.ContainsFunc(has, func(t string) bool { return fold.Same(t, tag) })
			}
			lacksType := func(worst int) bool {
				return !slices.ContainsFunc(has, func(t string) bool { return isTypeUpTo(t, worst) })
			}
			d.suits[p] = append(d.suits[p], !slices.ContainsFunc(d.tags, lacksTag) && !slices.ContainsFunc(d.types, lacksType))
		}
	}
	return d.suits[p]
}
