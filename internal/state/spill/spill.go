// Package spill keeps what the tables seldom read outside the heap, so that memory follows live bookings and not commits.
//
// A File is like swap space: it is never synced, and means nothing after a restart. Package store implements it
// on disk. What has been put there never changes, so tables and their forks share one File.
package spill

import "sync"

// A File keeps bytes outside the heap for as long as the tables last. It is shared by tables
// and all their forks, detached or not, so it must be safe for concurrent use.
type File interface {
	// Put copies data, and returns its place, which is never zero. It doesn't wait for a disk.
	Put(data []byte) (place uint64)
	// Get returns exactly what was put. If it can't, it panics, and the tables are of no
	// further use. That spares every read of the state an error that its caller could only pass up.
	Get(place uint64) string
}

// Policy says where tables put what is seldom needed. The zero value keeps it in memory.
type Policy struct {
	File File
	// Eager spills after every few dead writes. That is slow, and is for tests, which would
	// otherwise need a hundred thousand writes to get so far.
	Eager bool
}

// A Memory is the File of tables that have been given none.
type Memory struct {
	mu    sync.Mutex
	items []string
}

// Put implements File.
func (s *Memory) Put(data []byte) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.items = append(s.items, string(data))
	return uint64(len(s.items))
}

// Get implements File.
func (s *Memory) Get(place uint64) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.items[place-1]
}
