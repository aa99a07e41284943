package history

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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

	mu      sync.Mutex
	moved   *sync.Cond    // waiting has grown or been taken, or the record has ended
	waiting *bytes.Buffer // lines that the file has yet to get
	ended   bool
	err     error // the first failure, reported by Close

	saved chan error
}

// waitingBytesMax is minutes of a busy run. Beyond it, Add waits for the disk.
const waitingBytesMax = 256 << 20

// Create starts a record, and its clock.
func Create(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return recordTo(file), nil
}

func recordTo(file io.WriteCloser) *Recorder {
	r := &Recorder{began: time.Now(), waiting: new(bytes.Buffer), saved: make(chan error, 1)}
	r.moved = sync.NewCond(&r.mu)
	go func() { r.saved <- errors.Join(r.save(file), file.Close()) }()
	return r
}

// save works outside the lock, or a slow disk would make every answer of that moment seem late.
func (r *Recorder) save(file io.Writer) error {
	packer, err := zstd.NewWriter(file)
	for lines, ended := new(bytes.Buffer), false; !ended; lines.Reset() {
		r.mu.Lock()
		for r.waiting.Len() == 0 && !r.ended {
			r.moved.Wait()
		}
		lines, r.waiting, ended = r.waiting, lines, r.ended
		r.moved.Broadcast()
		r.mu.Unlock()
		if err == nil {
			_, err = packer.Write(lines.Bytes())
		}
	}
	if err != nil {
		return err
	}
	return packer.Close()
}

// Now reads the record's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.began) }

// Add appends e and sets its time. Doing both under one lock keeps the record in order of time. It encodes e
// before that, since thousands of clients would otherwise queue for the lock, and their answers seem late.
func (r *Recorder) Add(e Event) {
	const opening = `{"at":`
	e.At = 0
	line, err := json.Marshal(e)
	rest := bytes.TrimPrefix(line, []byte(opening+"0"))

	r.mu.Lock()
	defer r.mu.Unlock()
	for r.waiting.Len() > waitingBytesMax && !r.ended {
		r.moved.Wait()
	}
	if r.err = cmp.Or(r.err, err); r.err == nil {
		fmt.Fprintf(r.waiting, "%s%d%s\n", opening, r.Now(), rest)
	}
	r.moved.Broadcast()
}

// Close ends the record, and reports whether all of it was written.
func (r *Recorder) Close() error {
	r.mu.Lock()
	r.ended = true
	r.moved.Broadcast()
	err := r.err
	r.mu.Unlock()
	return errors.Join(err, <-r.saved)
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
