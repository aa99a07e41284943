package wire

import (
	"encoding/binary"
	"iter"

	"emberline/internal/bayou"
	"emberline/internal/state"
	"emberline/internal/wire/column"
)

// A frame of columns is its kind and the Version, for commits the block's first CSN,
// digest and seal, for receipts their numbers and seal, and then what package column makes of the entries.

// Pair joins the two coders at one end of a connection, before either is used. Where both ends have
// done so, the results of a backlog are coded against its requests.
func Pair(e *Encoder, d *Decoder) {
	shared := column.Requests{Sent: new(column.Crossed), Received: new(column.Crossed)}
	e.columns.Requests, d.columns.Requests = shared, shared
}

func namesIn(b bayou.Block) iter.Seq[bayou.Name] {
	return func(yield func(bayou.Name) bool) {
		for i := 0; i < len(b.Entries) && yield(b.Entries[i].Name); i++ {
		}
	}
}

// asColumns reports false for a message that can't go as columns.
func (e *Encoder) asColumns(m Message) ([]byte, bool) {
	e.columns.Link = e.Link
	switch m := m.(type) {
	case Writes:
		return e.columns.AppendWrites([]byte{byte(kindColumnWrites), Version}, m)
	case Commits:
		if m.Packed == nil && m.Requests == nil {
			return e.columnCommits(m.Block)
		}
	case Receipts:
		if m.Packed == nil {
			b := m.asBlock()
			frame, ok := e.columns.AppendEntries(b.Seal.Append(appendCommitRuns([]byte{byte(kindColumnReceipts), Version}, m.List)), b.Entries)
			if ok {
				e.ahead.add(m.List, false)
			}
			return frame, ok
		}
	}
	return nil, false
}

func (e *Encoder) columnCommits(b bayou.Block) ([]byte, bool) {
	frame, entries := []byte{byte(kindColumnCommits), Version}, e.ahead.leaveOut(b)
	if leftOut := len(b.Entries) - len(entries); leftOut > 0 {
		frame = binary.AppendUvarint([]byte{byte(kindColumnCommitsLess), Version}, uint64(leftOut))
	}
	frame = binary.AppendUvarint(frame, uint64(b.First))
	frame, ok := e.columns.AppendEntries(b.Seal.Append(append(frame, b.Digest[:]...)), entries)
	if ok {
		e.ahead.dropUpTo(b.Last())
		e.columns.Received.Forget(namesIn(b))
	}
	return frame, ok
}

func (d *Decoder) columnReceipts(body []byte) (Receipts, error) {
	body, err := cutVersion(body)
	if err != nil {
		return Receipts{}, err
	}
	list, body, err := cutCommitRuns(body)
	if err != nil || len(body) < bayou.SealSize {
		return Receipts{}, errReceipts
	}
	b := bayou.Block{First: 1, Seal: bayou.DecodeSeal(body)}
	if b.Entries, err = d.columns.Entries(body[bayou.SealSize:], new(bayou.Loan)); err != nil {
		return Receipts{}, err
	}
	m, err := receiptsOf(list, b)
	if err != nil {
		return m, err
	}
	d.ahead.add(m.List, true)
	m.Packed = PackReceipts(m)
	return m, checkBounds(b)
}

func (d *Decoder) columnWrites(body []byte) (Writes, error) {
	body, err := cutVersion(body)
	if err != nil {
		return nil, err
	}
	return d.columns.Writes(body)
}

func (d *Decoder) columnCommits(columns *column.Decoder, body []byte, less bool) (Commits, error) {
	body, err := cutVersion(body)
	if err != nil {
		return Commits{}, err
	}
	var leftOut uint64
	if less {
		var n int
		if leftOut, n = binary.Uvarint(body); n <= 0 || leftOut > bayou.BlockEntriesMax {
			return Commits{}, errReceipts
		}
		body = body[n:]
	}
	first, n := binary.Uvarint(body)
	b := bayou.Block{First: bayou.CSN(first)}
	if n <= 0 || len(body) < n+len(b.Digest)+bayou.SealSize {
		return Commits{}, errShort
	}
	n += copy(b.Digest[:], body[n:])
	b.Seal, b.Lent = bayou.DecodeSeal(body[n:]), loans.Get().(*bayou.Loan)
	if body = body[n+bayou.SealSize:]; b.First == d.segmentAt && b.Seal.EndsSegment && leftOut == 0 {
		err = d.wholeSegment(columns, body, &b)
	} else if b.Entries, err = columns.Entries(body, b.Lent); err == nil {
		b.Entries, err = d.ahead.putBack(b.First, b.Entries, int(leftOut))
	}
	if err != nil {
		return Commits{}, err
	} else if b.Seal.EndsSegment {
		d.segmentAt = b.Last() + 1
	}
	d.ahead.dropUpTo(b.Last())
	d.columns.Sent.Forget(namesIn(b))
	if err := checkBounds(b); err != nil {
		return Commits{}, err
	}
	return Commits{b}, nil
}

// wholeSegment decodes one into the form in which it is stored and passed on. Its texts are spelled from those numbers, so the digest vouches for them.
func (d *Decoder) wholeSegment(columns *column.Decoder, body []byte, b *bayou.Block) (err error) {
	if err = columns.Numbers(body, &d.numberer, b.Lent); err == nil {
		b.Entries, err = spell(b.Lent)
	}
	if err != nil || len(b.Entries) == 0 || state.IsOld(b.Entries[len(b.Entries)/2].Result) { // old results take less room as texts
		return err
	}
	numbered, ok := *b, false
	numbered.Numbered, numbered.Glossary = &b.Lent.Numbered, b.Lent.Numbered.Glossary()
	if numbered.Packed, ok = PackNumbered(numbered); ok {
		*b = numbered
	}
	return nil
}
