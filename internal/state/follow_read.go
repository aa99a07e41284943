package state

import (
	"emberline/internal/mem"
	"emberline/internal/schema"
)

// readChange sets f.current as read and findKeys would from the text of a commit, but for fields that its effects don't use.
// It reports false if the commit is malformed, or has a later effect that may not fit.
func (f *follower) readChange(s *followStep, commit uint64) bool {
	c := &f.current
	c.Outcome, c.Cause, c.Need, c.By, c.At = s.outcome, s.cause, s.flags%schema.ResultGiven, f.by(s), s.at
	c.Position, c.Given, c.commit, c.key = schema.Position{Stream: f.from.glossary.stream(s.stream), Seq: s.seq}, schema.Credentials{}, commit, s.own
	if s.flags&schema.ResultGiven != 0 {
		c.Given = f.names.sources.list[f.source(s)].Credentials
	}
	c.clientNoted = s.has(formCounted) && f.meanings.clients[s.client].noted
	f.ids = f.from.appendID(f.ids[:0], s.numberedCommit)
	if c.id, c.grants = mem.Frozen(f.ids), f.grantsOf(s); cap(c.Effects) < int(s.effects) {
		c.Effects = make([]schema.Effect, s.effects)
	}
	c.Effects = c.Effects[:s.effects]
	return f.readFirstEffect(s, &c.Effects[0]) && f.readLaterEffects(s)
}

func (f *follower) readFirstEffect(s *followStep, e *schema.Effect) bool {
	c, g, in := &f.current, f.from.glossary, schema.ReadRow(noTail)
	if s.has(formTail) {
		in = schema.ReadRow(f.from.text(s.tail, s.rest))
	}
	if s.has(formPut) {
		e.Kind, e.Resource.ID, c.booking = schema.PutResource, g.text(resourceTerm, s.target), noKey
		in.ResourceFields(&e.Resource)
		return in.Done() && c.MayHave(e)
	}
	if e.Kind, e.Booking, c.booking = schema.PutBooking, "", s.key; s.has(formTarget) {
		from := len(f.ids)
		f.ids = f.from.appendBooking(f.ids, s.numberedCommit)
		e.Booking = mem.Frozen(f.ids[from:])
	}
	e.SetRowFlags(s.row)
	e.Crew, e.Incident, e.Slots = g.text(crewTerm, s.crew), g.text(incidentTerm, s.incident), e.Slots[:0]
	for _, slot := range f.from.slotsOf(s.numberedCommit) {
		e.Slots = append(e.Slots, schema.Slot{Resource: g.text(resourceTerm, slot.resource), Window: slot.Window, Choice: int(slot.choice)})
	}
	if f.hadTail {
		e.Note, e.Owner, e.Maker, e.Noted, e.Version, e.Made, e.Request = "", "", "", "", "", 0, ""
	}
	if f.hadTail = s.has(formTail) || s.row >= schema.RowRare; f.hadTail {
		in.BookingTail(e, s.row)
	}
	return (in.Done() || !f.hadTail) && c.MayHave(e)
}

func (f *follower) readLaterEffects(s *followStep) bool {
	c := &f.current
	if c.Attributes = ""; s.effects == 1 && !s.has(formRest) {
		return true
	}
	in := schema.ReadRow(f.from.text(s.rest, s.end))
	for i := 1; i < len(c.Effects); i++ {
		e := &c.Effects[i]
		if i == 1 && s.has(formOrder) {
			e.Kind, e.Parts, e.Lines = schema.Order, s.parts, append(e.Lines[:0], f.from.linesOf(s.numberedCommit)...)
		} else if e.Kind = schema.EffectKind(in.Byte()); e.Kind.OnNotices() {
			fields := schema.ReadRow(in.Text())
			in.Require(fields.Effect(e) && fields.Done())
		}
		if in.Failed() || !e.Kind.OnNotices() || !c.MayHave(e) {
			return false
		}
	}
	c.Attributes = in.Attributes()
	return in.Done()
}
