package pattern

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
)

var little = binary.LittleEndian

// A commit is the one at hand, with what its later fields are predicted from.
type commit struct {
	numbered.Fields
	csn     uint64
	shape   *shape
	stream  *stream
	sender  *sender
	subject numbered.ID // the booking that it is about
	named   numbered.ID // the last other id in it
	former  booking     // the subject, as it was before

	like      []numbered.Slot // the last slots in it, or else the subject's former one
	likeIsOwn bool            // those are this commit's
	labelled  bool            // it has a row
	rowEnd    schema.Minute
	lastEnd   schema.Minute // of its last answer
	hadAnswer bool

	// Room to build texts and lists in.
	spellings, tail, rest, scratch []byte
	slots                          []numbered.Slot
	spoken                         []schema.KeptWord
}

type shape struct {
	numbered.Outline
	term  numbered.Term
	place int // among the model's
}

type stream struct {
	id, seq   uint64
	line      uint64 // the number of the last that it began
	answered  uint64 // the commit that an answer of it had last
	mood      int    // how many of its latest results had notices
	run       int    // commits of its first sender in a row
	given     numbered.Term
	hasGiven  bool
	senders   []sender // the latest first
	incidents ranking  // a replica stands in one camp, and so hears of few
	edited    ranking  // the other clients whose bookings it has edited
}

// A sender is a client of one stream, and the author it writes as. Either may be noTerm.
type sender struct {
	client, author     numbered.Term
	given, crew        numbered.Term // the latter is the one that it books for most, by a running vote
	votes              uint8
	speaker, firstLine uint16 // of the last row of a request that it has caused
	line               uint64 // the first of its last edit
	lineForm           uint8  // how that was coded
}

const (
	noTerm = ^numbered.Term(0)
	// The least recent are forgotten beyond these.
	recentStreamsMax, sendersMax = 2048, 128
)

// What is unusual about a commit.
const (
	seqJumps = 1 << iota
	timeMoves
	givenChanges
)

// code codes m.Fields, given the number of their commit.
func (m *model) code(csn uint64) {
	m.csn = csn
	m.enter()
	m.outline()
	m.from()
	m.quirks()
	m.spellings = m.spellings[:0]
	m.ownID()
	s := m.shape
	m.subject, m.former, m.like, m.likeIsOwn, m.labelled, m.rowEnd, m.lastEnd, m.hadAnswer = m.ID, booking{}, m.like[:0], false, false, 0, 0, false
	if m.named = m.ID; !m.encoding {
		m.Slots, m.Lines = slices.Grow(m.Slots[:0], schema.SlotsMax)[:s.Slots], slices.Grow(m.Lines[:0], schema.LinesMax)[:s.Lines]
	}
	var key uint64
	switch {
	case s.Whole:
		m.recall(&m.ID)
	case s.Put:
		m.Resource = m.term(colTerm.by(9), numbered.ResourceTerm, m.Resource)
	default:
		key = m.row()
	}
	if s.Lines > 0 {
		m.codeLines(m.Lines)
	}
	if s.Tail {
		m.tail = m.codeTail(m.tail[:0], frozen(m.Tail))
		m.Tail = m.tail
	}
	if s.Rest {
		m.rest = m.codeRest(m.rest[:0], frozen(m.Rest))
		m.Rest = m.rest
	}
	if !s.Whole && !s.Put {
		m.remember(key)
	}
}

// enter codes the stream by how recently it has had a commit.
func (m *model) enter() {
	var back int // counted from 1
	if m.encoding {
		back = 1 + slices.Index(m.recent, m.Stream)
	}
	if back = m.count(colStream.by(m.run), back, len(m.recent)); back == 0 {
		m.recent = append(m.recent[:min(len(m.recent), recentStreamsMax-1)], m.anyTerm(numbered.StreamTerm, m.Stream))
		back = len(m.recent)
	}
	toFront(m.recent, back-1)
	const runMax = 24
	if m.Stream, m.stream = m.recent[0], &m.streams[m.recent[0]]; back == 1 {
		m.run = min(m.run%32+1, runMax)
	} else {
		m.run = 32 * oneIf(back <= 8) // a camp's few streams take turns
	}
}

// outline codes the shape. A backlog's results have notices, and so have those of a replica that is behind.
func (m *model) outline() {
	const moodBits, moodMax = 5, 255
	var place int // counted from 1
	if m.encoding && int(m.Shape) < len(m.shapeOf) {
		place = int(m.shapeOf[m.Shape])
	}
	if place = m.exactly(colShape.by(m.stream.mood>>moodBits), place, len(m.shapes)); place == 0 {
		t := m.newTerm(numbered.ShapeTerm, m.Shape)
		m.learn(1, 0)
		m.shapes, m.shapeOf = append(m.shapes, shape{m.numberer.Outline(t), t, len(m.shapes)}), grown(m.shapeOf, int(t))
		place, m.shapeOf[t] = len(m.shapes), uint16(len(m.shapes))
	}
	s := &m.shapes[place-1]
	m.shape, m.Shape = s, s.term
	m.stream.mood += oneIf(s.Changed) * (moodMax*oneIf(!s.Known) - m.stream.mood) / 8
}

