package uplink

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"time"
)

// A frame is a row of varints, and for a chunk its bytes:
//
//	chunk  = size (never 0), number, bytes
//	report = 0, clock in µs, taken, count of connections, arrived on each..., size of the notice, its bytes
//
// Totals count chunkCost beside each chunk's bytes. That is about what its headers take on the link,
// and it bounds the memory that tiny chunks can hold.
const (
	chunkMin, chunkMax = 4 << 10, 16<<10 - 16 // with its header, the longest fills a TLS record
	chunkCost          = 64
	// ConnsMax bounds the connections of a stream.
	ConnsMax = 8
	// NoticeMax bounds the bytes of a notice.
	NoticeMax = 256
)

type chunk struct {
	number uint64
	data   []byte
}

func (c chunk) weight() int64 { return int64(len(c.data)) + chunkCost }

func (c chunk) append(b []byte) []byte {
	return append(appendNumbers(b, int64(len(c.data)), int64(c.number)), c.data...)
}

// A report is a reader's word on what has come.
type report struct {
	at      time.Duration // when the last chunk arrived
	taken   int64         // by Read
	arrived [ConnsMax]int64
	notice  string // see Stream.Notify
}

func (r report) total() (sum int64) {
	for _, n := range r.arrived {
		sum += n
	}
	return sum
}

func (r report) append(b []byte) []byte {
	used := ConnsMax
	for used > 0 && r.arrived[used-1] == 0 {
		used--
	}
	b = appendNumbers(appendNumbers(b, 0, r.at.Microseconds(), r.taken, int64(used)), r.arrived[:used]...)
	return append(appendNumbers(b, int64(len(r.notice))), r.notice...)
}

func appendNumbers(b []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

// readFrame returns a chunk, or a report if that has no data.
func readFrame(in *bufio.Reader) (c chunk, r report, err error) {
	number := func(most uint64) int64 {
		var n uint64
		if err == nil {
			n, err = binary.ReadUvarint(in)
		}
		if err == nil && n > most {
			err = fmt.Errorf("%w: %d is over %d", ErrProtocol, n, most)
		}
		if err != nil {
			return 0
		}
		return int64(n)
	}
	const huge = 1 << 52 // so that neither sums nor durations overflow
	if size := number(chunkMax); size > 0 {
		if c = (chunk{uint64(number(huge)), make([]byte, size)}); err == nil {
			_, err = io.ReadFull(in, c.data)
		}
		return c, r, err
	}
	r.at, r.taken = time.Duration(number(huge))*time.Microsecond, number(huge)
	for i := range number(ConnsMax) {
		r.arrived[i] = number(huge)
	}
	if notice := make([]byte, number(NoticeMax)); len(notice) > 0 {
		_, err = io.ReadFull(in, notice)
		r.notice = string(notice)
	}
	return c, r, err
}
