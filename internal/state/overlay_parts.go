package state

import (
	"maps"
	"math/bits"

	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
)

type extraKey struct {
	kind ledger.PartKind
	ids.Key
}

// A partMap has an overlay's copies of some parts of entries. It is in shards, so that a snapshot of a long backlog need copy
// nothing, and the overlay then copies only those that it changes. The zero value is empty.
type partMap[V any] struct {
	shards      [64]map[extraKey]V
	used, owned uint64 // a bit for each shard that may have something, and for each that no snapshot has
}

func (k extraKey) shard() uint { return uint(k.Key) / ids.PageSize % 64 }

func (m *partMap[V]) get(k extraKey) (V, bool) {
	value, ok := m.shards[k.shard()][k]
	return value, ok
}

// set can be undone with the overlay's step.
func (m *partMap[V]) set(o *Overlay, k extraKey, value V) {
	if before, ok := m.get(k); ok {
		o.onUndo(func() { m.own(k)[k] = before })
	} else {
		o.onUndo(func() { delete(m.own(k), k) })
	}
	m.own(k)[k] = value
}

// own returns the shard of a key, to be changed.
func (m *partMap[V]) own(k extraKey) map[extraKey]V {
	n := k.shard()
	if m.shards[n] == nil {
		m.shards[n] = map[extraKey]V{}
	} else if m.owned>>n&1 == 0 {
		m.shards[n] = maps.Clone(m.shards[n])
	}
	m.used, m.owned = m.used|1<<n, m.owned|1<<n
	return m.shards[n]
}

func (m *partMap[V]) all(yield func(extraKey, V) bool) {
	for left := m.used; left != 0; left &= left - 1 {
		for k, value := range m.shards[bits.TrailingZeros64(left)] {
			if !yield(k, value) {
				return
			}
		}
	}
}

func (m *partMap[V]) values(yield func(V) bool) {
	m.all(func(_ extraKey, value V) bool { return yield(value) })
}

func (m *partMap[V]) fork() partMap[V] {
	m.owned = 0
	return *m
}

func (m *partMap[V]) clear() {
	for ; m.used != 0; m.used &= m.used - 1 {
		if n := bits.TrailingZeros64(m.used); m.owned>>n&1 == 0 {
			m.shards[n] = nil
		} else {
			clear(m.shards[n])
		}
	}
}
