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
		sum += d.warm(!m.decoding)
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

// warm passes over a dictionary of which little has been used lately, such as that of another camp's crews.
func (d *dictionary[K, M]) warm(searched bool) byte {
	const termsPerUseMax = 24
	lately := d.uses - d.warmedAt
	if d.warmedAt = d.uses; lately >= 0 && int(lately)*termsPerUseMax < len(d.ranked) {
		return 0
	}
	sum := touch(d.ranked)
	if searched {
		sum += touch(d.byHash)
	}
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