// from codes the sender. An id without a counter fits any client, and a whole result any author.
func (m *model) from() {
	s, shape := m.stream, m.shape
	var back int // counted from 1
	if m.encoding {
		back = 1 + m.findSender()
	}
	circumstance := min(sizeOf(2*len(s.senders)), 7)<<3 | min(bits.Len(uint(s.run)), 3)<<1 | oneIf(shape.Counted)
	if back = m.count(colSender.by(circumstance), back, len(s.senders)); back == 0 {
		from := sender{client: noTerm, author: noTerm, given: noTerm, crew: noTerm}
		if shape.Counted {
			from.client = m.term(colTerm.by(10), numbered.ClientTerm, m.ID.Client)
		}
		if !shape.Whole {
			from.author = m.anyTerm(numbered.AuthorTerm, m.Author)
		}
		m.learn(0, 24)
		s.senders = append(s.senders[:min(len(s.senders), sendersMax-1)], from)
		back = len(s.senders)
	}
	toFront(s.senders, back-1)
	m.sender, s.run = &s.senders[0], (s.run+1)*oneIf(back == 1)
	m.Author = m.sender.author
	require((m.Author != noTerm || shape.Whole) && (m.sender.client != noTerm || !shape.Counted), "no such sender")
}

// findSender returns the latest that fits, or -1. An edit without a counter is likely to be from its booking's client.
func (m *model) findSender() int {
	shape, found := m.shape, -1
	for i := range m.stream.senders {
		switch s := &m.stream.senders[i]; {
		case !shape.Whole && s.author != m.Author:
		case shape.Counted && s.client == m.ID.Client, !shape.Counted && (!shape.CountedTarget || s.client == m.Booking.Client):
			return i
		case !shape.Counted && found < 0:
			found = i
		}
	}
	return found
}

// quirks codes the place in the stream, the time and the credentials, which seldom are news.
func (m *model) quirks() {
	s, from, shape := m.stream, m.sender, m.shape
	quirks := seqJumps*oneIf(m.Seq != s.seq+1) | timeMoves*oneIf(m.At != m.at && !shape.Whole) | givenChanges*oneIf(m.Given != from.given && shape.Given)
	quirks = int(m.symbol(colQuirks.by(oneIf(s.seq == 0)|oneIf(shape.Given && from.given == noTerm)<<1), byte(quirks)))
	if s.seq++; quirks != 0 {
		if quirks&seqJumps != 0 {
			s.seq = m.near(colQuirks.by(4), s.seq, m.Seq)
		}
		if quirks&timeMoves != 0 {
			m.at = uint32(m.near(colQuirks.by(5), uint64(m.at), uint64(m.At)))
		}
		if quirks&givenChanges != 0 {
			from.given = m.credentials(s, m.Given)
		}
	}
	m.Seq, m.At, m.Given = s.seq, m.at, from.given
	require(m.Given != noTerm || !shape.Given, "no credentials")
}

// credentials codes those to which a stream has given an answer.
func (m *model) credentials(s *stream, given numbered.Term) numbered.Term {
	if !s.hasGiven || !m.flag(colQuirks.by(6), given == s.given) {
		s.given, s.hasGiven = m.anyTerm(numbered.GivenTerm, given), true
	}
	return s.given
}

// row codes the booking, the slots and the labels of the first effect. It returns the booking's key.
func (m *model) row() (key uint64) {
	s := m.shape
	if s.Target {
		m.target(&m.Booking, s.CountedTarget, oneIf(s.Counted)|oneIf(s.Known)<<1|oneIf(s.Given)<<2, s.Changed && s.Status == schema.StatusCancelled)
		m.subject = m.Booking
		key = m.recall(&m.Booking)
	} else if m.booked(); s.Repeats {
		key = m.recall(&m.ID)
	} else {
		key = m.keyOf(&m.ID)
	}
	if len(m.Slots) > 0 {
		m.codeSlots(colRowSlot.by(2*min(s.place, variants/2-1)+oneIf(len(m.like) > 0)), m.Slots)
		for _, slot := range m.Slots {
			m.rowEnd = max(m.rowEnd, slot.End)
		}
	}
	if f := &m.former; f.known && m.flag(colLabels, m.Crew == f.crew && m.Incident == f.incident) {
		m.Crew, m.Incident = f.crew, f.incident
	} else {
		m.Crew, m.Incident = m.labels(m.Crew, m.Incident)
	}
	m.labelled = true
	return key
}

// labels codes a crew and an incident. An office books for all camps, but few crews work at one incident.
func (m *model) labels(crew, incident numbered.Term) (_, _ numbered.Term) {
	const votesMax = 8
	incident = m.among(&m.stream.incidents, colIncident, numbered.IncidentTerm, incident)
	from := m.sender
	if from.crew != noTerm && m.flag(colLabels.by(2+int(from.votes)), crew == from.crew) {
		from.votes = min(from.votes+2, votesMax)
		return from.crew, incident
	}
	if crew = m.among(&m.incidents[incident], colCrew, numbered.CrewTerm, crew); from.votes == 0 {
		from.crew = crew
	} else {
		from.votes--
	}
	return crew, incident
}
