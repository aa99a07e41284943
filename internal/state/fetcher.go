package state

import (
	"slices"
	"unsafe"
)

// A fetcher gathers the addresses of some memory that will soon be needed, and then asks for them all at once.
// A prefetch waits for its address to be translated, and only those that follow closely can wait together.
type fetcher struct {
	addresses [fetchedMax + 3]uintptr
	count     uint // it wraps around, which loses only time
}

const lineBytes, fetchedMax = 64, 512

func (q *fetcher) line(p unsafe.Pointer) {
	q.addresses[q.count%fetchedMax], q.count = uintptr(p), q.count+1
}

// four adds an address, and three at some distances from it.
func (q *fetcher) four(at, a, b, c uintptr) {
	to := (*[4]uintptr)(q.addresses[q.count%fetchedMax:])
	to[0], to[1], to[2], to[3], q.count = at, at+a, at+b, at+c, q.count+4
}

func (q *fetcher) lines(p unsafe.Pointer, size int) {
	for at := uintptr(p) &^ (lineBytes - 1); at < uintptr(p)+uintptr(size); at += lineBytes {
		q.addresses[q.count%fetchedMax], q.count = at, q.count+1
	}
}

// send doesn't wait for the memory.
func (q *fetcher) send() {
	if q.count > 0 {
		prefetch(&q.addresses[0], int(min(q.count, fetchedMax)))
	}
	q.count = 0
}

// load does wait. Many reads in one short loop wait together, and the processor can't drop them as it does the prefetches of a long burst.
// Every address must be of memory that Go has allocated.
func (q *fetcher) load() {
	if q.count > 0 {
		loadEach(&q.addresses[0], int(min(q.count, fetchedMax)))
	}
	q.count = 0
}

// fetch adds the line of the cache that has the start of *p.
func fetch[T any](q *fetcher, p *T) { q.line(unsafe.Pointer(p)) }

func fetchAll[T any](q *fetcher, p *T) {
	fetchText(q, unsafe.String((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p)))
}

func fetchText(q *fetcher, text string) {
	const most = 16 * lineBytes // the processor follows a longer one by itself
	if text != "" {
		q.lines(unsafe.Pointer(unsafe.StringData(text)), min(len(text), most))
	}
}

func fetchList[T any](q *fetcher, list []T) {
	if len(list) > 0 {
		q.lines(unsafe.Pointer(&list[0]), len(list)*int(unsafe.Sizeof(list[0])))
	}
}

// Fetch asks for two texts that will soon be read, and doesn't wait for them.
func Fetch(a, b string) {
	var addresses [8]uintptr
	n := 0
	for _, text := range [...]string{a, b} {
		for at := 0; at < len(text) && n < len(addresses); at, n = at+lineBytes, n+1 {
			addresses[n] = uintptr(unsafe.Pointer(unsafe.StringData(text))) + uintptr(at)
		}
	}
	if n > 0 {
		prefetch(&addresses[0], n)
	}
}

// sendAll asks for a list of any length.
func sendAll[T any](q *fetcher, list []T) {
	size := int(unsafe.Sizeof(list[0]))
	for some := range slices.Chunk(list, fetchedMax/2*lineBytes/size) {
		q.lines(unsafe.Pointer(&some[0]), len(some)*size)
		q.send()
	}
}
