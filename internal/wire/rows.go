package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

// The row layout. Streams are random, so they have a fixed width; all other numbers are
// varints, and a text is its length and its bytes.
//
//	writes   = count, write...
//	write    = stream, seq, stamp less the one before, ID, body
//	block    = first, digest, seal, count, entry...
//	entry    = name, ID, result
//	name     = 0, stream, seq; or n, for the next write in the stream of the nth such name
//	requests = count, (body as a text; or an empty text, and then the hash as one)...

const (
	rowBytesMin = 2       // the shortest row
	csnMax      = 1 << 62 // keeps arithmetic on a peer's CSNs from overflowing
)

var errShort = errors.New("cut short")

func appendWriteRows(rows []byte, ws []*bayou.Write) []byte {
	rows = binary.AppendUvarint(rows, uint64(len(ws)))
	var stamp bayou.Stamp
	for _, w := range ws {
		rows = appendName(rows, w.Name)
		rows = binary.AppendUvarint(rows, uint64(w.Stamp-stamp)) // wraps around if it must
		rows = appendText(rows, w.ID)
		rows = appendText(rows, w.Body)
		stamp = w.Stamp
	}
	return rows
}

func readWriteRows(rows string) ([]*bayou.Write, error) {
	r := rowReader{rest: rows}
	writes := make([]bayou.Write, r.count())
	ws := make([]*bayou.Write, len(writes))
	var stamp bayou.Stamp
	for i := range writes {
		w := &writes[i]
		w.Name = r.name()
		stamp += bayou.Stamp(r.uvarint())
		w.Stamp = stamp
		w.ID = r.text()
		w.Body = r.text()
		ws[i] = w
	}
	return ws, r.end()
}

func appendBlockHead(rows []byte, b bayou.Block) []byte {
	rows = binary.AppendUvarint(rows, uint64(b.First))
	return binary.AppendUvarint(b.Seal.Append(append(rows, b.Digest[:]...)), uint64(len(b.Entries)))
}

func appendBlockRows(rows []byte, b bayou.Block) []byte {
	rows = appendBlockHead(rows, b)
	var names nameWriter
	for i := range b.Entries {
		e := &b.Entries[i]
		rows = appendText(appendText(names.append(rows, e.Name), e.ID), e.Result)
	}
	return rows
}

// blockHead also returns the number of entries.
func (r *rowReader) blockHead() (bayou.Block, int) {
	b := bayou.Block{First: bayou.CSN(r.uvarint())}
	copy(b.Digest[:], r.take(uint64(len(b.Digest))))
	b.Seal = bayou.DecodeSeal(r.take(bayou.SealSize))
	return b, r.count()
}

func readBlockRows(rows string, entries []bayou.Entry) (bayou.Block, error) {
	r := rowReader{rest: rows}
	b, count := r.blockHead()
	if r.err != nil {
		return b, r.err
	}
	if b.Entries = slices.Grow(entries[:0], count)[:count]; !readEntries(r.rest, b.Entries) {
		return b, errors.New("its entries are malformed")
	}
	return b, checkBounds(b)
}

// readEntries reports whether the rows are exactly so many entries.
func readEntries(rows string, entries []bayou.Entry) bool {
	in, names := schema.ReadRow(rows), make([]bayou.Name, 0, 512)
	for i := range entries {
		e, n := &entries[i], in.Count(len(names))
		if n == 0 {
			e.Name = bayou.Name{Stream: bayou.Stream(in.BigEndian64()), Seq: in.Uint64()}
			names = append(names, e.Name)
		} else {
			names[n-1].Seq++
			e.Name = names[n-1]
		}
		e.ID, e.Result = in.Text(), in.Text()
	}
	return in.Done()
}

func checkBounds(b bayou.Block) error {
	switch {
	case len(b.Entries) == 0:
		return errors.New("no entries")
	case b.First == 0 || b.First > csnMax:
		return fmt.Errorf("starts at commit %d", b.First)
	case !bayou.Size{}.Plus(b.Entries...).FitsBlock():
		return fmt.Errorf("commits %d to %d are too large for one block", b.First, b.Last())
	}
	return nil
}

