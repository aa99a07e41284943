// Package store keeps a replica's writes on disk.
//
// The Tail holds tentative writes, which may exist nowhere else. The History holds
// committed ones and their sealers' certificates, which can be fetched again, and a voter's
// part of the commit group's log. Each has a key-value store of its own, so that damage to
// the large one never endangers the precious one.
//
// Both work the same way. Changes are buffered by calls that neither encode nor wait for
// the disk, so they can be made under the replica's lock. Flush then writes all that is
// buffered as one atomic, synced batch. Once a Flush has failed, every later one fails:
// after a failed sync nobody knows what the disk holds.
//
// All methods are safe for concurrent use.
package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
)

// A KV is an ordered key-value store. It may keep the slices that it is given, and its
// callers may keep those that it returns; neither side changes them.
type KV interface {
	// Scan returns the first limit pairs with from <= key < to, in order.
	Scan(from, to string, limit int) ([]Pair, error)
	// Commit applies the edits in order, all or none. When it returns nil they are durable.
	Commit(edits []Edit) error
}

// A Pair is a key and its value.
type Pair struct {
	Key   string
	Value []byte
}

// An Edit sets Key to Value. With a nil Value it deletes Key or, if End is set, every
// key from Key up to but not including End.
type Edit struct {
	Key, End string
	Value    []byte
}

// A SyncPoint counts the calls that buffered something in a Tail or a History. Whatever was
// buffered at a sync point is durable once Flush has returned that sync point or a higher one.
type SyncPoint uint64

// errCorrupt marks stored data that is not what was written, in either store.
var errCorrupt = errors.New("corrupt data")

func corruptf(format string, args ...any) error {
	return fmt.Errorf("%w: %w", errCorrupt, fmt.Errorf(format, args...))
}

// key joins a one-letter prefix and numbers so that keys sort as the numbers do.
func key(prefix byte, numbers ...uint64) string {
	return string(appendNumbers(append(make([]byte, 0, 32), prefix), numbers...))
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}

// readNumbers is the inverse of appendNumbers.
func readNumbers(b []byte, numbers ...*uint64) error {
	if len(b) != 8*len(numbers) {
		return corruptf("%d bytes where %d numbers belong", len(b), len(numbers))
	}
	for i, n := range numbers {
		*n = binary.BigEndian.Uint64(b[8*i:])
	}
	return nil
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum covers the key too, so that a sound value in the wrong place is caught.
func checksum(key string, value []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(key), castagnoli), castagnoli, value)
}

// put returns the edit that stores a value, which may come in parts, followed by its checksum.
func put(key string, parts ...[]byte) Edit {
	stored := bytes.Join(append(parts, make([]byte, crc32.Size)), nil)
	value := stored[:len(stored)-crc32.Size]
	return Edit{Key: key, Value: binary.BigEndian.AppendUint32(value, checksum(key, value))}
}

// verify checks and removes the checksum that put added.
func verify(p Pair) (Pair, error) {
	n := len(p.Value) - crc32.Size
	if n < 0 || binary.BigEndian.Uint32(p.Value[n:]) != checksum(p.Key, p.Value[:n]) {
		return Pair{}, corruptf("wrong checksum at key %q", p.Key)
	}
	return Pair{p.Key, p.Value[:n:n]}, nil
}

// seek returns the first pair with from <= key < to, verified, or else the zero Pair.
func seek(kv KV, from, to string) (Pair, error) {
	pairs, err := kv.Scan(from, to, 1)
	if err != nil || len(pairs) == 0 {
		return Pair{}, err
	}
	return verify(pairs[0])
}

// get returns the verified value of a key, or nil if there is none.
func get(kv KV, key string) ([]byte, error) {
	p, err := seek(kv, key, key+"\x00")
	return p.Value, err
}

const scanPairsMax = 1024 // read from the KV at a time

// scan yields the pairs with from <= key < to, verified. An error ends it.
func scan(kv KV, from, to string) iter.Seq2[Pair, error] {
	return func(yield func(Pair, error) bool) {
		for next := from; ; {
			page, err := kv.Scan(next, to, scanPairsMax)
			if err != nil {
				yield(Pair{}, err)
				return
			}
			for _, p := range page {
				if p, err := verify(p); !yield(p, err) || err != nil {
					return
				}
			}
			if len(page) < scanPairsMax {
				return
			}
			next = page[len(page)-1].Key + "\x00"
		}
	}
}
