// Package column encodes writes for links on which every byte counts. It also takes those commits that package pattern doesn't:
// receipts, the replies to a backlog, and all in carried files.
//
// Each write or entry is taken apart into fields. A model, which both ends of a connection keep
// in step, turns each field into a small number: its rank in a dictionary, or its
// distance from a prediction. Numbers of one sort make a column, and a range coder
// codes each by how often its column has had it.
// The model learns all it knows from the connection itself.
//
// Every field is described once, for both directions. A method such as
//
//	n.Resource = m.resource(n.Resource)
//
// writes its argument when encoding, ignores it when decoding, and returns the value
// either way. So the two ends can't learn differently, as long as a method decides and
// remembers only by what such calls have returned.
//
// A body or a result that this release can't take apart, such as a later release's, travels
// as opaque bytes among the others.
//
// A model costs a few megabytes. It is made for a connection's first such message.
//
// Any change to a prediction, a column or a limit is a new link version. Make it depend on
// model.link, as model.v4 and next.go do, and add new columns at the end of the list. The first message of a
// model names its version, so a decoder needs no telling. Version 1 is still read, since the
// carried files of earlier releases have it.
// journal/bytes-on-the-link.md, paying-for-wants.md and link-version-4.md say what each prediction saves.
package column

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/release"
)

const (
	// messageBytesMax bounds the IDs and rows that one message expands to. A row is a body or a result.
	messageBytesMax = 4 << 20
	rowBytesMax     = bayou.BlockBytesMax
	// parsedBytesMax bounds a row that is taken apart, and so each text in a dictionary.
	parsedBytesMax = 4 << 10
	// learnedBytesMax bounds the dictionaries of one model. When they are full they take
	// nothing more, and the next message starts afresh.
	learnedBytesMax = 16 << 20
	// oldFileLink is the link version of the files that releases before 0.3.0 carry.
	oldFileLink = 1
)

// Requests are what the Encoder and the Decoder at one end of a connection share. Without them, no result is coded against its request.
type Requests struct{ Sent, Received *Crossed }

// An Encoder encodes the messages of one direction of one connection. Its zero value is
// ready for use.
//
// Its methods report false for a message that is too large. That message must then travel
// in some other encoding.
type Encoder struct {
	Link uint16 // the link version to write, or zero for the highest; it must not change
	Requests
	model *model
}

// AppendWrites appends the encoding of ws to b.
func (e *Encoder) AppendWrites(b []byte, ws []*bayou.Write) ([]byte, bool) {
	keeps := e.Sent.hasRoomFor(ws)
	b, ok := e.append(b, len(ws), func(m *model) {
		m.flag(colKept, keeps)
		for i := 0; i < len(ws) && m.err == nil; i++ {
			m.earlier = ws[:i]
			m.writes.write(*ws[i])
		}
	})
	if ok && keeps {
		e.Sent.add(ws)
	}
	return b, ok
}

// AppendEntries appends the encoding of entries to b.
func (e *Encoder) AppendEntries(b []byte, entries []bayou.Entry) ([]byte, bool) {
	return e.append(b, len(entries), func(m *model) {
		if m.flag(colKept.by(1), !e.Received.isEmpty()) {
			m.crossed = e.Received
		}
		for i := 0; i < len(entries) && m.err == nil; i++ {
			m.entries.entry(entries[i])
		}
	})
}

// A message is its count of entries and whether it starts a new model, if so the model's link
// version, and then its sheet.
func (e *Encoder) append(b []byte, count int, code func(*model)) ([]byte, bool) {
	if count > bayou.BlockEntriesMax {
		return nil, false
	}
	if header := uint64(count) << 1; e.model == nil || e.model.full() {
		e.model = newModel(cmp.Or(e.Link, release.LinkMax))
		b = append(binary.AppendUvarint(b, header|1), byte(e.model.link))
	} else {
		b = binary.AppendUvarint(b, header)
	}
	m := e.model
	const usualBytes = 8 // of an entry's symbols, and of its noise
	m.symbols, m.noise = newEncoding(usualBytes*(count+2)), make([]byte, 0, usualBytes*(count+2))
	defer m.reset()
	m.warm(count)
	code(m)
	if b = m.pack(b); m.err != nil {
		e.model = nil // it has learned what the decoder never will
		return nil, false
	}
	return b, true
}

// A Decoder reads the messages of one Encoder, in order. Its zero value is ready for
// use. What it returns shares no memory with its input.
type Decoder struct {
	Requests
	model *model
}

// Writes is the inverse of Encoder.AppendWrites.
func (d *Decoder) Writes(message []byte) ([]*bayou.Write, error) {
	var ws []*bayou.Write
	var kept bool
	err := d.read(message, func(m *model, count int) {
		kept = !m.isOldFile() && m.flag(colKept, false)
		writes := make([]bayou.Write, count)
		ws = make([]*bayou.Write, count)
		for i := 0; i < count && m.err == nil; i++ {
			m.earlier = ws[:i]
			writes[i] = m.writes.write(bayou.Write{})
			ws[i] = &writes[i]
		}
	})
	if err != nil {
		return nil, err
	}
	if kept {
		d.Received.add(ws)
	}
	return ws, nil
}

// Entries is the inverse of Encoder.AppendEntries. It uses the memory of a loan, as far as that goes.
func (d *Decoder) Entries(message []byte, into *bayou.Loan) ([]bayou.Entry, error) {
	err := d.read(message, func(m *model, count int) {
		if !m.isOldFile() && m.flag(colKept.by(1), false) {
			m.crossed = cmp.Or(d.Sent, new(Crossed))
		}
		const usualBytes = 160 // of an entry, with the texts that it is built from
		own := m.row
		into.Entries, into.Texts = resize(into.Entries, count), slices.Grow(into.Texts[:0], usualBytes*(count+4))
		m.row = into.Texts
		for i := 0; i < count && m.err == nil; i++ {
			into.Entries[i] = m.entries.entry(bayou.Entry{})
		}
		m.row, into.Texts = own, into.Texts[:min(m.kept, cap(into.Texts))]
	})
	if err != nil {
		return nil, err
	}
	return into.Entries, nil
}

func (d *Decoder) read(message []byte, code func(m *model, count int)) error {
	header, n := binary.Uvarint(message)
	if n <= 0 || header>>1 > bayou.BlockEntriesMax {
		return errors.New("columns: bad count")
	}
	if header&1 != 0 {
		if n == len(message) || message[n] != oldFileLink && (message[n] < release.LinkStored || message[n] > release.LinkMax) {
			return errors.New("columns: not of a link version that this release reads")
		}
		d.model, n = newModel(uint16(message[n])), n+1
	}
	if d.model == nil || d.model.full() {
		return errors.New("columns: out of step with the sender")
	}
	m, count := d.model, int(header>>1)
	defer m.reset()
	m.decoding = true
	if err := m.unpack(message[n:], count); err != nil {
		m.fail(err.Error())
	}
	m.warm(count)
	code(m, count)
	if m.require(m.drained(), "more than the entries need"); m.err != nil {
		d.model = nil
		return fmt.Errorf("columns: %w", m.err)
	}
	return nil
}
