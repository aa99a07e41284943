package column

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

// This file codes notices. The usual one follows the row of a book or an amend, and has one answer, the write's own,
// with the slots that were shown. Those mostly differ from the row's only in a resource of the same circle, or only by a shift.

// A noticeHead is the outline of a notice.
type noticeHead struct {
	ofRow, ofOther             bool // its booking is that of the row before it, or is spelled, and else is the write's id
	owned, labelled, by, acked bool
	givesUp                    bool
	kind                       schema.ChangeKind
	cause                      schema.Cause
	asked, awaited, answers    uint8
	first                      answerHead
}

// An answerHead is the outline of an answer.
type answerHead struct {
	says                          schema.Saying
	doubtful, ofBook, own, stands bool
	aside                         bool
	ofThis, ofAnother             bool // which edit it answers, if any
	forEver, until, given         bool
	slots                         uint8
	source                        slotSource
}

func spellNoticeHead(m *model, h noticeHead) noticeHead {
	return noticeHead{
		ofRow: m.bit(h.ofRow), ofOther: m.bit(h.ofOther), owned: m.bit(h.owned), labelled: m.bit(h.labelled), by: m.bit(h.by), acked: m.bit(h.acked),
		givesUp: m.bit(h.givesUp), kind: small(m, h.kind, schema.Diverted), cause: small(m, h.cause, math.MaxUint8), asked: small(m, h.asked, schema.SlotsMax),
		awaited: small(m, h.awaited, schema.AwaitedMax), answers: small(m, h.answers, schema.AnswersMax), first: spellAnswerHead(m, h.first),
	}
}

func spellAnswerHead(m *model, h answerHead) answerHead {
	return answerHead{
		says: small(m, h.says, schema.SaysRelabelled), doubtful: m.bit(h.doubtful), ofBook: m.bit(h.ofBook), own: m.bit(h.own), stands: m.bit(h.stands),
		ofThis: m.bit(h.ofThis), ofAnother: m.bit(h.ofAnother), forEver: m.bit(h.forEver), until: m.bit(h.until), given: m.bit(h.given),
		aside: m.bit(h.aside), slots: small(m, h.slots, schema.SlotsMax), source: m.spellSource(h.source),
	}
}

func (m *entryModel) answerHeadOf(a *schema.Answer, id string) answerHead {
	ofThis := a.Request != 0 && a.Request == schema.NameHash(id)
	h := answerHead{
		says: a.Says, doubtful: a.Doubtful, ofBook: a.OfBook, aside: a.Aside, own: a.Own, stands: a.Stands, ofThis: ofThis, ofAnother: a.Request != 0 && !ofThis,
		forEver: a.Until == schema.MinuteMax, until: a.Until != 0 && a.Until != schema.MinuteMax, given: a.To != schema.Credentials{}, slots: uint8(len(a.Slots)),
	}
	if h.source = m.sourceOf(a.Slots); h.source != slotsSpelled {
		h.slots = 0
	}
	return h
}

func (m *entryModel) noticeHeadOf(e *schema.Effect, id string) noticeHead {
	n := &e.Notice
	h := noticeHead{
		ofRow: n.Booking != "" && n.Booking == m.rowID, ofOther: n.Booking != "" && n.Booking != m.rowID,
		owned: n.Owner != "", labelled: n.Crew != "" || n.Incident != "", by: n.By != "", acked: len(e.Outages) > 0,
		givesUp: n.GivesUp, kind: n.Kind, cause: n.Cause, asked: uint8(len(n.Asked)), awaited: uint8(len(n.Awaited)), answers: uint8(len(n.Answers)),
	}
	if len(n.Answers) > 0 {
		h.first = m.answerHeadOf(&n.Answers[0], id)
	}
	return h
}

