package store

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// This file finds records in the bytes of Pebble's logs and tables, however damaged the rest is.
// Pebble's own readers stop at the first fault, need a table's footer and index, and follow a
// block's offsets through unsafe pointers. The formats are those that pebbleOptions fixes.

// carvers are by the ending of a file's name. They find records whose checksums hold, in no order.
var carvers = map[string]func(file []byte, found func(Pair)){
	".log": carveLog, ".sst": carveTable, spareExt: func(file []byte, found func(Pair)) { carveSpare(file, found) },
}

func isSound(p Pair) bool {
	_, err := verify(p)
	return err == nil
}

// occurrences yields each offset at which data has the pattern.
func occurrences(data []byte, pattern string) iter.Seq[int] {
	return func(yield func(int) bool) {
		for at := 0; ; at++ {
			n := bytes.Index(data[at:], []byte(pattern))
			if at += n; n < 0 || !yield(at) {
				return
			}
		}
	}
}

// A cursor reads bytes that may be anything. Once it has run out, it is bad and gives only zeros.
type cursor struct {
	data []byte
	at   uint64
	bad  bool
}

func (c *cursor) take(n uint64) []byte {
	size := uint64(len(c.data))
	if c.bad = c.bad || c.at > size || n > size-c.at; c.bad {
		return nil
	}
	c.at += n
	return c.data[c.at-n : c.at]
}

// number reads a little-endian number of up to eight bytes.
func (c *cursor) number(width uint64) uint64 {
	var b [8]byte
	copy(b[:], c.take(width))
	return binary.LittleEndian.Uint64(b[:])
}

// counted reads a length and that many bytes.
func (c *cursor) counted() []byte {
	length, n := binary.Uvarint(c.data[c.at:])
	c.bad = c.bad || n <= 0
	c.take(uint64(n))
	return c.take(length)
}

// A log is blocks, each of which starts with a header, even in the middle of a batch.
const logBlockSize, logHeaderSize = 32 << 10, 19

// carveLog looks for writes, credentials and a history's bodies, which never change. It may also find records of an earlier log, since Pebble writes new logs over old ones.
func carveLog(file []byte, found func(Pair)) {
	var data []byte
	for at := 0; at+logHeaderSize < len(file); at += logBlockSize {
		data = append(data, file[at+logHeaderSize:min(at+logBlockSize, len(file))]...)
	}
	for _, k := range []string{piece{}.key(), key(credentialsPrefix, 0, 0), key(spareCredentialsPrefix, 0, 0), key(bodiesPrefix, 0, 0)} {
		for at := range occurrences(data, string([]byte{byte(pebble.InternalKeyKindSet), byte(len(k)), k[0]})) {
			c := cursor{data: data[at+1:]}
			if p := (Pair{string(c.counted()), c.counted()}); isSound(p) {
				found(p)
			}
		}
	}
}

// A table is blocks of about 4 KiB. Each has a header, and then its rows column by column.
const (
	blockSignature   = "\x01\x07\x00" // the version, and the number of columns
	blockSignatureAt = 4
	blockColumns     = 7
	blockRowsMax     = 1 << 16

	keyColumn, valueColumn = 0, 4
)

func carveTable(file []byte, found func(Pair)) {
	for at := range occurrences(file, blockSignature) {
		carveBlock(file[max(0, at-blockSignatureAt):], found)
	}
	for block := range mendedBlocks(file) {
		carveBlock(block, found)
	}
}

func carveBlock(block []byte, found func(Pair)) {
	header := cursor{data: block, at: uint64(blockSignatureAt + len(blockSignature))}
	rows := header.number(4)
	if rows == 0 || rows > blockRowsMax {
		return
	}
	var columns [blockColumns]cursor
	for i := range columns {
		header.take(1) // its type
		columns[i] = cursor{data: block, at: header.number(4)}
	}
	if columns[keyColumn].at != header.at {
		return
	}
	keys, values := columns[keyColumn].keys(rows), columns[valueColumn].strings(rows + 1)[1:]
	for i, k := range keys {
		if p := (Pair{k, values[i]}); isSound(p) {
			found(p)
		}
	}
}

// numbers reads a column of n numbers: their width, perhaps a base to add to each, and an aligned array.
func (c *cursor) numbers(n uint64) []uint64 {
	const hasBase = 0x80
	var base uint64
	width := c.number(1)
	if width&hasBase != 0 {
		width, base = width-hasBase, c.number(8)
	}
	if width > 0 {
		c.take((width - c.at%width) % width)
	}
	numbers := make([]uint64, n)
	for i := range numbers {
		numbers[i] = base + c.number(width)
	}
	return numbers
}

// strings reads a column of n strings: where each ends, and then their bytes. One with senseless bounds is nil.
func (c *cursor) strings(n uint64) [][]byte {
	strings := make([][]byte, n)
	var start uint64
	for i, end := range c.numbers(n) {
		item := cursor{data: c.data, at: c.at + start}
		strings[i], start = item.take(end-start), end
	}
	return strings
}

// keys reads a column of n keys. Its strings are the start that all share, and then for each bundle
// of keys what those share and the rest of each. An empty rest repeats the one before.
func (c *cursor) keys(n uint64) (keys []string) {
	bundle := uint64(1) << min(c.number(1), 16)
	parts := c.strings(1 + (n+bundle-1)/bundle + n)
	var ofBundle, rest []byte
	for i, part := range parts[1:] {
		if uint64(i)%(bundle+1) == 0 {
			ofBundle, rest = part, nil
			continue
		}
		if len(part) > 0 {
			rest = part
		}
		if len(parts[0])+len(ofBundle)+len(rest) > keyBytesMax {
			keys = append(keys, "")
		} else {
			keys = append(keys, string(parts[0])+string(ofBundle)+string(rest))
		}
	}
	return keys
}

const keyBytesMax = 1 << 10 // far more than any key of a Tail has
