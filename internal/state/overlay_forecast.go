package state

import (
	"maps"
	"slices"

	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
)

// A forecast is what those effects have left. It is empty in Tables.
type forecast struct {
	covered     map[ids.Key]bool
	unsettled   map[ids.Key]int // counts such writes
	doubts      map[fleet.Number][]schema.Window
	doubtsOfAll int
	doubtsOfAny []schema.Window // see AnyUnit
	contests    map[fleet.Number][]schema.Window
}

func (f *forecast) clone() forecast {
	c := forecast{maps.Clone(f.covered), maps.Clone(f.unsettled), maps.Clone(f.doubts), f.doubtsOfAll, slices.Clone(f.doubtsOfAny), maps.Clone(f.contests)}
	for _, byResource := range [...]map[fleet.Number][]schema.Window{c.doubts, c.contests} {
		for n, windows := range byResource {
			byResource[n] = slices.Clone(windows)
		}
	}
	return c
}

func (v *view) foresee(c *change, e *schema.Effect) {
	f := &v.forecast
	if !v.tentative {
		return
	} else if f.covered == nil {
		*f = forecast{covered: map[ids.Key]bool{}, unsettled: map[ids.Key]int{}, doubts: map[fleet.Number][]schema.Window{}, contests: map[fleet.Number][]schema.Window{}}
	}
	if k := c.key; e.Kind == schema.Cover {
		f.covered[k] = true
		v.rows.onUndo(func() { delete(f.covered, k) })
	} else if e.Kind == schema.Unsettle {
		booking := v.names.ids.Intern(e.Of)
		f.unsettled[booking]++
		v.rows.onUndo(func() { f.unsettled[booking]-- })
	} else if len(c.grants) == 0 {
		f.doubtsOfAll++
		v.rows.onUndo(func() { f.doubtsOfAll-- })
	}
	windows := f.doubts
	if e.Kind == schema.Contest {
		windows = f.contests
	}
	for _, g := range c.grants {
		if e.Kind == schema.Doubt && g.Choice == schema.AnyUnit {
			f.doubtsOfAny = append(f.doubtsOfAny, g.Window)
			v.rows.onUndo(func() { f.doubtsOfAny = f.doubtsOfAny[:len(f.doubtsOfAny)-1] })
			continue
		}
		windows[g.Resource] = append(windows[g.Resource], g.Window)
		v.rows.onUndo(func() { windows[g.Resource] = windows[g.Resource][:len(windows[g.Resource])-1] })
	}
}

// IsTentative implements Reader.
func (v *view) IsTentative() bool { return v.tentative }

// Sure implements Reader.
func (v *view) Sure(id string) bool {
	k, r := v.find(id)
	return r.Is(ledger.Known) && (!r.Is(ledger.Tentative) || v.forecast.covered[k])
}

// Settled implements Reader.
func (v *view) Settled(booking string) bool {
	v.reads.All()
	b, ok := v.Booking(booking)
	return ok && !b.Tentative && v.forecast.unsettled[v.keyOf(booking)] == 0
}

// InDoubt implements Reader.
func (v *view) InDoubt(s schema.Slot) bool {
	v.reads.All()
	n, ok := v.fleet.Find(s.Resource)
	return v.forecast.doubtsOfAll > 0 || slices.ContainsFunc(v.forecast.doubtsOfAny, s.Overlaps) || ok && slices.ContainsFunc(v.forecast.doubts[n], s.Overlaps)
}

// Contested implements Reader.
func (v *view) Contested(s schema.Slot) bool {
	v.reads.All()
	n, ok := v.fleet.Find(s.Resource)
	return ok && slices.ContainsFunc(v.forecast.contests[n], s.Overlaps)
}