func (m *entryModel) notice(e *schema.Effect, id string, from *sender) {
	var h noticeHead
	if !m.decoding {
		h = m.noticeHeadOf(e, id)
	}
	circumstance := 1 + (int(m.result.Outcome)<<2 | oneIf(m.result.Cause != schema.CauseNone)<<1 | oneIf(m.rowID != ""))
	if m.v4 {
		circumstance += 32 * oneIf(m.lastStream.memo.pending)
	}
	h = m.noticeHeads.code(m.model, colNotice.by(circumstance), h, nil, spellNoticeHead).key
	if m.rowID == "" {
		m.lastStream.memo.pending = h.first.says == schema.SaysUnknown
	}
	n := &e.Notice
	if n.Kind, n.Cause, n.GivesUp = h.kind, h.cause, h.givesUp; h.ofRow {
		n.Booking = m.repeat(m.rowID)
	} else if h.ofOther {
		n.Booking = m.reference(n.Booking, from)
	}
	n.Owner, n.By = m.person(h.owned, n.Owner), m.person(h.by, n.By)
	if h.labelled {
		n.Crew, n.Incident = m.labelsBesideRow(colLikeness, from, n.Crew, n.Incident)
	}
	n.Answers = resize(n.Answers, int(h.answers))
	for i := range n.Answers {
		if i > 0 {
			h.first = m.answerHeads.code(m.model, colNotice, m.answerHeadOf(&n.Answers[i], id), nil, spellAnswerHead).key
		}
		m.answer(&n.Answers[i], h.first, id, n.Booking)
	}
	n.Asked = m.slotsLike(m.granted, m.someSlots(n.Asked, int(h.asked)), cmp.Or(n.Booking, id), n.Booking != "")
	n.Awaited, e.Outages = m.answerNames(resize(n.Awaited, int(h.awaited))), m.outages(h.acked, e.Outages)
}

func (m *entryModel) answer(a *schema.Answer, h answerHead, id, booking string) {
	const answerBytes = 1
	given := *a
	*a = schema.Answer{Says: h.says, Doubtful: h.doubtful, OfBook: h.ofBook, Aside: h.aside, Own: h.own, Stands: h.stands}
	m.expand(answerBytes)
	if h.source == slotsSpelled {
		a.Slots = m.slotsLike(m.granted, resize(given.Slots, int(h.slots)), cmp.Or(booking, id), booking != "")
	} else {
		a.Slots = m.askedSlots(h.source, given.Slots)
	}
	s := m.lastStream
	if !h.own {
		p := m.answerPlace(&given, cmp.Or(booking, id))
		s, a.Position, a.Commit = p.stream, schema.Position{Stream: uint64(p.stream.key), Seq: p.seq}, p.commit
	}
	if h.given {
		s.memo.given = m.credentials(colGiven.by(1), given.To, s.memo.given)
		a.To = s.memo.given.key
	}
	if h.ofThis {
		a.Request = schema.NameHash(id)
	} else if h.ofAnother {
		a.Request = uint32(m.bits(uint64(given.Request), 32))
	}
	if h.forEver {
		a.Until = schema.MinuteMax
	} else if h.until {
		a.Until = m.until(given.Until, h.says)
	}
	m.lastEnd = cmp.Or(a.Until%schema.MinuteMax, schema.EndOf(a.Slots))
}

// until codes when an answer lapses. That is mostly an end that the booking has or had, or else a little after the latest of those.
func (m *entryModel) until(at schema.Minute, says schema.Saying) schema.Minute {
	ends := [...]schema.Minute{m.rowEnd, m.bookings.end(&m.former), m.lastEnd}
	if q := m.reply.asked; q != nil && m.v4 && len(q.Needs) > 0 && m.flag(colMoment.by(3), at == reachOf(q.Needs)) {
		return reachOf(q.Needs)
	}
	slices.Sort(ends[:])
	slices.Reverse(ends[:])
	circumstance := 4 + (int(says)<<2 | oneIf(m.rowEnd != 0)<<1 | oneIf(m.former.resource != 0))
	if i := m.count(colMoment.by(circumstance), 1+slices.Index(ends[:], at), len(ends)); i > 0 {
		return ends[i-1]
	}
	from := cmp.Or(int64(ends[0]), m.usualStart/60*60)
	return schema.Minute(from + m.split(colMoment.by(16+circumstance), colMoment.by(2), 60, int64(at)-from))
}

// reachOf returns the latest end that some needs could get.
func reachOf(needs []booking.Need) (end schema.Minute) {
	for _, n := range needs {
		end = max(end, n.End)
		for _, f := range n.Else {
			end = max(end, n.End+schema.Minute(max(f.Shift, f.Until, 0)))
		}
	}
	return end
}

// An answerPlace is where in the log an answer was given.
type answerPlace struct {
	stream      *stream
	seq, commit uint64
	check       uint32 // of the booking's id but for its last two digits
	digits      uint8
}

// answerPlaces has the last place for each hundred ids of a client. A collision costs only bytes.
type answerPlaces []answerPlace

