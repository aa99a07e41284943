package warn

import (
	"cmp"
	"slices"
	"strings"

	"emberline/internal/state/register"
)

// namesMax is the most names that a warning suggests.
const namesMax = 3

// nearestNames returns the incidents whose names are a few slips away from a label, or have it as a part, the nearest first.
func nearestNames(incidents []*register.Incident, label string) (names []string) {
	type match struct {
		name  string
		slips int
	}
	var matches []match
	typed := register.IncidentKey(label)
	most := min(1+len(typed)/4, 3)
	for _, i := range incidents {
		if key := i.Key(); len(typed) > 2 && strings.Contains(key, typed) || len(key) > 2 && strings.Contains(typed, key) {
			matches = append(matches, match{i.Name, min(slipsBetween(typed, key, most), most)})
		} else if slips := slipsBetween(typed, key, most); slips <= most {
			matches = append(matches, match{i.Name, slips})
		}
	}
	slices.SortStableFunc(matches, func(a, b match) int { return cmp.Compare(a.slips, b.slips) })
	for _, m := range matches[:min(len(matches), namesMax)] {
		names = append(names, m.name)
	}
	return names
}

// slipsBetween counts the bytes that must be added, dropped, changed or swapped to make one text of another. It gives up beyond most.
func slipsBetween(a, b string, most int) int {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	if a == "" || b == "" {
		return min(len(a)+len(b), most+1)
	} else if most == 0 || max(len(a)-len(b), len(b)-len(a)) > most {
		return most + 1
	}
	slips := min(slipsBetween(a[1:], b[1:], most-1), slipsBetween(a[1:], b, most-1), slipsBetween(a, b[1:], most-1))
	if len(a) > 1 && len(b) > 1 && a[0] == b[1] && a[1] == b[0] {
		slips = min(slips, slipsBetween(a[2:], b[2:], most-1))
	}
	return 1 + slips
}
