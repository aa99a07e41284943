package bayou

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ErrAltered means that a block's entries are not those that its seal stands for.
var ErrAltered = errors.New("the entries don't match their seal")

// A Seal is the primary's signed word on the log up to the end of a block. It says nothing
// of where the block starts, so blocks that are cut or joined keep the seal of their end.
type Seal struct {
	Sealer [8]byte // names the primary's key
	Details
	Signature [64]byte // of the block's Statement
}

// SealSize is the length of a seal's encoding.
const SealSize = 8 + 2*checkSize + 64

// Details stand for what a Digest leaves out. Each is a hash chain over the entries since
// the start of their range.
type Details struct {
	Bodies check // of the entries in Full
	Prints check
}

// A check is the first half of a SHA-256 sum. Every block carries two.
type check [checkSize]byte

const checkSize = sha256.Size / 2

// Append appends the seal's encoding.
func (s Seal) Append(b []byte) []byte {
	return append(b, slices.Concat(s.Sealer[:], s.Bodies[:], s.Prints[:], s.Signature[:])...)
}

// DecodeSeal is the inverse of Append. What data lacks of SealSize reads as zeros.
func DecodeSeal[T string | []byte](data T) (s Seal) {
	for _, field := range [...][]byte{s.Sealer[:], s.Bodies[:], s.Prints[:], s.Signature[:]} {
		data = data[copy(field, data):]
	}
	return s
}

// Statement returns what is signed when the log is sealed at a commit.
func (d Details) Statement(last CSN, digest Digest) []byte {
	return slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(last)), digest[:], d.Bodies[:], d.Prints[:])
}

// Extend takes the details from just before a block in Full to its end.
func (d Details) Extend(b Block, rules Rules) Details {
	d = d.before(b)
	d.Bodies = d.Bodies.chainBodies(b.Entries)
	for i := range b.Entries {
		d.Prints = d.Prints.chainPrint(rules.Fingerprint(b.Entries[i].Body))
	}
	return d
}

// Confirm holds a block without notices to the details in its seal, given those from just
// before it. Prints that the seal doesn't bear out are dropped, since even an honest
// sender may lack some. The signature is for the caller to check, and the digest for Commit.
func (d Details) Confirm(b Block) (Block, error) {
	d = d.before(b)
	form := b.Entries[0].Form
	switch {
	case form == Notice || slices.ContainsFunc(b.Entries, func(e Entry) bool { return e.Form != form }):
		return Block{}, fmt.Errorf("%w: they are neither all full nor all trimmed", ErrAltered)
	case form == Trimmed && b.Last() != b.Last().RangeEnd():
		return Block{}, fmt.Errorf("%w: only ranges are trimmed", ErrAltered)
	case form == Full && d.Bodies.chainBodies(b.Entries) != b.Seal.Bodies:
		return Block{}, ErrAltered
	case form == Full || !slices.ContainsFunc(b.Entries, func(e Entry) bool { return e.Print != 0 }):
		return b, nil
	}
	for i := range b.Entries {
		d.Prints = d.Prints.chainPrint(b.Entries[i].Print)
	}
	if d.Prints != b.Seal.Prints {
		b.Entries, b.Packed = slices.Clone(b.Entries), nil
		for i := range b.Entries {
			b.Entries[i].Print = 0
		}
	}
	return b, nil
}

// before starts the chains afresh with each range, so that a range can be checked alone.
func (d Details) before(b Block) Details {
	if b.First%RangeSize == 1 {
		return Details{}
	}
	return d
}

func (c check) chainBodies(full []Entry) check {
	buf := make([]byte, 0, 256)
	for i := range full {
		buf = binary.AppendUvarint(full[i].appendHashed(append(buf[:0], c[:]...)), full[i].Seq)
		sum := sha256.Sum256(buf)
		c = check(sum[:checkSize])
	}
	return c
}

func (c check) chainPrint(print uint32) check {
	sum := sha256.Sum256(binary.LittleEndian.AppendUint32(append(make([]byte, 0, checkSize+4), c[:]...), print))
	return check(sum[:checkSize])
}