// answerPlace codes the place of an earlier answer. That is mostly the booking's last row. Otherwise, bookings with neighbouring ids were mostly answered close together.
func (m *entryModel) answerPlace(a *schema.Answer, booking string) answerPlace {
	const places = 1 << 12
	if f := &m.former; f.stream != 0 {
		s := m.bookings.streams.term(uint32(f.stream))
		seq := s.memo.seq - uint64(uint32(s.memo.seq)-f.seq)
		if m.flag(colAnswerStream.by(2), a.Position == schema.Position{Stream: uint64(s.key), Seq: seq}) {
			number := m.tally - uint64(uint32(m.tally)-f.entry)
			m.skipped = m.near(colAnswered.by(2), m.skipped, a.Commit-number)
			return answerPlace{stream: s, seq: seq, commit: m.skipped + number}
		}
	}
	if m.answered == nil {
		m.answered = make(answerPlaces, places)
	}
	stem := max(len(booking)-2, 0)
	hash := xxhash.Sum64String(booking[:stem])
	p, like := answerPlace{check: uint32(hash >> 32)}, &m.answered[hash%places]
	for _, digit := range []byte(booking[stem:]) {
		p.digits = 10*p.digits + digit - '0'
	}
	if like.stream != nil && like.check == p.check && m.flag(colAnswerStream.by(1), uint64(like.stream.key) == a.Stream) {
		p.stream, p.seq = like.stream, m.near(colAnswerSeq.by(1), like.seq+uint64(p.digits)-uint64(like.digits), a.Seq)
		p.commit = m.near(colAnswered.by(1), like.commit+p.seq-like.seq, a.Commit)
	} else {
		p.stream = m.streams.code(m.model, colAnswerStream, bayou.Stream(a.Stream), m.lastStream, (*model).spellStream)
		p.seq = m.near(colAnswerSeq, p.stream.memo.seq, a.Seq)
		p.commit = m.near(colAnswered, cmp.Or(p.stream.memo.answered, m.lastAnswered), a.Commit)
	}
	*like, m.lastAnswered, p.stream.memo.answered = p, p.commit, p.commit
	return p
}

// answerName codes the position of a copy, which is mostly a recent write of a stream that the link has carried.
func (m *model) answerName(p schema.Position) schema.Position {
	s := m.streams.code(m, colAnswerStream, bayou.Stream(p.Stream), m.lastStream, (*model).spellStream)
	return schema.Position{Stream: uint64(s.key), Seq: m.near(colAnswerSeq, s.memo.seq, p.Seq)}
}

func (m *model) answerNames(names []schema.Position) []schema.Position {
	m.expand(2 * len(names))
	for i := range names {
		names[i] = m.answerName(names[i])
	}
	return names
}

// someSlots returns an encoder's own, or else room for so many until the next entry.
func (m *entryModel) someSlots(given []schema.Slot, n int) []schema.Slot {
	if len(given) == n {
		return given
	}
	m.room = append(m.room, make([]schema.Slot, n)...)
	return slices.Clip(m.room[len(m.room)-n:])
}

var likeColumns = claimColumns{colLikeHour, colLikeMinute, colLikeLength}

// slotsLike codes the slots of an answer about a booking, each beside the claim in its place, as far as there are any.
// Without those it looks for what the booking had last, if the booking may be known.
func (m *model) slotsLike(like []claim, slots []schema.Slot, booking string, known bool) []schema.Slot {
	const sameResource, sameWindow, choiceShift = 1, 2, 2
	var c claim
	for i := range slots {
		s := &slots[i]
		likeness := byte(s.Choice << choiceShift)
		if i < len(like) && s.Resource == like[i].resource.key {
			likeness |= sameResource
		}
		if i < len(like) && s.Window == like[i].window() {
			likeness |= sameWindow
		}
		switch likeness = m.symbol(colLikeness, likeness); {
		case i < len(like):
			if c = like[i]; likeness&sameResource == 0 {
				c.resource = m.seated(colLikeSeat, c.resource, s.Resource)
			}
			if likeness&sameWindow == 0 {
				c = m.claim(c.resource, s.Window, c, likeColumns)
			}
		case i == 0:
			c = m.firstClaim(m.hashOf(booking), known, s.Resource, s.Window)
		default:
			c = m.furtherClaim(c, s.Resource, s.Window)
		}
		*s, m.likened = m.slot(c, int(likeness>>choiceShift)), append(m.likened[:i], c)
	}
	return slots
}
