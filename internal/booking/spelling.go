package booking

import (
	"slices"

	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// A request may spell a resource in any way that has the same fold.Key. Its body stays as it was typed, and the
// rules go by the stored ids. So no other part of them, and no result, ever has a second spelling.

// resolve gives each resource that a request names its stored id. It sets twins if a name could mean several.
func (r *Request) resolve(view state.Reader) {
	r.twins = nil
	spell := func(name *string) (changed bool) {
		if *name == "" {
			return false
		}
		id, twins := view.Spelling(*name)
		if r.twins == nil {
			r.twins = twins
		}
		changed, *name = id != *name, id
		return changed
	}

	spell(&r.Resource.ID)
	for i := range r.Needs {
		n := &r.Needs[i]
		spell(&n.Resource)
		for j := range n.Else {
			spell(&n.Else[j].Resource)
		}
	}
	// A replica may have shown a resource whose waiting put has since lost to one with another spelling.
	for _, slots := range [...][]schema.Slot{r.Shown.Slots, r.Again.Slots} {
		for i := range slots {
			if i >= len(r.Needs) || slots[i].Resource != r.Needs[i].Resource {
				spell(&slots[i].Resource)
			}
		}
	}
	if r.Op == PutHold {
		changed := false
		for i := range r.Hold.Resources {
			changed = spell(&r.Hold.Resources[i]) || changed
		}
		if changed {
			r.Hold.Resources = distinct(r.Hold.Resources, func(id string) string { return id })
		}
	}
}

// resolveUnsettled does the same for Shown.Unsettled, which only the rules read. It reports whether any name has changed.
func (r *Request) resolveUnsettled(view state.Reader) (changed bool) {
	for i, s := range r.Shown.Unsettled {
		if id, _ := view.Spelling(s.Resource); id != s.Resource {
			r.Shown.Unsettled, changed = slices.Clone(r.Shown.Unsettled), true
			r.Shown.Unsettled[i].Resource = id
		}
	}
	return changed
}

// foldingWork is what it costs to fold the request's names. It counts toward its site's share of the primary's time.
func (r *Request) foldingWork() int {
	work := fold.Work(r.Crew, r.Incident, r.Number)
	for i := range r.Needs {
		n := &r.Needs[i]
		work += fold.Work(n.Resource)
		for j := range n.Else {
			work += fold.Work(n.Else[j].Resource, n.Else[j].Kind) + fold.Work(n.Else[j].Tags...)
		}
	}
	for i := range r.Steps {
		work += r.Steps[i].foldingWork()
	}
	return work
}

// distinct returns the first of the names that have each key.
func distinct(names []string, key func(string) string) []string {
	seen := make(map[string]bool, len(names))
	return slices.DeleteFunc(slices.Clone(names), func(name string) (again bool) {
		k := key(name)
		again, seen[k] = seen[k], true
		return again
	})
}

// spelt returns a resolved copy of a request.
func (r *Request) spelt(view state.Reader) *Request {
	c := *r
	c.Needs, c.Shown.Slots, c.Again.Slots = slices.Clone(r.Needs), slices.Clone(r.Shown.Slots), slices.Clone(r.Again.Slots)
	for i := range c.Needs {
		c.Needs[i].Else = slices.Clone(c.Needs[i].Else)
	}
	if r.Hold != nil {
		c.Hold = new(*r.Hold)
		c.Hold.Resources = slices.Clone(r.Hold.Resources)
	}
	c.resolve(view)
	return &c
}

// sameTerms reports whether two holds are the same but for the spelling of their resources.
func sameTerms(a, b schema.HoldTerms) bool {
	same := slices.EqualFunc(distinct(a.Resources, fold.Key), distinct(b.Resources, fold.Key), fold.Same)
	a.Resources = b.Resources
	return same && slices.Equal(schema.AppendHoldTerms(nil, &a), schema.AppendHoldTerms(nil, &b))
}

// appendSpellings appends the index and the resource of each shown slot that its need spells otherwise, since a pick doesn't say.
func (r *Request) appendSpellings(b []byte) []byte {
	for i := range min(len(r.Needs), len(r.Shown.Slots)) {
		n, slot := &r.Needs[i], r.Shown.Slots[i]
		if slot.Resource == n.Resource && slot.Choice == 0 {
			continue
		}
		p, _ := n.Pick(slot)
		if typed, _ := n.Slot(p); typed.Resource != slot.Resource {
			b = schema.AppendText(append(b, byte(i)), slot.Resource)
		}
	}
	return b
}

func (r *Request) readSpellings(in *schema.RowReader) bool {
	slots := slices.Clone(r.Shown.Slots)
	for last := -1; in.Rest() != ""; {
		i, id := int(in.Byte()), in.Text()
		if i <= last || i >= min(len(r.Needs), len(slots)) || id == slots[i].Resource || !fold.Same(id, slots[i].Resource) || len(id) > NameMax {
			return false
		}
		slots[i].Resource, last = id, i
	}
	return setIf(&r.Shown.Slots, slots, in.Done())
}
