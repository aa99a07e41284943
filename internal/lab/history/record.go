package history

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
)

const (
	lineBytesMax  = 64 << 20
	chunkBytesMin = 256 << 10 // lines decoded together by one goroutine
)

// A Recorder writes a record: one JSON Event a line, compressed with zstd, so that `zstdgrep ID` tells
// the story of a write. It is safe for concurrent use.
type Recorder struct {
	began time.Time

	mu     sync.Mutex
	file   *os.File
	packer *zstd.Encoder
	lines  *json.Encoder
	err    error // the first failure, reported by Close
}

// Create starts a record, and its clock.
func Create(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	packer, err := zstd.NewWriter(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Recorder{began: time.Now(), file: file, packer: packer, lines: json.NewEncoder(packer)}, nil
}

// Now reads the record's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.began) }

// Add appends e and sets its time. Doing both under one lock keeps the record in order of time.
func (r *Recorder) Add(e Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e.At = r.Now()
	if r.err == nil {
		r.err = r.lines.Encode(e)
	}
}

// Close ends the record, and reports whether all of it was written.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.err, r.packer.Close(), r.file.Close())
}

// A Record shows visit its events in order, as often as it is called. Long runs don't fit in memory.
type Record func(visit func(*Event)) error

// File returns the record that a Recorder wrote to path.
func File(path string) Record {
	return func(visit func(*Event)) error {
		if err := readFile(path, visit); err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		return nil
	}
}

// readFile decodes chunks of lines in parallel, since JSON costs more than all the checks together.
func readFile(path string, visit func(*Event)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	unpacker, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer unpacker.Close()
	lines := bufio.NewScanner(unpacker)
	lines.Buffer(nil, lineBytesMax)

	chunks := make(chan chan []Event, runtime.GOMAXPROCS(0))
	group, ctx := errgroup.WithContext(context.Background())
	group.Go(func() error {
		defer close(chunks)
		for ctx.Err() == nil {
			chunk := nextChunk(lines)
			if len(chunk) == 0 {
				break
			}
			decoded := make(chan []Event, 1)
			chunks <- decoded
			group.Go(func() error { return decodeChunk(chunk, decoded) })
		}
		return lines.Err()
	})
	for decoded := range chunks {
		events := <-decoded
		for i := range events {
			visit(&events[i])
		}
	}
	return group.Wait()
}

func nextChunk(lines *bufio.Scanner) (chunk [][]byte) {
	for size := 0; size < chunkBytesMin && lines.Scan(); size += len(lines.Bytes()) + 1 {
		chunk = append(chunk, append([]byte(nil), lines.Bytes()...))
	}
	return chunk
}

func decodeChunk(chunk [][]byte, decoded chan<- []Event) error {
	defer close(decoded)
	events := make([]Event, len(chunk))
	for i, line := range chunk {
		if err := json.Unmarshal(line, &events[i]); err != nil {
			return err
		}
	}
	decoded <- events
	return nil
}
