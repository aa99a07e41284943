package bayou

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"encoding/hex"
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"

	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
)

// An Entry is a committed write: its name, its id, and the result that the primary recorded.
// The result is all that a replica needs to apply the write and to report it.
type Entry struct {
	Name
	ID, Result string
}

// A BodyHash tells a retry from a different write under the same id. Zero means unknown.
type BodyHash [16]byte

// A Request is what a replica still has of a committed write's body. Voters keep every
// hash and the recent bodies. Other replicas keep only the bodies that they held as tentative.
type Request struct {
	Hash BodyHash
	Body string
}

// The primary divides the log into segments. A segment is stored and sent as one block, and
// so its size is the most that a broken connection can waste.
const (
	// BlockEntriesMax bounds the entries in a block, and the writes in a message.
	BlockEntriesMax = 4096
	// segmentBytes of ids and results end a segment. Packed, it then takes less than 64 KiB.
	segmentBytes = 56 << 10
	// BlockBytesMax leaves room for the largest entry to be the last of a segment.
	BlockBytesMax = segmentBytes + schema.PlanResultMax + 1<<10
)

// A Size measures consecutive entries.
type Size struct{ Entries, Bytes int }

// Plus returns the size with more entries added.
func (s Size) Plus(entries ...Entry) Size {
	for i := range entries {
		s.Bytes += len(entries[i].ID) + len(entries[i].Result)
	}
	s.Entries += len(entries)
	return s
}

// FitsBlock reports whether one block may be so large.
func (s Size) FitsBlock() bool { return s.Entries <= BlockEntriesMax && s.Bytes <= BlockBytesMax }

// FillsSegment reports whether a segment ends once it is so large.
func (s Size) FillsSegment() bool { return s.Entries >= BlockEntriesMax || s.Bytes >= segmentBytes }

// A Block is one or more consecutive entries of one segment. It is immutable.
type Block struct {
	First   CSN
	Entries []Entry
	Digest  Digest // of the whole log up to Last
	Seal    Seal

	// Requests is nil, or has one item for each entry. No seal covers it, so it travels only
	// between voters.
	Requests []Request
	// PackedRequests is their encoding, if that is at hand. Whoever replaces them must clear it.
	PackedRequests []byte

	// Packed is the encoding of the block without its Requests, if that is at hand. It is
	// stored and passed on without being encoded again.
	Packed []byte
	// Dictionary is what Packed refers to, unless that stands alone.
	Dictionary *numbered.Dictionary
	// Numbered has the same entries as numbers, if those are at hand. It is good only until the block has been committed and stored.
	Numbered *numbered.Commits
	// Lent is set if the entries and their texts lie in memory that will be used again, once the step that
	// receives the block has returned. Whoever needs any of them for longer calls Kept.
	Lent *Loan

	follows *Digest // set once the entries are known to lead from this digest to the block's
	tips    []Name  // set once it is committed
}

// A Loan is the memory of a block that is Lent. A flood of commits would otherwise be most of a laptop's garbage.
type Loan struct {
	Texts    []byte
	Numbered numbered.Commits
	Entries  []Entry
}

// Kept returns the block in memory of its own.
func (b Block) Kept() Block {
	if b.Lent == nil {
		return b
	}
	var texts strings.Builder
	texts.Grow(Size{}.Plus(b.Entries...).Bytes)
	keep := func(text string) string {
		texts.WriteString(text)
		return texts.String()[texts.Len()-len(text):]
	}
	b.Entries, b.Lent, b.Numbered = slices.Clone(b.Entries), nil, nil
	for i := range b.Entries {
		e := &b.Entries[i]
		e.ID, e.Result = keep(e.ID), keep(e.Result)
	}
	return b
}

// Last returns the CSN of the block's last entry.
func (b Block) Last() CSN { return b.First + CSN(len(b.Entries)) - 1 }

// Entry returns one of the block's entries as the tables take it.
func (b *Block) Entry(i int) (at schema.Position, id, result string) {
	e := &b.Entries[i]
	return schema.Position{Stream: uint64(e.Stream), Seq: e.Seq}, e.ID, e.Result
}

// Tips returns the last write of each stream in the block.
func (b Block) Tips() []Name {
	if b.tips == nil {
		return tipsOf(b.Entries, nil)
	}
	return b.tips
}

var streamSeed = maphash.MakeSeed()

