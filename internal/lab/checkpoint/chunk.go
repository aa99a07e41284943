// Package checkpoint is the other way to catch up: cut the committed state at a CSN into
// content-hashed chunks, fetch those that the receiver lacks, and install the whole.
//
// It exists to be measured against ranges of results, and no replica runs it:
//
//	go test ./internal/lab/checkpoint -run Measure -measure -v -timeout 30m
package checkpoint

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"emberline/internal/bayou"
)

// A Hash names a chunk by its content.
type Hash [16]byte

func hashOf(chunk string) Hash {
	sum := sha256.Sum256([]byte(chunk))
	return Hash(sum[:len(Hash{})])
}

// A Store holds the chunks of any number of checkpoints.
type Store map[Hash]string

// The tables of a checkpoint. Each is a run of rows, cut into chunks.
const (
	fleetTable = iota
	earlyCancelTable
	resultTable
	bookingTable
	tableCount
)

// A Manifest describes a checkpoint.
type Manifest struct {
	bayou.Point
	Committed bayou.Vector
	Layout    Layout
	Tables    [tableCount][]Hash
}

// Size returns the bytes that the manifest takes. Hashes don't compress.
func (m *Manifest) Size() int {
	const pointBytes, streamBytes = 48, 12
	size := pointBytes + streamBytes*len(m.Committed)
	for _, hashes := range m.Tables {
		size += len(hashes) * len(Hash{})
	}
	return size
}

// A tableWriter cuts rows into chunks. Numbers are written relative to the row before,
// but never to another chunk.
type tableWriter struct {
	store  Store
	hashes *[]Hash
	chunk  []byte
	last   int64
}

func (w *tableWriter) number(n uint64) { w.chunk = binary.AppendUvarint(w.chunk, n) }

func (w *tableWriter) step(n int64) { w.chunk, w.last = binary.AppendVarint(w.chunk, n-w.last), n }

func (w *tableWriter) text(s string) {
	w.number(uint64(len(s)))
	w.chunk = append(w.chunk, s...)
}

// cutAt ends the chunk after one row in about so many. That depends on the row's key
// alone, so an insertion moves no other boundary.
func (w *tableWriter) cutAt(keyHash uint64, rows int) {
	if keyHash%uint64(rows) == 0 {
		w.cut()
	}
}

func (w *tableWriter) cut() {
	if len(w.chunk) == 0 {
		return
	}
	chunk := string(w.chunk)
	h := hashOf(chunk)
	w.store[h], *w.hashes = chunk, append(*w.hashes, h)
	w.chunk, w.last = w.chunk[:0], 0
}

var errMalformed = errors.New("checkpoint: malformed chunk")

// A rowReader is the inverse of a tableWriter. After a failure it yields zeros.
type rowReader struct {
	rest   string
	last   int64
	failed bool
}

func (r *rowReader) require(ok bool) bool {
	if !ok {
		r.rest, r.failed = "", true
	}
	return !r.failed
}

func (r *rowReader) number() uint64 {
	n, size := binary.Uvarint([]byte(r.rest[:min(len(r.rest), binary.MaxVarintLen64)]))
	if !r.require(size > 0) {
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *rowReader) step() int64 {
	zigzag := r.number()
	r.last += int64(zigzag>>1) ^ -int64(zigzag&1)
	return r.last
}

func (r *rowReader) text() (s string) {
	if n := r.number(); r.require(n <= uint64(len(r.rest))) {
		s, r.rest = r.rest[:n], r.rest[n:]
	}
	return s
}

func (s Store) eachRow(hashes []Hash, read func(*rowReader)) error {
	for _, h := range hashes {
		chunk, ok := s[h]
		if !ok {
			return errors.New("checkpoint: a chunk is missing")
		}
		r := rowReader{rest: chunk}
		for r.rest != "" {
			read(&r)
		}
		if r.failed {
			return errMalformed
		}
	}
	return nil
}
