package timesheet

import (
	"cmp"
	"slices"

	"emberline/client"
	"emberline/internal/fold"
	"emberline/internal/schema"
)

// A fleet is what the log says of the units: how they are spelt, and when they were out of service.
type fleet struct {
	byID, byKey map[string]*unit
	windows     map[string]*slot // by the id of the write that made each
}

type unit struct {
	id      string
	out     []slot // by put_resource
	puts    []put  // that gave in_service
	windows []*slot
}

// A put is the place of a put_resource in the order of its author's edits.
type put struct {
	id, by          string
	lines           []client.Line
	made, committed minute
}

// precedes follows "The order of edits" in spec/sessions.md.
func (p put) precedes(q put) bool {
	if p.by != q.by {
		return false
	} else if schema.IsCounted(p.id) && schema.IsCounted(q.id) && schema.ClientOf(p.id) == schema.ClientOf(q.id) {
		return schema.CountedBefore(p.id, q.id)
	}
	return slices.ContainsFunc(p.lines, func(a client.Line) bool {
		return slices.ContainsFunc(q.lines, func(b client.Line) bool { return a.Line == b.Line && a.Epoch < b.Epoch })
	})
}

// take has a put say whether the unit is in service, from its making until that of any later put of its author which has overtaken it.
// An outage that has begun since it was made lasts until its commit.
func (u *unit) take(p put, inService, superseded bool) {
	until := never
	for _, q := range u.puts {
		if p.precedes(q) {
			until = min(until, q.made)
		}
	}
	if superseded && until == never {
		return // the log lacks the request that has overtaken it
	}
	var out []slot
	for _, s := range u.out {
		from := p.made
		if s.start > p.made {
			from = p.committed
		}
		out = append(out, without([]slot{s}, from, until)...)
	}
	u.out, u.puts = out, append(u.puts, p)
	if !inService && p.made != dawn {
		u.out = append(u.out, slot{u.id, p.made, until})
	}
}

// named returns the unit that a write means by a name, or nil.
func (f *fleet) named(name string) *unit { return cmp.Or(f.byID[name], f.byKey[fold.Key(name)]) }

// follow takes a write. An outage lasts until the write that ends it was made.
func (f *fleet) follow(e *client.Entry) {
	superseded := e.Write != nil && e.Write.PutResource != nil && e.Result.Cause == client.Superseded
	if e.Write == nil || e.Result.Outcome != client.Applied && !superseded {
		return
	}
	switch w, made := e.Write, minuteOf(madeAt(e)); {
	case w.PutResource != nil:
		// Releases before 0.3.0, whose commits have no time, took another spelling for another unit.
		u := f.named(w.PutResource.ID)
		if u == nil || made == dawn && u.id != w.PutResource.ID {
			u = f.add(w.PutResource.ID)
		} else if slices.Contains(w.Leave, "in_service") {
			return
		}
		u.take(put{w.ID, cmp.Or(e.By, new(client.Author)).Name, e.Lines, made, minuteOf(e.CommittedAt)}, w.PutResource.InService, superseded)
	case w.OutOfService != nil:
		u := f.named(w.OutOfService.Resource)
		if u == nil { // the log lacks the request that added it
			u = f.add(w.OutOfService.Resource)
		}
		f.windows[w.ID] = &slot{u.id, minuteOf(w.OutOfService.Start), minuteOf(w.OutOfService.End)}
		u.windows = append(u.windows, f.windows[w.ID])
	case w.Cancel != nil && f.windows[w.Cancel.Booking] != nil:
		window := f.windows[w.Cancel.Booking]
		if window.end = min(window.end, made); w.Cancel.Rewrite {
			window.end = window.start
		}
	}
}

// learn adds the units of a row, in case the log lacks the requests that have added them.
func (f *fleet) learn(slots []slot) {
	for _, s := range slots {
		if f.byID[s.unit] == nil {
			f.add(s.unit)
		}
	}
}

// respell gives some slots the fleet's names. A site that has added a unit in the dark shows it in its own spelling.
func (f *fleet) respell(slots []slot) {
	for i, s := range slots {
		if u := f.named(s.unit); u != nil {
			slots[i].unit = u.id
		}
	}
}

func (f *fleet) add(id string) *unit {
	u := &unit{id: id}
	f.byID[id], f.byKey[fold.Key(id)] = u, u
	return u
}

// outages returns the times in which a unit was out of service.
func (f *fleet) outages(name string) []slot {
	u := f.named(name)
	if u == nil {
		return nil
	}
	out := slices.Clone(u.out)
	for _, w := range u.windows {
		out = append(out, *w)
	}
	return slices.DeleteFunc(out, slot.isEmpty)
}
