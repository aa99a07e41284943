package column

import (
	"math"
	"math/bits"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/changes"
	"emberline/internal/schema"
)

// This file codes what the accepting replica adds to a request, which is a booking.Copy.

// A copyHead is the outline of that.
type copyHead struct {
	accepted, follows, ticketed, answerOf bool
	ofAnother, revives, outdated          bool
	shown, pending                        bool
	unusual                               bool // what was shown is more than the pick of each need
	lines                                 uint8
	replaces                              scopeHead
}

func (m *model) copyHeadOf(r *booking.Request) copyHead {
	return copyHead{
		accepted: r.Accepted != 0, follows: r.Streams != "", ticketed: r.Ticketed, answerOf: r.AnswerOf.Seq != 0,
		ofAnother: r.OfAnother, revives: r.Revives, outdated: len(r.Outdated) > 0,
		shown: r.Shown.Known, pending: r.Shown.Pending, unusual: !isPicked(&r.Shown, r.Needs),
		lines: m.outlineOfLines(len(r.Lines)), replaces: scopeHeadOf(&r.Replaces),
	}
}

func spellCopyHead(m *model, h copyHead) copyHead {
	return copyHead{
		accepted: m.bit(h.accepted), follows: m.bit(h.follows), ticketed: m.bit(h.ticketed), answerOf: m.bit(h.answerOf),
		ofAnother: m.bit(h.ofAnother), revives: m.bit(h.revives), outdated: m.bit(h.outdated),
		shown: m.bit(h.shown), pending: m.bit(h.pending), unusual: m.bit(h.unusual),
		lines: small(m, h.lines, schema.LinesMax), replaces: spellScopeHead(m, h.replaces),
	}
}

// copy codes the copy of a write whose name and stamp are known.
func (m *writeModel) copy(head *requestHead, w *bayou.Write, from *sender) {
	r, h := &m.request, head.added.copy
	r.Keep, r.SkipHold, r.Urgent, r.Pressing = head.added.keep, head.added.skipHold, head.added.urgent, head.added.pressing
	given := r.Copy
	r.Copy = booking.Copy{Site: r.Site, After: r.After, Ticketed: h.ticketed, OfAnother: h.ofAnother, Revives: h.revives}
	if h.accepted {
		r.Accepted = m.accepted(given.Accepted, w.Stamp)
	}
	if h.follows {
		from.memo.follows = m.streamMarks.code(m.model, colFollows, given.Streams, from.memo.follows, (*model).spell)
		r.Streams = from.memo.follows.key
	}
	t := &m.retried
	if head.id != idRecent {
		t = trailOf(from, head.id)
	}
	r.Lines = m.lines(given.Lines, h.lines, t, head.id == idCounted)
	r.Shown = m.shown(h, given.Shown, w.ID)
	if h.ticketed {
		r.Again = m.again(given.Again, w.ID)
	}
	r.Replaces = m.scope(h.replaces, given.Replaces)
	if h.answerOf {
		r.AnswerOf = m.answerName(given.AnswerOf)
	}
	if h.outdated {
		r.Outdated = resize(given.Outdated, m.count(colRare, len(given.Outdated), booking.MarksMax))
		for i := range r.Outdated {
			r.Outdated[i] = m.count(colRare, r.Outdated[i], booking.MarksMax)
		}
	}
}

// accepted goes by the stamp, which has the time of the fastest clock in reach. Another stays about as far behind that.
func (m *model) accepted(at uint32, stamp bayou.Stamp) uint32 {
	second, s := uint32(stamp>>bayou.StampCounterBits), &m.lastStream.memo
	col := colAccepted.by(min(bits.Len32(uint32(s.behind)), 5)*10 + min(int(bucketOf(uint64(second-s.second))), 9))
	s.second, s.behind = second, s.behind+int32(m.signed(col, int64(int32(second-at)-s.behind)))
	return second - uint32(s.behind)
}

// isPicked reports whether an answer is a rejection, or says no more than which choice each need got.
func isPicked(s *booking.Shown, needs []booking.Need) bool {
	exact := func(n booking.Need, slot schema.Slot) bool {
		p, _ := n.Pick(slot)
		picked, ok := n.Slot(p)
		return ok && picked == slot
	}
	return s.At == 0 && s.Code == "" && (len(s.Slots) == 0 || slices.EqualFunc(needs, s.Slots, exact)) && (!s.Stands || len(needs) > 0)
}

func (m *writeModel) shown(h copyHead, s booking.Shown, id string) booking.Shown {
	switch {
	case h.unusual:
		s = m.unusualAnswer(s, id)
	case h.shown && len(m.request.Needs) > 0:
		s = m.picks(s)
	default:
		s = booking.Shown{Slots: s.Slots[:0]}
	}
	s.Known, s.Pending = h.shown, h.pending
	return s
}

