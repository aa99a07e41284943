package column

import (
	"slices"
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/booking"
)

// A model is what one end of a connection has learned from the messages so far.
type model struct {
	*sheet      // the message at hand
	learned int // bytes in dictionaries
	tables  [columnCount]table

	heads      dictionary[head, struct{}]
	streams    dictionary[bayou.Stream, streamMemo]
	senders    dictionary[senderKey, senderMemo]
	clients    dictionary[string, clientMemo]
	authors    dictionary[booking.Author, struct{}]
	keys       dictionary[booking.KeyID, struct{}]
	resources  dictionary[string, resourceMemo]
	kinds      dictionary[string, kindMemo]
	lengths    dictionary[booking.Minute, struct{}]
	labels     names // names, crews, incidents, kinds and tags
	stems      names // resources' names, less the numbers that end them
	conditions names
	words      names

	lastStream   *stream
	lastSender   *sender
	lastStamp    bayou.Stamp
	lastPlace    booking.Point
	lastUUIDTime uint64
	usualStart   int64    // a slow average, in minutes
	noKind       kindMemo // for resources whose kind is not known
	recentIDs    recentIDs
	bookings     bookings

	// The entry at hand, and room to build its rows.
	request booking.Request
	verdict booking.Verdict
	wanted  []*resource // by each of its needs
	row     []byte
	chunk   strings.Builder
}

func (m *model) full() bool { return m.learned >= learnedBytesMax }

// spell codes a text that a dictionary is about to keep.
func (m *model) spell(v string) string {
	v = m.text(v)
	m.learned += len(v)
	return v
}

// label codes a string that is new to some small dictionary, but perhaps not to the model.
func (m *model) label(v string) string {
	return m.labels.code(m, colRare, v, nil, (*model).spell).key
}

// A head is the outline of an entry. Its parts go together and few combinations occur,
// so it is coded as one term.
type head struct {
	verdict string // with foundMark for each resource that a search found; empty for a write
	form    bayou.Form
	op      booking.Op
	needs   uint8
	id      idForm
	target  idForm
	author  authorForm
	noted   bool
	printed bool
}

const foundMark = "?"

func (m *model) spellHead(h head) head {
	return head{
		verdict: m.spell(h.verdict),
		form:    bayou.Form(m.count(colRare, int(h.form), int(bayou.Notice))),
		op:      booking.Op(m.count(colRare, int(h.op), int(booking.Revoke))),
		needs:   uint8(m.count(colRare, int(h.needs), booking.NeedsMax)),
		id:      idForm(m.count(colRare, int(h.id), int(idRecent))),
		target:  idForm(m.count(colRare, int(h.target), int(idRecent))),
		author:  authorForm(m.count(colRare, int(h.author), int(authorAbsent))),
		noted:   m.flag(colRare, h.noted),
		printed: m.flag(colRare, h.printed),
	}
}

// outline takes e apart into m.request and m.verdict, for encoding.
func (m *model) outline(e *bayou.Entry) (h head, id, target parsedID) {
	h = head{verdict: e.Verdict, form: e.Form, printed: e.Form == bayou.Trimmed && e.Print != 0}
	if e.Verdict != "" {
		m.require(m.verdict.Decode(e.Verdict) == nil, "a malformed verdict")
		h.verdict = m.markFound(e.Verdict)
	}
	if e.Form == bayou.Notice {
		return h, id, target
	}
	r := &m.request
	m.require(r.Decode(e.Body) == nil, "a malformed body")
	h.author = formOf(r.By)
	if back := m.findOriginal(e.ID, e.Body); back > 0 {
		h.id = idRecent
		return h, parsedID{form: idRecent, number: uint64(back)}, target
	}
	id = parseID(e.ID)
	if r.Op == booking.Amend || r.Op == booking.Cancel {
		target = m.parseTarget(r.Booking)
	}
	h.op, h.needs, h.id, h.target = r.Op, uint8(len(r.Needs)), id.form, target.form
	h.noted = r.Note != ""
	return h, id, target
}

