package state

// readChange sets f.current as read and findKeys would from the text of a commit, but for fields that its effects don't use.
// It reports false if the commit is malformed, or has a later effect that may not fit.
func (f *follower) readChange(s *followStep, commit uint64) bool {
	c := &f.current
	c.Outcome, c.Cause, c.Need, c.By, c.At = s.outcome, s.cause, s.flags%resultGiven, f.by(s), s.at
	c.Position, c.Given, c.commit, c.key = Position{f.from.glossary.stream(s.stream), s.seq}, Credentials{}, commit, s.own
	met := &f.spare.met
	if met.source = f.source(s); s.flags&resultGiven != 0 {
		c.Given = f.names.sources.list[met.source].Credentials
	}
	f.ids = f.from.appendID(f.ids[:0], s.numberedCommit)
	if c.id, c.grants = frozen(f.ids), f.grants[s.firstSlot-f.firstSlot:][:s.slots]; cap(c.Effects) < int(s.effects) {
		c.Effects = make([]Effect, s.effects)
	}
	if c.Effects, c.clientNoted = c.Effects[:s.effects], false; s.has(formCounted) {
		met.id, met.counter, met.author, met.client = c.id, s.counter, s.author, &f.meanings.clients[s.client]
		c.clientNoted = met.client.noted
	}
	row := &c.Effects[0]
	ok := f.readFirstEffect(s, row)
	if ok && row.Kind == PutBooking {
		if met.booking, met.key, met.counted = row.Booking, s.key, s.has(formCountedTarget); !s.has(formTarget) {
			met.booking, met.counted = c.id, s.has(formCounted)
		}
		if s.row&(rowRare|rowChanged) == rowChanged {
			met.labels.Owner, met.labels.Crew, met.labels.Incident, met.owner = c.By, row.Crew, row.Incident, f.ownerOf(s)
		}
	}
	if ok = ok && f.readLaterEffects(s); !ok {
		met.forget()
	}
	return ok
}

func (f *follower) readFirstEffect(s *followStep, e *Effect) bool {
	c, g, in := &f.current, f.from.glossary, ReadRow(noTail)
	if s.has(formTail) {
		in = ReadRow(f.from.text(s.tail, s.rest))
	}
	if s.has(formPut) {
		e.Kind, e.Resource.ID, c.booking = PutResource, g.text(resourceTerm, s.target), noKey
		f.spare.met.resource, f.spare.met.number = e.Resource.ID, f.meanings.resources[s.target].number-1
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
		e.Slots = append(e.Slots, Slot{g.textAt(f.meanings.resources[slot.resource].span), slot.Window, int(slot.choice)})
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
			size := len(in.Text())
			fields := RowReader{row: in.row[:in.at], at: in.at - size}
			if met, ahead := &f.spare.met, (RowReader{row: frozen(f.from.texts[s.rest:]), at: fields.at}); e.Kind == PutNotice && met.owner != anybody &&
				met.notice.effect == nil && f.packNotice(s, &ahead) && ahead.at == in.at {
				met.notice.effect = e
			} else {
				in.Require(fields.effect(e) && fields.Done())
			}
		}
		if in.failed || !e.Kind.OnNotices() || !c.mayHave(e) {
			return false
		}
	}
	c.Attributes = in.Attributes()
	return in.Done()
}
