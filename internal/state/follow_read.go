package state

// readChange sets f.current as read and findKeys would from the text of a commit, but for fields that its effects don't use.
// It reports false if the commit is malformed, or has a later effect that may not fit.
func (f *follower) readChange(s *followStep, commit uint64) bool {
	c := &f.current
	c.Outcome, c.Cause, c.Need, c.By, c.At = s.outcome, s.cause, s.flags%resultGiven, f.by(s), s.at
	from := f.source(s)
	source := &f.names.sources.list[from]
	c.Position, c.Given, c.commit, c.key = Position{source.stream, s.seq}, source.Credentials, commit, s.own
	c.clientNoted = s.has(formCounted) && f.meanings.clients[s.client].noted
	f.ids = f.from.appendID(f.ids[:0], s.numberedCommit)
	c.id, c.Effects, c.grants = frozen(f.ids), resize(c.Effects, int(s.effects)), c.grants[:0]
	if !f.readFirstEffect(s, &c.Effects[0]) || !f.readLaterEffects(s) {
		return false
	}
	if met, row := &f.spare.met, &c.Effects[0]; row.Kind == PutBooking {
		if met.booking, met.key, met.source = row.Booking, s.key, from; !s.has(formTarget) {
			met.booking = c.id
		}
		met.labels.Owner, met.labels.Crew, met.labels.Incident, met.owner = c.By, row.Crew, row.Incident, s.owner
	}
	return true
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
		c.grants = append(c.grants, grant{slot.Window, f.meanings.resources[slot.resource] - 1, slot.choice})
	}
	e.Owner, e.Maker, e.Noted, e.Version, e.Made, e.Request = "", "", "", "", 0, ""
	in.bookingTail(e, s.row)
	return in.Done() && c.mayHave(e)
}

func (f *follower) readLaterEffects(s *followStep) bool {
	c, in := &f.current, ReadRow(f.from.text(s.rest, s.end))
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
