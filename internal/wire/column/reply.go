package column

import (
	"slices"
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

// This file codes a reply, which is an entry whose write has crossed the other way. Each field is first compared with what
// the request says, and otherwise coded as in any entry. So no rule of booking needs to hold for a reply to arrive unchanged.

// A replyModel remembers what only replies have.
type replyModel struct {
	// The request of the entry at hand, or nil if that is no reply.
	asked *booking.Request

	request  booking.Request
	heads    dictionary[resultHead, struct{}]
	streams  map[bayou.Stream]*replied
	next     bayou.Stream
	labelled map[string]*label // the crews and incidents of requests
}

// A replied is a stream that has had a reply.
type replied struct {
	stream  *stream
	anybody sender // stands in for the sender, which isn't coded
}

// A slotSource says how the slots of a reply are coded.
type slotSource uint8

const (
	slotsSpelled slotSource = iota // as in any entry
	slotsShown
	slotsPicked // by the pick of each need
)

func (m *model) spellSource(s slotSource) slotSource {
	if m.entries.reply.asked == nil {
		return slotsSpelled
	}
	return small(m, s, slotsPicked)
}

// findRequest sets m.reply.asked in an encoder, and returns the write.
func (m *entryModel) findRequest(e *bayou.Entry) crossedWrite {
	w := m.crossed.take(e.Name)
	if w.Write == nil || w.ID != e.ID || !m.readCrossed(w) || m.reply.asked.By.Name != m.result.By {
		m.reply.asked = nil
	}
	return w
}

func (m *entryModel) readCrossed(w crossedWrite) bool {
	r := &m.reply
	r.asked = &r.request
	return w.Write != nil && len(w.Body) <= parsedBytesMax && m.readRequest(&r.request, w.Body) == nil
}

// beginReply codes a reply's name and head.
func (m *entryModel) beginReply(e *bayou.Entry, p *parsedEntry) *sender {
	r := &m.reply
	if r.streams == nil {
		r.streams, r.labelled = map[bayou.Stream]*replied{}, map[string]*label{}
	}
	var guess *stream
	if next := r.streams[r.next]; next != nil {
		guess = next.stream
	}
	m.lastStream = m.streams.code(m.model, colStream.by(1), e.Stream, guess, (*model).spellStream)
	to := r.streams[m.lastStream.key]
	if to == nil || to.stream != m.lastStream {
		nobody := m.clients.code(m.model, colRare, "", nil, (*model).spell)
		to = &replied{m.lastStream, sender{key: senderKey{client: nobody, author: new(author)}}}
		r.streams[m.lastStream.key] = to
	}
	if e.Name = m.name(e.Name); m.decoding {
		if p.write = m.crossed.take(e.Name); !m.readCrossed(p.write) {
			m.require(false, "a reply to no write")
			r.asked = nil
			return &to.anybody
		}
	}
	q := r.asked
	e.ID, r.next, m.named[1] = p.write.ID, p.write.next, q.Booking
	m.learnPlaces(q.Needs)
	first := 3 * oneIf(q.Shown.Pending)
	if len(q.Shown.Slots) > 0 {
		first = 1 + oneIf(q.Shown.Slots[0].Choice > 0)
	}
	sort := min(int(q.Op), 3)<<4 | first<<2 | oneIf(q.Note != "")<<1 | oneIf(q.Replaces.IsZero())
	if m.v4 && q.Op == booking.Book { // which replaces nothing
		sort = sort&^1 | oneIf(namedPlace(q.Needs...) != nil)
	}
	p.head = r.heads.code(m.model, colReplyHead.by(sort), p.head, nil, spellResultHead).key
	return &to.anybody
}

// asAsked codes whether a field is what the request says, and if so sets it.
func asAsked[T comparable](m *entryModel, col column, field *T, asked T) bool {
	same := m.flag(col, *field == asked)
	if same {
		*field = asked
	}
	return same
}

func (m *entryModel) sourceOf(slots []schema.Slot) slotSource {
	switch q := m.reply.asked; {
	case q == nil || len(slots) == 0:
	case slices.Equal(slots, q.Shown.Slots):
		return slotsShown
	case isPicked(&booking.Shown{Slots: slots}, q.Needs):
		return slotsPicked
	}
	return slotsSpelled
}

// askedSlots codes slots whose source is the request.
func (m *entryModel) askedSlots(source slotSource, slots []schema.Slot) []schema.Slot {
	q := m.reply.asked
	if m.require(q != nil, "slots of no request"); q == nil {
		return slots[:0]
	}
	if source == slotsShown {
		slots = append(slots[:0], q.Shown.Slots...)
	} else {
		slots = resize(slots, len(q.Needs))
		for i := range slots {
			slots[i] = m.askedSlot(q, i, slots[i])
		}
	}
	for _, s := range slots {
		m.expand(1 + len(s.Resource))
	}
	return slots
}

func (m *entryModel) askedSlot(q *booking.Request, need int, slot schema.Slot) schema.Slot {
	n, shown := &q.Needs[need], 0
	if need < len(q.Shown.Slots) {
		if len(q.Needs) > 1 && asAsked(m, colAskedSlot, &slot, q.Shown.Slots[need]) {
			return slot
		}
		shown = min(q.Shown.Slots[need].Choice, 3)
	}
	choice := m.count(colAskedChoice.by(searchesOf(n)<<2|shown), slot.Choice, booking.FallbacksMax)
	return m.pick(n, choice, slot, m.knownResource(n.Resource))
}

// knownResource returns the term of a resource that both ends can name.
func (m *model) knownResource(id string) *resource {
	if r := m.resources.find(id); r != nil {
		return r
	}
	m.learned += len(id)
	r := m.resources.add(m, strings.Clone(id))
	r.memo.unit = new(unit)
	if stem := parseID(r.key).client; m.v4 {
		if r.memo.stem = m.stems.find(stem); r.memo.stem == nil {
			r.memo.stem = m.stems.add(m, stem)
		}
	}
	return r
}

// askedLabels codes whether a row has the request's crew and incident, and if so returns them.
func (m *entryModel) askedLabels(e *schema.Effect) (crew, incident *label) {
	q := m.reply.asked
	if q == nil || q.Op != booking.Book || !m.flag(colAskedLabels, e.Crew == q.Crew && e.Incident == q.Incident) {
		return nil, nil
	}
	return m.askedLabel(q.Crew), m.askedLabel(q.Incident)
}

func (m *entryModel) askedLabel(text string) *label {
	t := m.reply.labelled[text]
	if t == nil {
		t = &label{key: strings.Clone(text)}
		m.reply.labelled[t.key], m.learned = t, m.learned+termBytes+len(text)
	}
	return t
}

// needOf returns the request's first need for a unit, or nil.
func (r *replyModel) needOf(resource string) *booking.Need {
	for i := 0; r.asked != nil && i < len(r.asked.Needs); i++ {
		if n := &r.asked.Needs[i]; n.Resource == resource {
			return n
		}
	}
	return nil
}

func (m *entryModel) askedLines(e *schema.Effect, outline uint8) bool {
	q := m.reply.asked
	same := q != nil && outline == m.outlineOfLines(len(q.Lines)) && m.flag(colAskedLines, slices.Equal(e.Lines, q.Lines))
	if same {
		e.Lines = append(e.Lines[:0], q.Lines...)
		m.expand(2 * len(q.Lines))
	}
	return same
}

func (m *entryModel) askedResource(r *schema.Resource) bool {
	q := m.reply.asked
	if q == nil || q.Op != booking.Put {
		return false
	}
	asked := q.Resource
	same := r.ID == asked.ID && r.Kind == asked.Kind && r.At == asked.At && r.InService == asked.InService && slices.Equal(r.Tags, asked.Tags)
	if same = m.flag(colAskedResource, same); same {
		asked.Tags = append(r.Tags[:0], asked.Tags...)
		*r = asked
	}
	return same
}
