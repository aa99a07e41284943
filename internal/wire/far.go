package wire

import (
	"encoding/binary"
	"iter"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/wire/column"
)

// A frame of columns is its kind and the Version, for commits the block's first CSN,
// digest and seal, for receipts their numbers and seal, and then what package column or package pattern makes of the entries.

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
			return e.farCommits(m.Block)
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

// farCommits codes a block as patterns, which take the least time. Only columns can leave out receipts, and code results against their requests.
func (e *Encoder) farCommits(b bayou.Block) (frame []byte, ok bool) {
	entries := e.ahead.leaveOut(b)
	leftOut := len(b.Entries) - len(entries)
	if e.Link != release.LinkStored && leftOut == 0 && len(entries) > 0 && !isOld(b) && !e.columns.Received.HasAny(b.Tips) {
		frame, ok = e.patterns.Append(appendFarHead([]byte{byte(kindPatternCommits), Version}, b), b)
	}
	if !ok {
		if frame = []byte{byte(kindColumnCommits), Version}; leftOut > 0 {
			frame = binary.AppendUvarint([]byte{byte(kindColumnCommitsLess), Version}, uint64(leftOut))
		}
		frame, ok = e.columns.AppendEntries(appendFarHead(frame, b), entries)
	}
	if ok {
		e.ahead.dropUpTo(b.Last())
		e.columns.Received.Forget(namesIn(b))
	}
	return frame, ok
}

// isOld reports whether a block's results are mostly of releases before 0.3.0, which can't be numbered.
func isOld(b bayou.Block) bool { return schema.IsOld(b.Entries[len(b.Entries)/2].Result) }

func appendFarHead(frame []byte, b bayou.Block) []byte {
	return b.Seal.Append(append(binary.AppendUvarint(frame, uint64(b.First)), b.Digest[:]...))
}

// cutFarHead is the inverse of appendFarHead. The block has a loan.
func cutFarHead(body []byte) (b bayou.Block, rest []byte, err error) {
	first, n := binary.Uvarint(body)
	if n <= 0 || len(body) < n+len(b.Digest)+bayou.SealSize {
		return b, nil, errShort
	}
	n += copy(b.Digest[:], body[n:])
	b.First, b.Seal, b.Lent = bayou.CSN(first), bayou.DecodeSeal(body[n:]), loans.Get().(*bayou.Loan)
	return b, body[n+bayou.SealSize:], nil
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
	b, body, err := cutFarHead(body)
	if err == nil {
		b.Entries, err = columns.Entries(body, b.Lent)
	}
	if err == nil {
		b.Entries, err = d.ahead.putBack(b.First, b.Entries, int(leftOut))
	}
	if err != nil {
		return Commits{}, err
	}
	return d.arrived(b)
}

// patternCommits gives a whole segment the form in which it is stored and passed on. The texts are spelled from the numbers, so the digest vouches for those.
func (d *Decoder) patternCommits(body []byte) (Commits, error) {
	body, err := cutVersion(body)
	if err != nil {
		return Commits{}, err
	}
	b, body, err := cutFarHead(body)
	if err == nil {
		err = d.patterns.Decode(body, b.First, &b.Lent.Numbered)
	}
	if err == nil {
		b.Entries, err = spell(b.Lent)
	}
	if err != nil {
		return Commits{}, err
	}
	if numbered, ok := b, false; b.First == d.segmentAt && b.Seal.EndsSegment && len(b.Entries) > 0 {
		numbered.Numbered, numbered.Dictionary = &b.Lent.Numbered, b.Lent.Numbered.Dictionary()
		if numbered.Packed, ok = PackNumbered(numbered); ok {
			b = numbered
		}
	}
	return d.arrived(b)
}

// arrived forgets what the connection has kept for some commits.
func (d *Decoder) arrived(b bayou.Block) (Commits, error) {
	if b.Seal.EndsSegment {
		d.segmentAt = b.Last() + 1
	}
	d.ahead.dropUpTo(b.Last())
	d.columns.Sent.Forget(namesIn(b))
	if err := checkBounds(b); err != nil {
		return Commits{}, err
	}
	return Commits{b}, nil
}
