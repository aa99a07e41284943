package column

import (
	"math"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// An entryModel codes the entries of blocks, and remembers what only they have.
type entryModel struct {
	*model
	heads       dictionary[resultHead, struct{}]
	effectHeads dictionary[effectHead, struct{}] // of all but a result's first effect

	// The entry at hand.
	result  state.Result
	granted []claim // by its effects so far
	fenced  []bayou.Name
}

// A resultHead is the outline of an entry, and is coded as one term like a requestHead.
type resultHead struct {
	id         idForm
	opaque     bool
	outcome    state.Outcome
	cause      state.Cause
	need       uint8
	effects    uint8
	attributes bool
	first      effectHead
}

// An effectHead is the outline of an effect.
type effectHead struct {
	kind   state.EffectKind
	slots  uint8
	choice uint8 // of the first slot
	target idForm
	noted  bool
	ifOwn  bool
}

func spellResultHead(m *model, h resultHead) resultHead {
	return resultHead{
		id:         small(m, h.id, idText),
		opaque:     m.flag(colRare, h.opaque),
		outcome:    small(m, h.outcome, state.Conflict),
		cause:      small(m, h.cause, math.MaxUint8),
		need:       small(m, h.need, state.SlotsMax),
		effects:    small(m, h.effects, 64),
		attributes: m.flag(colRare, h.attributes),
		first:      spellEffectHead(m, h.first),
	}
}

func spellEffectHead(m *model, h effectHead) effectHead {
	h.kind = small(m, h.kind, math.MaxUint8)
	m.require(h.kind <= state.AddFence, "no such effect")
	return effectHead{
		kind:   h.kind,
		slots:  small(m, h.slots, state.SlotsMax),
		choice: small(m, h.choice, state.ChoiceMax),
		target: small(m, h.target, idRecent),
		noted:  m.flag(colRare, h.noted),
		ifOwn:  m.flag(colRare, h.ifOwn),
	}
}

// A parsedEntry is what an encoder has found out about an entry, besides m.result.
type parsedEntry struct {
	head       resultHead
	by         byline
	id, target parsedID
}

func (m *entryModel) parseEntry(e *bayou.Entry, p *parsedEntry) {
	r, h := &m.result, &p.head
	p.id = parseID(e.ID)
	if h.id = p.id.form; len(e.Result) > parsedBytesMax || r.Decode(e.Result) != nil || !r.Old || len(r.Effects) > 64 || slices.ContainsFunc(r.Effects, m.hasNoColumns) {
		h.opaque = true
		return
	}
	p.by.Name, p.by.named = r.By, true
	h.outcome, h.cause, h.need, h.effects, h.attributes = r.Outcome, r.Cause, r.Need, uint8(len(r.Effects)), r.Attributes != ""
	if len(r.Effects) > 0 {
		h.first, p.target = m.parseEffect(&r.Effects[0])
	}
}

// hasNoColumns is true of the later kinds of effect. They go as text, which every release can pass on.
func (m *entryModel) hasNoColumns(e state.Effect) bool {
	return e.Kind > state.AddFence
}

func (m *entryModel) parseEffect(e *state.Effect) (h effectHead, target parsedID) {
	h = effectHead{kind: e.Kind, slots: uint8(len(e.Slots)), noted: e.Note != "", ifOwn: e.IfOwn}
	if len(e.Slots) > 0 {
		h.choice = uint8(e.Slots[0].Choice)
	}
	if e.Kind == state.SetSlots || e.Kind == state.CancelBooking {
		target = m.parseTarget(e.Booking)
		h.target = target.form
	}
	return h, target
}

// entry codes an entry. An encoder has no use for what it returns, and isn't given a faithful copy.
func (m *entryModel) entry(e bayou.Entry) bayou.Entry {
	var p parsedEntry
	if !m.decoding {
		m.parseEntry(&e, &p)
	}
	p.head = m.heads.code(m.model, colHead, p.head, nil, spellResultHead).key
	from := m.sender(e.Stream, &p.id, &p.by)
	if e.ID = m.id(p.head.id, p.id, from); p.head.opaque {
		e.Result = m.text(e.Result, rowBytesMax)
	} else if m.effects(&p, e.ID, from); m.decoding && m.err == nil {
		r, h := &m.result, &p.head
		r.Old, r.Outcome, r.Cause, r.Need, r.By = true, h.outcome, h.cause, h.need, from.key.author.key.Name
		m.row = r.Append(m.row[:0])
		e.Result = m.keepRow()
	}
	e.Name = m.finish(e.Name, e.ID, e.Result)
	return e
}

// effects codes what the head leaves out of m.result.
func (m *entryModel) effects(p *parsedEntry, id string, from *sender) {
	r := &m.result
	r.Effects = resize(r.Effects, int(p.head.effects))
	h, target := p.head.first, p.target
	var changed state.Target // the row of the last effect, which a fence is likely to guard
	further := colRare
	if m.granted = m.granted[:0]; m.level() >= 2 {
		further = colEffect
	}
	for i := range r.Effects {
		e := &r.Effects[i]
		if i > 0 {
			if !m.decoding {
				h, target = m.parseEffect(e)
			}
			h = m.effectHeads.code(m.model, further, h, nil, spellEffectHead).key
		}
		switch e.Kind = h.kind; h.kind {
		case state.MakeBooking:
			m.slots(e, h, id)
			m.booked(p.head.id, id, from)
			e.Crew, e.Incident, e.Note = m.crew(from, e.Crew), m.incident(e.Incident), m.note(h.noted, e.Note)
		case state.SetSlots:
			e.Booking = m.target(h.target, target, from, false)
			m.slots(e, h, e.Booking)
			changed = state.Target{Table: state.BookingTable, ID: e.Booking}
		case state.CancelBooking:
			e.Booking, e.IfOwn = m.target(h.target, target, from, true), h.ifOwn
		case state.PutResource:
			m.put(&e.Resource)
			changed = state.Target{Table: state.ResourceTable, ID: e.Resource.ID}
		case state.AddRevocation:
			e.Revocation, e.Note = m.revocation(e.Revocation), m.note(h.noted, e.Note)
		case state.AddFence:
			m.fence(&e.Fence, changed, trailOf(from, p.head.id))
		}
	}
	r.Attributes = m.attributes(p.head.attributes, r.Attributes)
}

func (m *entryModel) slots(e *state.Effect, h effectHead, booking string) {
	e.Slots = resize(e.Slots, int(h.slots))
	var first claim
	for i := range e.Slots {
		if s := &e.Slots[i]; i == 0 {
			first = m.firstClaim(booking, h.kind == state.SetSlots, s.Resource, s.Window)
			*s = state.Slot{Resource: first.resource.key, Window: first.window(), Choice: int(h.choice)}
			m.granted = append(m.granted[:0], first)
		} else {
			c := m.furtherClaim(first, s.Resource, s.Window)
			*s = state.Slot{Resource: c.resource.key, Window: c.window(), Choice: m.count(colChoice, s.Choice, state.ChoiceMax)}
			m.granted = append(m.granted, c)
		}
	}
}

func (m *entryModel) fence(f *state.Fence, likely state.Target, t *trail) {
	if m.flag(colRare, f.Target == likely) {
		f.Target = likely
	} else {
		f.Target = state.Target{Table: small(m.model, f.Target.Table, math.MaxUint8), ID: m.text(f.Target.ID, parsedBytesMax)}
	}
	m.fenced = m.fenced[:0]
	for _, p := range f.UpTo {
		m.fenced = append(m.fenced, bayou.Name{Stream: bayou.Stream(p.Stream), Seq: p.Seq})
	}
	if m.level() >= 2 {
		m.fenced = m.positions(m.fenced, state.PositionsMax, t)
	} else {
		m.fenced = resize(m.fenced, m.count(colRare, len(m.fenced), state.PositionsMax))
		for i, name := range m.fenced {
			m.fenced[i] = m.position(name)
		}
	}
	f.UpTo = f.UpTo[:0]
	for _, name := range m.fenced {
		f.UpTo = append(f.UpTo, state.Position{Stream: uint64(name.Stream), Seq: name.Seq})
	}
}
