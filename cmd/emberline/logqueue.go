package main

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	logQueueBytesMax = 1 << 20
	// logPatience is how long the end of the program waits for its last lines to be read.
	logPatience = 2 * time.Second
)

// A logQueue is a writer that never waits. A replica logs under its lock, so a paused terminal would
// otherwise freeze it. Lines leave in order. Those that don't fit are dropped whole, and counted.
type logQueue struct {
	out    io.Writer
	report func(dropped int) // writes to out

	mu      sync.Mutex
	queued  bytes.Buffer
	dropped int
	emptied chan struct{} // nil unless a goroutine is emptying the queue; closed when that ends
}

func (q *logQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.queued.Len() >= logQueueBytesMax {
		q.dropped++
		return len(line), nil
	}
	if q.emptied == nil {
		q.emptied = make(chan struct{})
		go q.empty()
	}
	return q.queued.Write(line)
}

func (q *logQueue) empty() {
	for lines, dropped := q.take(); len(lines) > 0; lines, dropped = q.take() {
		_, _ = q.out.Write(lines) // there is nowhere to report a failure
		if dropped > 0 {
			q.report(dropped)
		}
	}
}

func (q *logQueue) take() (lines []byte, dropped int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines, dropped = q.queued.Bytes(), q.dropped
	q.queued, q.dropped = bytes.Buffer{}, 0
	if len(lines) == 0 {
		close(q.emptied)
		q.emptied = nil
	}
	return lines, dropped
}

// flush waits until all has been written, and reports false if that takes too long.
func (q *logQueue) flush(patience time.Duration) bool {
	q.mu.Lock()
	emptied := q.emptied
	q.mu.Unlock()
	if emptied == nil {
		return true
	}
	select {
	case <-emptied:
		return true
	case <-time.After(patience):
		return false
	}
}
