package state

import (
	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
	"emberline/internal/state/ids"
)

// readChange sets f.current as read and findKeys would from the text of a commit, but for fields that its effects don't use.
// It reports false if the commit is malformed, or has a later effect that may not fit.
func (f *follower) readChange(s *followStep, commit uint64) bool {
	c := &f.current
	c.Outcome, c.Cause, c.Need, c.By, c.At = s.Outcome, s.Cause, s.Flags%schema.ResultGiven, f.by(s), s.At
	c.Position, c.Given, c.commit, c.key = schema.Position{Stream: f.from.Dictionary().Stream(s.Stream), Seq: s.Seq}, schema.Credentials{}, commit, s.own
	if s.Flags&schema.ResultGiven != 0 {
		c.Given = f.names.sources.At(f.source(s)).Credentials
	}
	c.clientNoted = s.Has(numbered.FormCounted) && f.meanings.clients[s.Client].noted
	f.ids = f.from.AppendIDOf(f.ids[:0], s.Commit)
	if c.id, c.grants = mem.Frozen(f.ids), f.grantsOf(s); cap(c.Effects) < int(s.Effects) {
		c.Effects = make([]schema.Effect, s.Effects)
	}
	c.Effects = c.Effects[:s.Effects]
	return f.readFirstEffect(s, &c.Effects[0]) && f.readLaterEffects(s)
}

func (f *follower) readFirstEffect(s *followStep, e *schema.Effect) bool {
	c, g, in := &f.current, f.from.Dictionary(), schema.ReadRow(numbered.NoTail)
	if s.Has(numbered.FormTail) {
		in = schema.ReadRow(f.from.Tail(s.Commit))
	}
	if s.Has(numbered.FormPut) {
		e.Kind, e.Resource.ID, c.booking = schema.PutResource, g.Text(numbered.ResourceTerm, s.Target), ids.None
		in.ResourceFields(&e.Resource)
		return in.Done() && c.MayHave(e)
	}
	if e.Kind, e.Booking, c.booking = schema.PutBooking, "", s.key; s.Has(numbered.FormTarget) {
		from := len(f.ids)
		f.ids = f.from.AppendBookingOf(f.ids, s.Commit)
		e.Booking = mem.Frozen(f.ids[from:])
	}
	e.SetRowFlags(s.Row)
	e.Crew, e.Incident, e.Slots = g.Text(numbered.CrewTerm, s.Crew), g.Text(numbered.IncidentTerm, s.Incident), e.Slots[:0]
	for _, slot := range f.from.SlotsOf(s.Commit) {
		e.Slots = append(e.Slots, schema.Slot{Resource: g.Text(numbered.ResourceTerm, slot.Resource), Window: slot.Window, Choice: int(slot.Choice)})
	}
	if f.hadTail {
		e.Note, e.Owner, e.Maker, e.Noted, e.Version, e.Made, e.Request = "", "", "", "", "", 0, ""
	}
	if f.hadTail = s.Has(numbered.FormTail) || s.Row >= schema.RowRare; f.hadTail {
		in.BookingTail(e, s.Row)
	}
	return (in.Done() || !f.hadTail) && c.MayHave(e)
}

func (f *follower) readLaterEffects(s *followStep) bool {
	c := &f.current
	if c.Attributes = ""; s.Effects == 1 && !s.Has(numbered.FormRest) {
		return true
	}
	in := schema.ReadRow(f.from.Rest(s.Commit))
	for i := 1; i < len(c.Effects); i++ {
		e := &c.Effects[i]
		if i == 1 && s.Has(numbered.FormOrder) {
			e.Kind, e.Parts, e.Lines = schema.Order, s.Parts, append(e.Lines[:0], f.from.LinesOf(s.Commit)...)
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
