package state

// readChange sets f.current as read and findKeys would from the text of a commit, but for fields that its effects don't use.
// It reports false if the commit is malformed, or has a later effect that may not fit.
func (f *follower) readChange(s *followStep, commit uint64) bool {
	c := &f.current
	c.Outcome, c.Cause, c.Need, c.By, c.At = s.outcome, s.cause, s.flags%resultGiven, f.by(s), s.at
	c.Position, c.Given, c.commit, c.key = Position{f.from.glossary.stream(s.stream), s.seq}, Credentials{}, commit, s.own
	if s.flags&resultGiven != 0 {
		c.Given = f.names.sources.list[f.source(s)].Credentials
	}
	c.clientNoted = s.has(formCounted) && f.meanings.clients[s.client].noted
	f.ids = f.from.appendID(f.ids[:0], s.numberedCommit)
	if c.id, c.grants = frozen(f.ids), f.grantsOf(s); cap(c.Effects) < int(s.effects) {
		c.Effects = make([]Effect, s.effects)
	}
	c.Effects = c.Effects[:s.effects]
	return f.readFirstEffect(s, &c.Effects[0]) && f.readLaterEffects(s)
}

func (f *follower) readFirstEffect(s *followStep, e *Effect) bool {
	c, g, in := &f.current, f.from.glossary, ReadRow(noTail)
	if s.has(formTail) {
		in = ReadRow(f.from.text(s.tail, s.rest))
	}
	if s.has(formPut) {
		e.Kind, e.Resource.ID, c.booking = PutResource, g.text(resourceTerm, s.target), noKey
		in.resourceFields(&e.Resource)
		return in.Done() && c.mayHave(e)
	}
	if e.Kind, e.Booking, c.booking = PutBooking, "", s.key; s.has(formTarget) {
		from := len(f.ids)
		f.ids = f.from.appendBooking(f.ids, s.numberedCommit)
		e.Booking = frozen(f.ids[from:])
	}
	e.setRowFlags(s.row)
	e.Crew, e.Incident, e.Slots = g.text(crewTerm, s.crew), g.text(incidentTerm, s.incident), e.Slots[:0]
	for _, slot := range f.from.slotsOf(s.numberedCommit) {
		e.Slots = append(e.Slots, Slot{g.text(resourceTerm, slot.resource), slot.Window, int(slot.choice)})
	}
	if f.hadTail {
		e.Note, e.Owner, e.Maker, e.Noted, e.Version, e.Made, e.Request = "", "", "", "", "", 0, ""
	}
	if f.hadTail = s.has(formTail) || s.row >= rowRare; f.hadTail {
		in.bookingTail(e, s.row)
	}
	return (in.Done() || !f.hadTail) && c.mayHave(e)
}

func (f *follower) readLaterEffects(s *followStep) bool {
	c := &f.current
	if c.Attributes = ""; s.effects == 1 && !s.has(formRest) {
		return true
	}
	in := ReadRow(f.from.text(s.rest, s.end))
	for i := 1; i < len(c.Effects); i++ {
		e := &c.Effects[i]
		if i == 1 && s.has(formOrder) {
			e.Kind, e.Parts, e.Lines = Order, s.parts, append(e.Lines[:0], f.from.linesOf(s.numberedCommit)...)
		} else if e.Kind = EffectKind(in.Byte()); e.Kind.OnNotices() {
			fields := ReadRow(in.Text())
			in.Require(fields.effect(e) && fields.Done())
		}
		if in.failed || !e.Kind.OnNotices() || !c.mayHave(e) {
			return false
		}
	}
	c.Attributes = in.Attributes()
	return in.Done()
}
