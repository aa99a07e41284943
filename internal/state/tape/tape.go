// Package tape writes and reads the plain binary form of checkpoints, and of the head of a base.
//
// One function describes a structure for both directions: it passes a pointer to each field to a Tape, which
// either writes the value or sets it. So the writer and the reader can't come to disagree.
//
// Loading is bounded: no count can exceed the bytes that are left. It does not check that values fit
// together, so the caller guards the bytes with a checksum or a signature.
package tape

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"slices"
)

// piece is about how much is written at a time. One buffer for it all would stall
// the whole process, since the runtime can't pause a goroutine while it clears that.
const piece = 512 << 10

// A Tape writes values or reads them, so that one description of the state serves both ways.
type Tape struct {
	data            []byte
	loading, failed bool
	out             *bufio.Writer     // unless loading
	in              *io.LimitedReader // what follows data, if loading
	buffer          []byte
}

// NewWriter returns a tape that writes to w. Close reports any error.
func NewWriter(w io.Writer) *Tape { return &Tape{out: bufio.NewWriterSize(w, piece)} }

// NewReader returns a tape that loads what a writer wrote.
func NewReader(in *io.LimitedReader) *Tape { return &Tape{in: in, loading: true} }

// Close ends a tape that writes.
func (t *Tape) Close() error {
	t.Flush()
	return t.out.Flush()
}

// Done reports whether a tape that loads has read all its input without a failure.
func (t *Tape) Done() bool { return !t.failed && t.left() == 0 }

// Loading reports whether the tape sets the values that it is given.
func (t *Tape) Loading() bool { return t.loading }

// Failed reports whether the input has proved to be malformed. Every later list is then empty.
func (t *Tape) Failed() bool { return t.failed }

// Fail declares the input malformed.
func (t *Tape) Fail() { t.data, t.failed = nil, true }

// Word passes a number as four bytes.
func Word[T ~uint8 | ~uint16 | ~int32 | ~int | ~uint32](t *Tape, v *T) {
	if !t.loading {
		t.data = binary.LittleEndian.AppendUint32(t.data, uint32(*v))
	} else if b := t.take(4); b != nil {
		*v = T(binary.LittleEndian.Uint32(b))
	}
}

// Long passes a number as eight bytes.
func (t *Tape) Long(v *uint64) {
	if !t.loading {
		t.data = binary.LittleEndian.AppendUint64(t.data, *v)
	} else if b := t.take(8); b != nil {
		*v = binary.LittleEndian.Uint64(b)
	}
}

// Flag passes a truth value.
func (t *Tape) Flag(set *bool) {
	var b byte
	if *set {
		b = 1
	}
	if Word(t, &b); t.loading {
		*set = b != 0
	}
}

// Count passes a length, which when loading can't be more than the bytes that are left.
func (t *Tape) Count(n, bytesEach int) int {
	count := uint32(n)
	if Word(t, &count); t.loading && (t.failed || int64(count) > t.left()/int64(bytesEach)) {
		t.Fail()
		return 0
	}
	return int(count)
}

// Text passes a length and that many bytes.
func (t *Tape) Text(s *string) {
	if n := t.Count(len(*s), 1); t.loading {
		*s = string(t.take(n))
	} else {
		t.data = append(t.data, *s...)
	}
}

// Bytes passes a length and that many bytes.
func (t *Tape) Bytes(b *[]byte) {
	if n := t.Count(len(*b), 1); !t.loading {
		t.data = append(t.data, *b...)
	} else if n > 0 {
		*b = bytes.Clone(t.take(n))
	}
}

// List passes a length, and calls each to pass every item.
func List[S ~[]T, T any](t *Tape, items *S, each func(*T)) {
	if n := t.Count(len(*items), 4); t.loading && n > 0 {
		*items = make(S, n)
	}
	for i := range *items {
		if each(&(*items)[i]); len(t.data) >= piece {
			t.Flush()
		}
	}
	t.Flush()
}

func (t *Tape) left() int64 { return int64(len(t.data)) + t.in.N }

// take returns the next n bytes, which are good until the next call. It fails if there are fewer.
func (t *Tape) take(n int) []byte {
	if len(t.data) < n && !t.failed {
		size := int(min(int64(max(n, piece)), t.left()))
		t.buffer = slices.Grow(append(t.buffer[:0], t.data...), size-len(t.data))[:size]
		if _, err := io.ReadFull(t.in, t.buffer[len(t.data):]); err == nil {
			t.data = t.buffer
		}
	}
	if len(t.data) < n {
		t.Fail()
		return nil
	}
	taken := t.data[:n]
	t.data = t.data[n:]
	return taken
}

// Flush passes on what has been written so far. The writer keeps any error for its Flush.
func (t *Tape) Flush() {
	if !t.loading {
		_, _ = t.out.Write(t.data)
		t.data = t.data[:0]
	}
}
