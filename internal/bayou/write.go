package bayou

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
)

// A Stream is one replica's writes between a start and a stop. It is drawn afresh on every
// start, so a restored or cloned disk never reuses a write's name.
type Stream uint64

// A Name identifies a write. Seq counts from 1 without gaps.
type Name struct {
	Stream Stream
	Seq    uint64
}

// A Vector holds the highest Seq of each stream. Whoever has a write has all earlier
// writes of its stream, so this describes a whole log.
type Vector map[Stream]uint64

// A CSN, or commit sequence number, is a place in the final order. They count from 1.
type CSN uint64

// A Write is a client's request as some replica accepted it. It is immutable.
type Write struct {
	Name
	Stamp Stamp
	ID    string // chosen by the client; several writes may be copies of one request
	Body  string // only the Rules can read it
	Proof *Proof // nil at a voter, whose word is enough
}

// Compare gives the tentative order. It never depends on arrival, so replicas that
// hold the same writes see the same winners.
func (w *Write) Compare(o *Write) int {
	return cmp.Or(cmp.Compare(w.Stamp, o.Stamp), cmp.Compare(w.Stream, o.Stream), cmp.Compare(w.Seq, o.Seq))
}

// A Position is a write's place in the tentative order, most significant word first.
type Position = [3]uint64

func (w *Write) position() Position { return Position{uint64(w.Stamp), uint64(w.Stream), w.Seq} }

func nameAt(p Position) Name { return Name{Stream(p[1]), p[2]} }

// Form says how much of its write an Entry carries.
type Form uint8

const (
	Full    Form = iota // the body as it was accepted
	Trimmed             // what truncation leaves: enough to apply the result and report it
	Notice              // no ID or body, because the receiver holds the write
)

// An Entry is a committed write with the verdict that the primary recorded for it.
type Entry struct {
	Name
	Form Form
	// Print fingerprints the body that a Trimmed entry has lost, to tell a retry from
	// a different write under the same ID. It is zero where unknown, and in other forms.
	Print   uint32
	ID      string
	Body    string
	Verdict string
}

// RangeSize is the number of entries in a range: the unit in which truncated history
// is stored and sent. Range n holds the CSNs n*RangeSize+1 to (n+1)*RangeSize.
const RangeSize = 4096

// RangeEnd returns the last CSN of the range that c lies in.
func (c CSN) RangeEnd() CSN { return (c + RangeSize - 1) / RangeSize * RangeSize }

// A Block is one or more consecutive entries. It never spans two ranges, so the digest
// at the end of every range is known to all. It is immutable.
type Block struct {
	First   CSN
	Entries []Entry
	Digest  Digest // of the whole log up to Last
	Seal    Seal   // likewise
	// Packed is the block's self-contained encoding, if it is at hand, so that it can be
	// stored and passed on without being encoded again.
	Packed []byte

	verified *verification // by Verify, or by the draft that made the block
}

// A verification saves Commit some work: these trimmed entries take the log from the digest
// that they follow to their block's.
type verification struct {
	follows Digest
	trimmed []Entry
}

// Last returns the CSN of the block's last entry.
func (b Block) Last() CSN { return b.First + CSN(len(b.Entries)) - 1 }

// Verify does ahead of Commit, and on any goroutine, the hashing that shows a trimmed block
// to continue the log with the given digest. Any other block is left for Commit to judge.
func (b Block) Verify(before Digest) Block {
	trimmed := !slices.ContainsFunc(b.Entries, func(e Entry) bool { return e.Form != Trimmed })
	if trimmed && before.chain(b.Entries) == b.Digest {
		b.verified = &verification{before, b.Entries}
	}
	return b
}

// A Digest is a link in the hash chain over the committed log.
type Digest [sha256.Size]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// chain extends d by trimmed entries. It takes one step per entry and leaves out what
// truncation drops, so the result depends on neither block boundaries nor forms.
func (d Digest) chain(trimmed []Entry) Digest {
	buf := make([]byte, 0, 256)
	for i := range trimmed {
		buf = trimmed[i].appendHashed(append(buf[:0], d[:]...))
		d = sha256.Sum256(buf)
	}
	return d
}

// appendHashed leaves out Seq, which follows from the entries before.
func (e *Entry) appendHashed(buf []byte) []byte {
	buf = binary.LittleEndian.AppendUint64(buf, uint64(e.Stream))
	for _, s := range [...]string{e.ID, e.Body, e.Verdict} {
		buf = append(binary.AppendUvarint(buf, uint64(len(s))), s...)
	}
	return buf
}