// appendRequestRows leaves out the hash of a body that is there.
func appendRequestRows(rows []byte, requests []bayou.Request) []byte {
	rows = binary.AppendUvarint(rows, uint64(len(requests)))
	for _, r := range requests {
		switch rows = appendText(rows, r.Body); {
		case r.Body != "":
		case r.Hash == bayou.BodyHash{}:
			rows = appendText(rows, "")
		default:
			rows = appendText(rows, string(r.Hash[:]))
		}
	}
	return rows
}

func readRequestRows(rows string) ([]bayou.Request, error) {
	r := rowReader{rest: rows}
	requests := make([]bayou.Request, r.count())
	for i := range requests {
		if requests[i].Body = r.text(); requests[i].Body == "" {
			copy(requests[i].Hash[:], r.text())
		}
	}
	return requests, r.end()
}

func appendName(rows []byte, n bayou.Name) []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(rows, uint64(n.Stream)), n.Seq)
}

// A nameWriter spells each stream out once in a block. That takes fewer bytes, and less time,
// than leaving zstd to find it again in every row.
type nameWriter struct {
	numbers map[bayou.Stream]int // from 1
	seqs    []uint64             // the last of each
}

func (w *nameWriter) append(rows []byte, name bayou.Name) []byte {
	if n := w.numbers[name.Stream]; n > 0 && w.seqs[n-1]+1 == name.Seq {
		w.seqs[n-1]++
		return binary.AppendUvarint(rows, uint64(n))
	}
	if w.numbers == nil {
		w.numbers = map[bayou.Stream]int{}
	}
	w.seqs = append(w.seqs, name.Seq)
	w.numbers[name.Stream] = len(w.seqs)
	return appendName(append(rows, 0), name)
}

func appendText(rows []byte, s string) []byte {
	return append(binary.AppendUvarint(rows, uint64(len(s))), s...)
}

// A rowReader cuts fields off the front of some rows. After its first error it yields
// zeros, so that callers check only once, with end.
type rowReader struct {
	rest string
	err  error
}

func (r *rowReader) fail(err error) {
	if r.err == nil {
		r.rest, r.err = "", err
	}
}

func (r *rowReader) end() error {
	if r.rest != "" {
		return fmt.Errorf("%d bytes after the last row", len(r.rest))
	}
	return r.err
}

func (r *rowReader) take(n uint64) string {
	if n > uint64(len(r.rest)) {
		r.fail(errShort)
		return ""
	}
	s := r.rest[:n]
	r.rest = r.rest[n:]
	return s
}

// fixed reads a big-endian number of the given width.
func (r *rowReader) fixed(width uint64) (v uint64) {
	for _, b := range []byte(r.take(width)) {
		v = v<<8 | uint64(b)
	}
	return v
}

func (r *rowReader) uvarint() (v uint64) {
	for i := range min(len(r.rest), binary.MaxVarintLen64) {
		b := r.rest[i]
		v |= uint64(b&0x7f) << (7 * i)
		if b < 0x80 {
			r.rest = r.rest[i+1:]
			return v
		}
	}
	r.fail(errShort)
	return 0
}

func (r *rowReader) text() string { return r.take(r.uvarint()) }

func (r *rowReader) name() bayou.Name {
	stream := bayou.Stream(r.fixed(8))
	return bayou.Name{Stream: stream, Seq: r.uvarint()}
}

// count reads a number of rows that the rest could really hold.
func (r *rowReader) count() int {
	n := r.uvarint()
	if n > bayou.BlockEntriesMax || n*rowBytesMin > uint64(len(r.rest)) {
		r.fail(fmt.Errorf("%d rows in %d bytes", n, len(r.rest)))
		return 0
	}
	return int(n)
}
