package fold

import (
	"strings"
	"sync"
)

// A memory has the keys of the untidy names that were folded last. A write may ask for one name's key at each of
// thousands of steps, and so pays for it only once. No result depends on what is remembered.
type memory struct {
	mu         sync.Mutex
	young, old map[string]string
	bytes      int // in young, which replaces old when it is full
}

// generationBytes has room for all the names of the largest write or query.
const generationBytes = 4 << 20

var recent memory

func (m *memory) key(name string) string {
	m.mu.Lock()
	key, known := m.young[name]
	if !known {
		key, known = m.old[name]
	}
	m.mu.Unlock()
	if known {
		return key
	}

	name = strings.Clone(name) // the caller's may be part of a buffer
	key = foldUntidy(name)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.young == nil || m.bytes > generationBytes {
		m.young, m.old, m.bytes = map[string]string{}, m.young, 0
	}
	const entryBytes = 64
	m.young[name] = key
	m.bytes += len(name) + len(key) + entryBytes
	return key
}