// markFound returns row, which is m.verdict, without the resources that searches found.
func (m *model) markFound(row string) string {
	if !slices.ContainsFunc(m.verdict.Picks, func(p booking.Pick) bool { return p.Resource != "" }) {
		return row
	}
	marked := m.verdict
	marked.Picks = slices.Clone(marked.Picks)
	for i := range marked.Picks {
		if p := &marked.Picks[i]; p.Resource != "" {
			p.Resource = foundMark
		}
	}
	return marked.Encode()
}

func (m *model) write(w bayou.Write) bayou.Write {
	previous := m.lastStream
	e := m.entry(bayou.Entry{Name: w.Name, ID: w.ID, Body: w.Body})
	m.require(e.Form == bayou.Full && e.Verdict == "", "a commit among writes")
	return bayou.Write{Name: e.Name, Stamp: m.stamp(w.Stamp, previous), ID: e.ID, Body: e.Body}
}

// stamp predicts the least stamp that keeps the writes in tentative order.
func (m *model) stamp(s bayou.Stamp, previous *stream) bayou.Stamp {
	const shift = bayou.StampCounterBits
	lastTick := uint64(m.lastStamp >> shift)
	tick := m.near(colTick, lastTick, uint64(s>>shift))
	least := tick << shift
	if tick == lastTick {
		least = uint64(m.lastStamp)
		if previous != nil && m.lastStream.key <= previous.key {
			least++
		}
	}
	m.lastStamp = bayou.Stamp(m.near(colStampCounter, least, uint64(s)))
	return m.lastStamp
}

// entry codes an entry, or a write as an entry without a verdict. An encoder has no use
// for the result, and isn't given a faithful one.
func (m *model) entry(e bayou.Entry) bayou.Entry {
	var h head
	var id, target parsedID
	if !m.decoding {
		h, id, target = m.outline(&e)
	}
	h = m.heads.code(m, colHead, h, nil, (*model).spellHead).key
	e.Form = h.form

	m.wanted = m.wanted[:0]
	switch {
	case h.form == bayou.Notice:
		m.lastStream = m.streams.code(m, colNoticeStream, e.Stream, m.lastStream, (*model).spellStream)
	case h.id == idRecent:
		m.sender(&h, e.Stream, id)
		e.ID, e.Body = m.retry(int(id.number))
	default:
		from := m.sender(&h, e.Stream, id)
		e.ID = m.id(h.id, id, from)
		m.body(&h, e.ID, target, from)
		if m.decoding {
			m.row = m.request.Append(m.row[:0])
			e.Body = m.keepRow()
		}
	}
	s := m.lastStream
	s.memo.seq = m.near(colSeq, s.memo.seq+1, e.Seq)
	e.Name = bayou.Name{Stream: s.key, Seq: s.memo.seq}
	if h.verdict != "" {
		e.Verdict = m.found(h.verdict)
	}
	if h.printed {
		m.require(h.form == bayou.Trimmed, "a print beside a body")
		e.Print = uint32(m.bits(uint64(e.Print), 32))
	}
	m.carried += len(e.ID) + len(e.Body) + len(e.Verdict)
	m.require(m.carried <= messageBytesMax && len(e.Body) <= booking.BodyMax, "too large")
	return e
}

// found codes the resources that markFound took out, and when decoding puts them back.
func (m *model) found(marked string) string {
	if !strings.Contains(marked, foundMark) {
		return marked
	}
	if m.decoding {
		m.require(m.verdict.Decode(marked) == nil, "a malformed verdict")
	}
	for i := range m.verdict.Picks {
		switch p := &m.verdict.Picks[i]; {
		case p.Resource == "":
		case i < len(m.wanted):
			p.Resource = m.alternative(m.wanted[i], p.Resource).key
		default:
			p.Resource = m.resource(colFoundResource, p.Resource, nil).key
		}
	}
	if !m.decoding {
		return marked
	}
	m.row = m.verdict.Append(m.row[:0])
	return m.keepRow()
}

// keepRow returns m.row as a string, cut from a chunk that it shares with its neighbours.
func (m *model) keepRow() string {
	const chunkBytes = 8 << 10
	if m.chunk.Cap()-m.chunk.Len() < len(m.row) {
		m.chunk.Reset()
		m.chunk.Grow(chunkBytes)
	}
	from := m.chunk.Len()
	m.chunk.Write(m.row)
	return m.chunk.String()[from:]
}