// picks codes an answer by the pick of each need. The first need's symbol also says whether the
// answer was a rejection, and whether a hold covered it.
func (m *writeModel) picks(given booking.Shown) (s booking.Shown) {
	const rejected, stands, plain, covered = 0, 1, 2, 3 + booking.FallbacksMax
	needs, lead := m.request.Needs, rejected
	if len(given.Slots) > 0 {
		if lead = plain + given.Slots[0].Choice; given.Cover.Hold != "" {
			lead += covered - plain
		}
	} else if given.Stands {
		lead = stands
	}
	if lead, s.Slots = int(m.symbol(colPick.by(searchesOf(&needs[0])), byte(lead))), given.Slots[:0]; lead < plain {
		if s.Stands = lead == stands; s.Stands {
			s.Cause = schema.Cause(m.symbol(colRefusal, byte(given.Cause)))
		}
		if s.Stands && len(needs) > 1 {
			s.Need = uint8(m.count(colChoice, int(given.Need), booking.NeedsMax))
		}
		return s
	}
	s.Slots = resize(given.Slots, len(needs))
	for i := range needs {
		choice := (lead - plain) % (covered - plain)
		if i > 0 {
			choice = m.count(colChoice, s.Slots[i].Choice, booking.FallbacksMax)
		}
		var wanted *resource
		if i < len(m.wanted) { // a retry's needs were not coded
			wanted = m.wanted[i].resource
		}
		s.Slots[i] = m.pick(&needs[i], choice, s.Slots[i], wanted)
	}
	likely := schema.CauseNone
	if s.Slots[0].Choice > 0 {
		likely = schema.CauseHeld
	}
	if s.Cause = likely ^ schema.Cause(m.symbol(colShownCause, byte(likely^given.Cause))); lead >= covered {
		s.Cover = m.cover(given.Cover)
	}
	return s
}

// searchesOf tells needs apart by how many fallbacks they have, up to three, and by which of those search.
func searchesOf(n *booking.Need) int {
	pattern := 1
	for i := range min(len(n.Else), 3) {
		pattern = pattern<<1 | oneIf(n.Else[i].Searches())
	}
	return pattern
}

// pick codes the slot that a need got by a choice. The wanted resource may be nil.
func (m *model) pick(n *booking.Need, choice int, slot schema.Slot, wanted *resource) schema.Slot {
	if m.require(choice <= len(n.Else), "no such fallback"); m.err != nil {
		return slot
	}
	var p booking.Pick
	if !m.decoding {
		p, _ = n.Pick(slot)
	}
	p.Choice = choice
	f := n.Fallback(choice)
	if f.Until != 0 {
		p.Step = m.count(colRare, p.Step, booking.StepsMax)
	}
	if f.Searches() && wanted != nil {
		p.Resource = m.seated(colShownSeat, wanted, p.Resource).key
	} else if f.Searches() {
		p.Resource = m.resource(colFoundResource, p.Resource, nil).key
	}
	slot, ok := n.Slot(p)
	m.require(ok, "no such slot")
	return slot
}

// unusualAnswer codes any answer, such as one whose slots were cut short, or that of a release.
func (m *writeModel) unusualAnswer(given booking.Shown, id string) booking.Shown {
	r := &m.request
	s := booking.Shown{
		Slots: m.answerSlots(given.Slots, id), Cause: schema.Cause(m.symbol(colShownCause, byte(given.Cause))),
		Stands: m.bit(given.Stands), Need: small(m.model, given.Need, math.MaxUint8),
	}
	offered := func(n booking.Need, slot schema.Slot) bool { return slot.Choice <= len(n.Else) }
	m.require(len(s.Slots) == 0 || slices.EqualFunc(r.Needs, s.Slots[:min(len(r.Needs), len(s.Slots))], offered), "no such slot")
	if m.bit(given.At != 0) {
		s.At = m.moment(given.At)
	}
	if m.bit(given.Cover.Hold != "") {
		s.Cover = m.cover(given.Cover)
	}
	if m.bit(given.Code != "") {
		s.Code = m.text(given.Code, parsedBytesMax)
	}
	return s
}

// again codes the answer of a copy that came with a ticket.
func (m *writeModel) again(given booking.Shown, id string) booking.Shown {
	s := booking.Shown{Pending: m.bit(given.Pending), Known: m.bit(given.Known), Slots: m.request.Shown.Slots}
	if !m.bit(slices.Equal(given.Slots, s.Slots)) {
		s.Slots = m.answerSlots(slices.Clone(given.Slots), id) // they may share the memory of those
	}
	return s
}

func (m *writeModel) answerSlots(slots []schema.Slot, id string) []schema.Slot {
	if m.request.Op != booking.Book {
		id = m.request.Booking
	}
	return m.slotsLike(m.wanted, resize(slots, m.count(colRare, len(slots), schema.SlotsMax)), id, true)
}

// moment codes a minute that is likely to be that of the last stamp.
func (m *writeModel) moment(at schema.Minute) schema.Minute {
	return schema.Minute(m.near(colMoment, uint64(m.lastStamp>>bayou.StampCounterBits/60), uint64(at)))
}

func (m *writeModel) cover(c booking.Cover) booking.Cover {
	return m.covers.code(m.model, colCover, c, nil, func(m *model, c booking.Cover) booking.Cover {
		return booking.Cover{Hold: m.label(c.Hold), Opened: m.number(colRare, c.Opened)}
	}).key
}

// A scopeHead is the outline of the answers that a write or a mark replaces.
type scopeHead struct {
	through bool
	named   uint8
}

func scopeHeadOf(s *changes.Scope) scopeHead { return scopeHead{s.Through != 0, uint8(len(s.Named))} }

func spellScopeHead(m *model, h scopeHead) scopeHead {
	return scopeHead{m.bit(h.through), small(m, h.named, schema.AnswersMax)}
}

// scope predicts the commit that the stream named last. That is its replica's head, which stands still in a camp that is cut off.
func (m *writeModel) scope(h scopeHead, given changes.Scope) (s changes.Scope) {
	if last := &m.lastStream.memo.through; h.through {
		*last = m.near(colThrough, *last, given.Through)
		s.Through = *last
	}
	s.Named = m.answerNames(resize(given.Named, int(h.named)))
	return s
}
