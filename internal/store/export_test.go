package store

import "github.com/cockroachdb/pebble/v2/vfs"

// The tests are outside the package, because they import storetest.

type PebbleKV = pebbleKV

const (
	LabelName   = labelName
	WitnessName = witnessName
)

var (
	ErrCorrupt  = errCorrupt
	Put         = put
	ReadWitness = readWitness
)

func OpenPebble(files vfs.FS, dir string) (*PebbleKV, error) {
	return openPebble(files, dir, writesStore, readWrite)
}

func OpenHistoryPebble(files vfs.FS) (*PebbleKV, error) {
	return openPebble(files, historyName, historyStore, readWrite)
}

func InspectPebble(files vfs.FS, dir string, check func(KV) error) error {
	return inspectPebble(files, dir, writesStore, check)
}

// FlushMemtable moves all that is in the write-ahead log into a table.
func (kv *pebbleKV) FlushMemtable() error { return kv.guard.do(kv.db.Flush) }

// InMemory returns the number of entries that h holds decoded.
func (h *History) InMemory() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	n := len(h.open) + h.log.entries + h.ranges.entries
	for _, u := range h.cache {
		n += len(u.block.Entries)
	}
	return n
}

// TallyOfBatch returns bytes that occur only in the batch with that number.
func TallyOfBatch(number uint64) []byte { return tally{count: 1, highest: number}.encode() }

var PackSegment, UnpackSegment = packSegment, unpackSegment

// Dirty reports whether a Flush would return a higher mark than the last one did.
func (h *History) Dirty() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.mark > h.flushed
}
