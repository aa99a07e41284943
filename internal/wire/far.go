package wire

import (
	"encoding/binary"

	"emberline/internal/bayou"
)

// A frame of columns is its kind and the Version, for commits the block's first CSN,
// digest and seal, and then what package column makes of the entries.

// asColumns reports false for a message that can't go as columns.
func (e *Encoder) asColumns(m Message) ([]byte, bool) {
	e.columns.Link = e.Link
	switch m := m.(type) {
	case Writes:
		return e.columns.AppendWrites([]byte{byte(kindColumnWrites), Version}, m)
	case Commits:
		if m.Packed == nil && m.Requests == nil {
			frame := binary.AppendUvarint([]byte{byte(kindColumnCommits), Version}, uint64(m.First))
			return e.columns.AppendEntries(m.Seal.Append(append(frame, m.Digest[:]...)), m.Entries)
		}
	}
	return nil, false
}

func (d *Decoder) columnWrites(body []byte) (Writes, error) {
	body, err := cutVersion(body)
	if err != nil {
		return nil, err
	}
	return d.columns.Writes(body)
}

func (d *Decoder) columnCommits(body []byte) (Commits, error) {
	body, err := cutVersion(body)
	if err != nil {
		return Commits{}, err
	}
	first, n := binary.Uvarint(body)
	b := bayou.Block{First: bayou.CSN(first)}
	if n <= 0 || len(body) < n+len(b.Digest)+bayou.SealSize {
		return Commits{}, errShort
	}
	n += copy(b.Digest[:], body[n:])
	b.Seal = bayou.DecodeSeal(body[n:])
	if b.Entries, err = d.columns.Entries(body[n+bayou.SealSize:]); err != nil {
		return Commits{}, err
	}
	return Commits{b}, checkBounds(b)
}