// tipsOf is Tips. Given a vector, it returns nil unless the entries take each stream on from there, one by one.
func tipsOf(entries []Entry, before Vector) []Name {
	tips, found := make([]Name, 0, 1024), make([]uint16, 2<<bits.Len(uint(len(entries)))) // a table of 1 + places in tips
	scatter, shift := maphash.Comparable(streamSeed, 0)|1, bits.LeadingZeros64(uint64(len(found)-1))
	for i := range entries {
		e := &entries[i]
		at := int(uint64(e.Stream) * scatter >> shift)
		for found[at] != 0 && tips[found[at]-1].Stream != e.Stream {
			at = (at + 1) & (len(found) - 1)
		}
		if found[at] == 0 {
			tips = append(tips, Name{e.Stream, before[e.Stream]})
			found[at] = uint16(len(tips))
		}
		tip := &tips[found[at]-1]
		if before != nil && e.Seq != tip.Seq+1 {
			return nil
		}
		tip.Seq = e.Seq
	}
	return append([]Name{}, tips...)
}

// From returns the part of the block that starts at one of its commits.
func (b Block) From(c CSN) Block {
	if c == b.First {
		return b
	}
	rest := Block{First: c, Entries: b.Entries[c-b.First:], Digest: b.Digest, Seal: b.Seal, Lent: b.Lent}
	if b.Requests != nil {
		rest.Requests = b.Requests[c-b.First:]
	}
	return rest
}

// Join makes one block of consecutive ones, without their Requests.
func Join(blocks []Block) Block {
	first, last := blocks[0], blocks[len(blocks)-1]
	joined := Block{First: first.First, Entries: make([]Entry, 0, last.Last()-first.First+1), Digest: last.Digest, Seal: last.Seal}
	for _, b := range blocks {
		joined.Entries = append(joined.Entries, b.Entries...)
	}
	return joined
}

// Verify does the hashing that Commit would do, so that another goroutine can do it ahead.
// A block that doesn't follow the digest is returned as it is, for Commit to refuse.
func (b Block) Verify(before Digest) Block {
	if before.chain(b.Entries) == b.Digest {
		b.follows = &before
	}
	return b
}

// Continues reports whether the block's entries lead from a digest to its own.
func (b Block) Continues(before Digest) bool {
	return b.follows != nil && *b.follows == before || before.chain(b.Entries) == b.Digest
}

// DigestAt returns the digest at one of the block's commits, or just before them, given that before the block.
func (b Block) DigestAt(c CSN, before Digest) Digest { return before.chain(b.Entries[:c+1-b.First]) }

// A Seal is the primary's signature on the log up to the end of a block. It says nothing of
// where the block starts, so a block that is cut or joined keeps the seal of its end.
type Seal struct {
	EndsSegment bool
	Sealer      [8]byte   // names the primary's key
	Signature   Signature // of the block's Statement
}

// SealSize is the length of a seal's encoding.
const SealSize = 1 + 8 + 64

// Append appends the seal's encoding.
func (s Seal) Append(b []byte) []byte {
	return append(append(append(b, s.flags()), s.Sealer[:]...), s.Signature[:]...)
}

// DecodeSeal is the inverse of Append. What data lacks of SealSize reads as zeros.
func DecodeSeal[T string | []byte](data T) (s Seal) {
	var flags [1]byte
	for _, field := range [...][]byte{flags[:], s.Sealer[:], s.Signature[:]} {
		data = data[copy(field, data):]
	}
	s.EndsSegment = flags[0] != 0
	return s
}

func (s Seal) flags() byte {
	if s.EndsSegment {
		return 1
	}
	return 0
}

// Statement returns what the block's seal signs.
func (b Block) Statement() []byte { return b.Seal.Statement(Point{Commit: b.Last(), Digest: b.Digest}) }

// Statement is that of the block which ends at a point.
func (s Seal) Statement(end Point) []byte {
	return slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(end.Commit)), end.Digest[:], []byte{s.flags()})
}

// A Digest is a link in the hash chain over the committed log.
type Digest [sha256.Size]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// chain extends d by one step for each entry, so that block boundaries don't show in the
// result. It leaves out Seq, which follows from the entries before.
func (d Digest) chain(entries []Entry) Digest {
	// A step is three blocks of SHA-256, and sha256.Sum256 would spend half as long again on starting and ending
	// it. So the step is padded here, which leaves its sum in the hash's state, just after a name of four bytes.
	hash := sha256.New()
	buf, saved := make([]byte, 0, 512), hash.(encoding.BinaryAppender)
	for i := range entries {
		e := &entries[i]
		buf = binary.LittleEndian.AppendUint64(append(buf[:0], d[:]...), uint64(e.Stream))
		buf = append(append(binary.AppendUvarint(buf, uint64(len(e.ID))), e.ID...), e.Result...)
		size := len(buf)
		buf = append(append(buf, 0x80), make([]byte, (-size-9)&(sha256.BlockSize-1))...)
		hash.Reset()
		hash.Write(binary.BigEndian.AppendUint64(buf, 8*uint64(size)))
		buf, _ = saved.AppendBinary(buf[:0])
		d = Digest(buf[4:])
	}
	return d
}
