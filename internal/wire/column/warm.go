package column

import "unsafe"

// Between two messages, other work pushes a model out of the processor's cache. Each symbol depends on the last, so the coder
// would then wait for one line at a time. Reading them all in order first is quicker; see journal/cheaper-columns.md.

// A short message needs too little of a model for that to pay.
const warmedEntriesMin, warmedTermsPerEntry = 64, 40

// warm reads what a message of so many entries is likely to need.
func (m *model) warm(entries int) {
	if entries < warmedEntriesMin || m.terms > entries*warmedTermsPerEntry {
		return
	}
	var sum byte
	for _, d := range m.dictionaries {
		sum += d.warm()
	}
	for _, variants := range m.tables[:columnCount] {
		for _, t := range variants[:min(len(variants), variantMax+1)] {
			if t != nil {
				sum += touch(t.cells) + touch(t.index)
			}
		}
	}
	m.touched = sum + touch(m.bookings.resources) + touch(m.bookings.labels)
}

func (d *dictionary[K, M]) warm() byte {
	sum := touch(d.ranked) + touch(d.byHash)
	for _, batch := range d.batches {
		sum += touch(batch)
	}
	return sum
}

// touch reads a byte in each line of the cache that s takes.
func touch[T any](s []T) (sum byte) {
	const lineBytes = 64
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), len(s)*int(unsafe.Sizeof(s[0])))
	for at := 0; at < len(bytes); at += lineBytes {
		sum += bytes[at]
	}
	return sum
}
