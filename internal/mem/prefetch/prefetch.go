// Package prefetch asks the processor for memory before it is needed.
//
// The tables are far larger than any cache, so applying a commit is mostly waiting for memory. A caller
// that knows its next few dozen commits adds their addresses to a Batch, and the waits then overlap.
// Nothing here changes any value, and on processors other than amd64 and arm64 it does nothing.
package prefetch

import (
	"slices"
	"unsafe"
)

// A Batch gathers the addresses of some memory that will soon be needed, and then asks for them all at once.
// A prefetch waits for its address to be translated, and only those that follow closely can wait together.
type Batch struct {
	addresses [fetchedMax + 3]uintptr
	count     uint // it wraps around, which loses only time
}

// LineBytes is the size of a line of the cache.
const LineBytes = 64

const fetchedMax = 512

// Line adds one address.
func (q *Batch) Line(p unsafe.Pointer) {
	q.addresses[q.count%fetchedMax], q.count = uintptr(p), q.count+1
}

// Four adds an address, and three at some distances from it.
func (q *Batch) Four(at, a, b, c uintptr) {
	to := (*[4]uintptr)(q.addresses[q.count%fetchedMax:])
	to[0], to[1], to[2], to[3], q.count = at, at+a, at+b, at+c, q.count+4
}

func (q *Batch) lines(p unsafe.Pointer, size int) {
	for at := uintptr(p) &^ (LineBytes - 1); at < uintptr(p)+uintptr(size); at += LineBytes {
		q.addresses[q.count%fetchedMax], q.count = at, q.count+1
	}
}

// Send asks for what has been added, and doesn't wait for it.
func (q *Batch) Send() {
	if q.count > 0 {
		prefetch(&q.addresses[0], int(min(q.count, fetchedMax)))
	}
	q.count = 0
}

// Start adds the line of the cache that has the start of *p.
func Start[T any](q *Batch, p *T) { q.Line(unsafe.Pointer(p)) }

// Whole adds all of *p.
func Whole[T any](q *Batch, p *T) {
	Text(q, unsafe.String((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p)))
}

// Text adds the first kilobyte of a text.
func Text(q *Batch, text string) {
	const most = 16 * LineBytes // the processor follows a longer one by itself
	if text != "" {
		q.lines(unsafe.Pointer(unsafe.StringData(text)), min(len(text), most))
	}
}

// List adds all of a short list.
func List[T any](q *Batch, list []T) {
	if len(list) > 0 {
		q.lines(unsafe.Pointer(&list[0]), len(list)*int(unsafe.Sizeof(list[0])))
	}
}

// Texts asks for two texts that will soon be read, and doesn't wait for them.
func Texts(a, b string) {
	var addresses [8]uintptr
	n := 0
	for _, text := range [...]string{a, b} {
		for at := 0; at < len(text) && n < len(addresses); at, n = at+LineBytes, n+1 {
			addresses[n] = uintptr(unsafe.Pointer(unsafe.StringData(text))) + uintptr(at)
		}
	}
	if n > 0 {
		prefetch(&addresses[0], n)
	}
}

// SendList asks for a list of any length.
func SendList[T any](q *Batch, list []T) {
	size := int(unsafe.Sizeof(list[0]))
	for some := range slices.Chunk(list, fetchedMax/2*LineBytes/size) {
		q.lines(unsafe.Pointer(&some[0]), len(some)*size)
		q.Send()
	}
}

// Addresses asks at once for some addresses that the caller has gathered. There must be at least one.
func Addresses(list []uintptr) { prefetch(&list[0], len(list)) }
