package column

import (
	"cmp"
	"math"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

// An entryModel codes the entries of blocks, and remembers what only they have.
type entryModel struct {
	*model
	heads          dictionary[resultHead, struct{}]
	effectHeads    dictionary[effectHead, struct{}] // of all but a result's first effect
	noticeHeads    dictionary[noticeHead, struct{}]
	answerHeads    dictionary[answerHead, struct{}] // of all but a notice's first answer
	attributeHeads dictionary[attributesHead, struct{}]
	speakers       dictionary[speaker, struct{}]
	wordLines      dictionary[uint32, wordLineMemo]
	given          dictionary[schema.Credentials, struct{}]
	answered       answerPlaces
	reply          replyModel
	lastAt         uint64
	tally          uint64 // of the entries so far
	skipped        uint64 // by how much that fell short of a commit's number, when an answer last showed it
	lastAnswered   uint64 // the commit that an answer named

	// The entry at hand, and the last row in it.
	result               schema.Result
	fenced               []bayou.Name
	room                 []schema.Slot // for those that result has none for
	granted              []claim
	rowID                string
	rowCrew, rowIncident *label
	spoken               []schema.KeptWord
	scratch              []byte
	rowEnd, lastEnd      schema.Minute // the latter is that of the last answer
	former               bookingSlot   // as it was before that row
}

// A resultHead is the outline of an entry, and is coded as one term like a requestHead.
type resultHead struct {
	id         idForm
	opaque     bool
	outcome    schema.Outcome
	cause      schema.Cause
	need       uint8
	effects    uint8
	attributes bool
	first      effectHead
	old, given bool
}

// An effectHead is the outline of an effect.
type effectHead struct {
	kind   schema.EffectKind
	slots  uint8
	choice uint8      // of the first slot
	source slotSource // unless they are spelled, the two above are zero
	target idForm
	noted  bool
	ifOwn  bool
	row    rowHead
	parts  schema.Parts
	lines  uint8
	want   shortageHead
}

// A rowHead is the rest of the outline of a booking's row. It says which fields are not empty.
type rowHead struct {
	status                                      schema.Status
	changed, known                              bool
	booking, version, noted, owner, maker, made bool
	numbered                                    bool
}

func spellResultHead(m *model, h resultHead) resultHead {
	return resultHead{
		id:         small(m, h.id, idText),
		opaque:     m.flag(m.rare(), h.opaque),
		outcome:    small(m, h.outcome, schema.Declined),
		cause:      small(m, h.cause, math.MaxUint8),
		need:       small(m, h.need, schema.NeedsMax),
		effects:    small(m, h.effects, math.MaxUint8),
		attributes: m.flag(m.rare(), h.attributes),
		first:      spellEffectHead(m, h.first),
		old:        m.isOldFile() || m.bit(h.old),
		given:      !m.isOldFile() && m.bit(h.given),
	}
}

func spellEffectHead(m *model, h effectHead) effectHead {
	switch h.kind = small(m, h.kind, math.MaxUint8); {
	case h.kind == schema.Order:
		return effectHead{kind: h.kind, parts: small(m, h.parts, math.MaxUint8), lines: small(m, h.lines, schema.LinesMax)}
	case h.kind == schema.PutShortage, h.kind == schema.PutRequest && m.v4:
		return effectHead{kind: h.kind, want: spellShortageHead(m, h.want)}
	case h.kind == schema.PutNotice, h.kind.IsInNote():
		return effectHead{kind: h.kind}
	case h.kind == schema.PutBooking:
		r := h.row
		h.row = rowHead{
			status: small(m, r.status, schema.StatusRefused), changed: m.bit(r.changed), known: m.bit(r.known),
			booking: m.bit(r.booking), version: m.bit(r.version), noted: m.bit(r.noted), owner: m.bit(r.owner), maker: m.bit(r.maker), made: m.bit(r.made),
			numbered: m.bit(r.numbered),
		}
	}
	m.require(kindHasColumns(h.kind), "no such effect")
	return effectHead{
		kind:   h.kind,
		row:    h.row,
		slots:  small(m, h.slots, schema.SlotsMax),
		choice: small(m, h.choice, schema.ChoiceMax),
		source: m.spellSource(h.source),
		target: small(m, h.target, m.lastTarget(idAsked)),
		noted:  m.flag(m.rare(), h.noted),
		ifOwn:  m.flag(m.rare(), h.ifOwn),
	}
}

// kindHasColumns is false of the rare effects, and of those of later releases. A result with one goes as text.
func kindHasColumns(k schema.EffectKind) bool {
	return k <= schema.AddFence || k == schema.PutBooking || k == schema.PutNotice || k == schema.PutShortage || k == schema.Order || k.IsInNote()
}

func (m *model) effectHasColumns(e *schema.Effect) (ok bool) {
	if e.Kind == schema.PutRequest && m.v4 {
		_, _, ok = cutPlaces(e.RequestRow)
		return ok
	}
	return kindHasColumns(e.Kind) && (e.Kind != schema.PutShortage || shortageHasColumns(&e.Shortage))
}

// A parsedEntry is what an encoder has found out about an entry, besides m.result.
type parsedEntry struct {
	head       resultHead
	by         byline
	id, target parsedID
	write      crossedWrite // of a reply
}

func (m *entryModel) parseEntry(e *bayou.Entry, p *parsedEntry) {
	r, h := &m.result, &p.head
	p.id = parseID(e.ID)
	h.id, h.opaque = p.id.form, len(e.Result) > parsedBytesMax || r.Decode(e.Result) != nil || len(r.Effects) > math.MaxUint8
	for i := range r.Effects {
		h.opaque = h.opaque || !m.effectHasColumns(&r.Effects[i])
	}
	if h.opaque {
		return
	}
	p.by.Name, p.by.named, p.write = r.By, true, m.findRequest(e)
	if m.named[0] = e.ID; m.reply.asked != nil {
		m.named[1] = m.reply.asked.Booking
	}
	h.outcome, h.cause, h.need, h.effects, h.attributes = r.Outcome, r.Cause, r.Need, uint8(len(r.Effects)), r.Attributes != ""
	if h.old, h.given = r.Old, r.Given != (schema.Credentials{}); len(r.Effects) > 0 {
		m.parseEffect(&r.Effects[0], &h.first, &p.target)
	}
	if q := m.reply.asked; q != nil {
		if h.id = idCounted; h.first.source == slotsShown {
			h.cause ^= q.Shown.Cause
		}
	}
}

func (m *entryModel) parseEffect(e *schema.Effect, h *effectHead, target *parsedID) {
	if e.Kind == schema.PutShortage {
		*h = effectHead{kind: e.Kind, want: m.shortageHeadOf(&e.Shortage)}
		return
	} else if e.Kind == schema.PutRequest {
		w, _, _ := cutPlaces(e.RequestRow)
		*h = effectHead{kind: e.Kind, want: m.shortageHeadOf(&w)}
		return
	}
	*h = effectHead{kind: e.Kind, slots: uint8(len(e.Slots)), noted: e.Note != "" && !e.Kind.IsInNote(), ifOwn: e.IfOwn, parts: e.Parts, lines: m.outlineOfLines(len(e.Lines))}
	if h.source = m.sourceOf(e.Slots); h.source != slotsSpelled {
		h.slots = 0
	} else if len(e.Slots) > 0 {
		h.choice = uint8(e.Slots[0].Choice)
	}
	if e.Kind == schema.PutBooking {
		h.row = rowHead{e.Status, e.Changed, e.Known, e.Booking != "", e.Version != "", e.Noted != "", e.Owner != "", e.Maker != "", e.Made != 0, e.Request != ""}
	}
	if q := m.reply.asked; q != nil && h.row.booking && e.Booking == q.Booking {
		h.target = idAsked
	} else if e.Kind == schema.SetSlots || e.Kind == schema.CancelBooking || h.row.booking {
		*target = m.parseTarget(e.Booking)
		h.target = target.form
	}
}

// entry codes an entry. An encoder has no use for what it returns, and isn't given a faithful copy.
func (m *entryModel) entry(e bayou.Entry) bayou.Entry {
	p := new(parsedEntry)
	replied := m.reply.asked != nil
	m.tally++
	if m.reply.asked, m.repeated = nil, 0; !m.decoding {
		m.parseEntry(&e, p)
	}
	var from *sender
	if m.crossed != nil && m.flag(colReply.when(replied), m.reply.asked != nil) {
		from = m.beginReply(&e, p)
	} else {
		m.outline(e.Stream, &p.head)
		if from = m.sender(p.head.id == idCounted, &p.id, &p.by); !m.isOldFile() {
			e.Name = m.name(e.Name)
		}
		e.ID = m.id(p.head.id, &p.id, from)
	}
	if m.named[0] = e.ID; p.head.opaque {
		e.Result = m.text(e.Result, rowBytesMax)
	} else {
		m.rest(p, e.ID, from)
	}
	if m.decoding && m.err == nil && !p.head.opaque {
		m.row = m.result.Append(m.row[:0])
		e.Result = m.keepRow()
	}
	if m.finish(e.ID, e.Result); m.isOldFile() {
		e.Name = m.name(e.Name)
	}
	return e
}

// outline codes the stream and the head of an entry. A backlog's results have notices, and so have those of a replica that is behind.
func (m *entryModel) outline(name bayou.Stream, h *resultHead) {
	if !m.v4 {
		*h = m.heads.code(m.model, colHead, *h, nil, spellResultHead).key
		m.enter(name)
		return
	}
	const moodBits, moodMax = 5, 255
	m.enter(name)
	s := &m.lastStream.memo
	*h = m.heads.code(m.model, colHead.by(1+s.mood>>moodBits), *h, nil, spellResultHead).key
	if row := &h.first.row; row.changed {
		s.mood += (moodMax*oneIf(!row.known) - s.mood) / 8
	}
}

// rest codes what the head leaves out of m.result.
func (m *entryModel) rest(p *parsedEntry, id string, from *sender) {
	r, h := &m.result, &p.head
	if m.decoding {
		r.Old, r.Outcome, r.Cause, r.Need, r.By = h.old, h.outcome, h.cause, h.need, from.key.author.key.Name
		r.At, r.Given, r.Effects = 0, schema.Credentials{}, r.Effects[:0]
	}
	q := m.reply.asked
	if q != nil && m.decoding {
		if r.By = q.By.Name; h.first.source == slotsShown {
			r.Cause ^= q.Shown.Cause
		}
	}
	if !h.old {
		m.lastAt = m.near(colCommitted, m.lastAt, uint64(r.At))
		r.At = uint32(m.lastAt)
	}
	if h.given && (q == nil || !asAsked(m, colAskedGiven, &r.Given, q.By.Credentials())) {
		from.memo.given = m.credentials(colGiven, r.Given, from.memo.given)
		r.Given = from.memo.given.key
	}
	m.effects(p, id, from)
	if h.attributes && m.link == 4 {
		m.resultAttributes(from)
	} else {
		r.Attributes = m.attributes(h.attributes, r.Attributes)
	}
}

func (m *entryModel) effects(p *parsedEntry, id string, from *sender) {
	r := &m.result
	h, target := &p.head.first, &p.target
	var changed schema.Target // the row of the last effect, which a fence is likely to guard
	further, circumstance := colEffect, 0
	if m.isOldFile() {
		further = colRare
	}
	m.granted, m.rowID, m.rowCrew, m.rowIncident, m.rowEnd = m.granted[:0], "", &noLabel, &noLabel, 0
	m.lastEnd, m.former, m.room, m.likened = 0, bookingSlot{}, m.room[:0], m.likened[:0]
	for i := range int(p.head.effects) {
		if i > 0 {
			var given effectHead
			if !m.decoding {
				m.parseEffect(&r.Effects[i], &given, target)
			}
			h = &m.effectHeads.code(m.model, further.by(circumstance), given, nil, spellEffectHead).key
		}
		if m.decoding {
			m.addEffect(h.kind)
		}
		if i+1 < int(p.head.effects) {
			circumstance = m.afterEffect(&p.head, h, i)
		}
		switch e := &r.Effects[i]; h.kind {
		case schema.PutBooking:
			if q := m.reply.asked; q != nil && h.target == idAsked {
				e.Booking = m.repeat(q.Booking)
			} else if h.row.booking {
				m.edit = 5 + oneIf(p.head.id == idCounted) + 2*oneIf(h.row.known) + 4*oneIf(p.head.given)
				e.Booking, m.edit = m.repeat(m.target(h.target, target, from, h.row.changed && h.row.status == schema.StatusCancelled)), 0
			} else if (h.row.status != schema.StatusRefused || m.v4) && q == nil {
				m.booked(p.head.id, id, from)
			}
			m.wholeRow(e, h, id, from)
		case schema.PutNotice:
			m.notice(e, id, from)
		case schema.PutShortage:
			m.want(&e.Shortage, h.want, id, from)
		case schema.PutRequest:
			m.requestRow(e, h.want, id, from)
		case schema.Order:
			if e.Parts = h.parts; !m.askedLines(e, h.lines) {
				e.Lines = m.lines(e.Lines, h.lines, trailOf(from, p.head.id), p.head.id == idCounted)
			}
		case schema.CancelBooking:
			e.Booking, e.IfOwn = m.repeat(m.target(h.target, target, from, true)), h.ifOwn
		case schema.PutResource:
			if !m.askedResource(&e.Resource) {
				m.put(&e.Resource)
			}
			changed = schema.Target{Table: schema.ResourceTable, ID: e.Resource.ID}
		case schema.AddRevocation:
			e.Revocation, e.Note = m.revocation(e.Revocation), m.note(h.noted, e.Note)

		// Only the results of earlier releases have the rest.
		case schema.MakeBooking:
			m.slots(e, h, m.hashOf(id), false)
			m.booked(p.head.id, id, from)
			crew, incident := m.crewAndIncident(from, e.Crew, e.Incident)
			e.Crew, e.Incident, e.Note = m.repeat(crew.key), m.repeat(incident.key), m.note(h.noted, e.Note)
		case schema.SetSlots:
			e.Booking = m.repeat(m.target(h.target, target, from, false))
			m.slots(e, h, m.hashOf(e.Booking), true)
			changed = schema.Target{Table: schema.BookingTable, ID: e.Booking}
		case schema.AddFence:
			m.fence(&e.Fence, changed, trailOf(from, p.head.id))
		default:
			e.Note = m.repeat(m.text(e.Note, parsedBytesMax))
		}
	}
}

// addEffect gives a decoder's result one more. An effect is large, so of the usual kinds it clears only the fields that may not be coded.
func (m *entryModel) addEffect(kind schema.EffectKind) {
	r := &m.result
	n := len(r.Effects)
	if n == cap(r.Effects) || kind != schema.PutBooking && kind != schema.Order && kind != schema.PutShortage {
		r.Add(kind)
		return
	}
	r.Effects = r.Effects[:n+1]
	e := &r.Effects[n]
	if e.Kind = kind; kind == schema.PutBooking {
		e.Booking, e.Version, e.Noted, e.Request, e.Note, e.Made = "", "", "", "", "", 0
	} else if kind == schema.PutShortage {
		e.Shortage = schema.Shortage{}
	}
}

// afterEffect returns the circumstance in which the head of an effect follows that of the ith.
func (m *entryModel) afterEffect(result *resultHead, h *effectHead, i int) int {
	if row := &result.first.row; m.v4 {
		sort := 2*oneIf(row.status != schema.StatusActive) + oneIf(row.booking)
		kind := oneIf(h.kind == schema.PutNotice) + 2*oneIf(h.kind == schema.Order) + 3*oneIf(h.kind == schema.PutBooking && row.known)
		return sort<<4 | kind<<2 | oneIf(result.outcome == schema.Rejected)<<1 | oneIf(i+2 == int(result.effects))
	} else if h.kind == schema.PutNotice && result.outcome == schema.Rejected {
		return variantMax - oneIf(m.reply.asked != nil) // a shortage follows
	}
	return int(h.row.status)<<3 | oneIf(h.row.known)<<2 | oneIf(h.row.booking)<<1 | oneIf(h.kind == schema.PutNotice)
}

// wholeRow codes all of a row but its booking.
func (m *entryModel) wholeRow(e *schema.Effect, h *effectHead, id string, from *sender) {
	e.Status, e.Changed, e.Known = h.row.status, h.row.changed, h.row.known
	booking := m.hashOf(cmp.Or(e.Booking, id))
	known := h.row.booking || m.result.Outcome == schema.Duplicate
	if known {
		if last := m.bookings.find(booking); last != nil {
			m.former = *last
		}
	}
	m.slots(e, h, booking, known)
	last := m.bookings.find(booking)
	if last == nil {
		last = m.bookings.remember(booking, false)
	}
	last.stream, last.seq, last.entry = narrow(m.bookings.streams.number(m.lastStream)), uint32(m.lastStream.memo.seq), uint32(m.tally)
	m.rowLabels(e, last, from)
	if q := m.reply.asked; q != nil && h.noted && asAsked(m, colAskedNote, &e.Note, q.Note) {
		m.repeat(e.Note)
	} else {
		e.Note = m.note(h.noted, e.Note)
	}
	e.Owner, e.Maker = m.person(h.row.owner, e.Owner), m.person(h.row.maker, e.Maker)
	if h.row.version && m.flag(colVersion, e.Version == e.Booking) {
		e.Version = m.repeat(e.Booking)
	} else if h.row.version {
		e.Version = m.reference(e.Version, from)
	}
	if h.row.noted {
		e.Noted = m.reference(e.Noted, from)
	}
	if h.row.made {
		e.Made = uint32(m.number(colAnswered, uint64(e.Made)))
	}
	if h.row.numbered {
		e.Request = m.reference(e.Request, from)
	}
	m.rowID, m.rowEnd = e.Booking, schema.EndOf(e.Slots)
}

func (m *entryModel) slots(e *schema.Effect, h *effectHead, booking uint64, amends bool) {
	if h.source != slotsSpelled {
		e.Slots, m.granted = m.askedSlots(h.source, e.Slots), m.granted[:0]
		if last := m.bookings.remember(booking, amends); m.v4 && len(e.Slots) > 0 { // before that it is only for the labels
			m.bookings.setClaim(last, m.knownClaim(e.Slots[0].Resource, e.Slots[0].Window))
		}
		return
	}
	e.Slots, m.granted = resize(e.Slots, int(h.slots)), m.granted[:0]
	for i := range e.Slots {
		if s := &e.Slots[i]; i == 0 {
			m.granted = append(m.granted, m.firstClaim(booking, amends, s.Resource, s.Window))
			*s = m.slot(m.granted[0], int(h.choice))
		} else {
			m.granted = append(m.granted, m.furtherClaim(m.granted[0], s.Resource, s.Window))
			*s = m.slot(m.granted[i], m.count(colChoice, s.Choice, schema.ChoiceMax))
		}
	}
}

func (m *entryModel) fence(f *schema.Fence, likely schema.Target, t *trail) {
	if m.flag(colRare, f.Target == likely) {
		f.Target = likely
	} else {
		f.Target = schema.Target{Table: small(m.model, f.Target.Table, math.MaxUint8), ID: m.text(f.Target.ID, parsedBytesMax)}
	}
	m.fenced = m.fenced[:0]
	for _, p := range f.UpTo {
		m.fenced = append(m.fenced, bayou.Name{Stream: bayou.Stream(p.Stream), Seq: p.Seq})
	}
	if m.isOldFile() {
		m.fenced = resize(m.fenced, m.count(colRare, len(m.fenced), schema.PositionsMax))
		for i, name := range m.fenced {
			m.fenced[i] = m.position(name)
		}
	} else {
		m.fenced = m.positions(m.fenced, schema.PositionsMax, t)
	}
	f.UpTo = f.UpTo[:0]
	for _, name := range m.fenced {
		f.UpTo = append(f.UpTo, schema.Position{Stream: uint64(name.Stream), Seq: name.Seq})
	}
}
