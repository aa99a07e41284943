// Package storetest has a store.KV for tests and simulations.
package storetest

import (
	"slices"
	"strings"
	"sync"

	"emberline/internal/store"
)

// Memory is a store.KV that holds everything in a sorted slice. The zero value is empty.
// To act out a crash, open a new Tail or History on the same Memory: what was flushed is
// there, and what was only buffered is gone.
type Memory struct {
	mu    sync.Mutex
	pairs []store.Pair
	err   error
}

// Clone returns an independent copy, as a backup would be.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{pairs: slices.Clone(m.pairs)}
}

// Fail makes every Commit return err and change nothing, until it is called with nil.
func (m *Memory) Fail(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.err = err
}

// Scan implements store.KV.
func (m *Memory) Scan(from, to string, limit int) ([]store.Pair, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	first := m.search(from)
	count := max(0, min(m.search(to)-first, limit))
	return slices.Clone(m.pairs[first : first+count]), nil
}

// Commit implements store.KV.
func (m *Memory) Commit(edits []store.Edit) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.err != nil {
		return m.err
	}
	for _, e := range edits {
		if e.End == "" {
			e.End = e.Key + "\x00"
		}
		first, end := m.search(e.Key), m.search(e.End)
		if e.Value == nil {
			m.pairs = slices.Delete(m.pairs, first, end)
		} else {
			m.pairs = slices.Replace(m.pairs, first, end, store.Pair{Key: e.Key, Value: e.Value})
		}
	}
	return nil
}

// search returns the index of the first pair at or after key.
func (m *Memory) search(key string) int {
	i, _ := slices.BinarySearchFunc(m.pairs, key, func(p store.Pair, key string) int {
		return strings.Compare(p.Key, key)
	})
	return i
}
