package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"emberline/internal/bayou"
)

// The tests are outside the package, because they import storetest.

type PebbleKV = pebbleKV

const (
	LabelName     = labelName
	WitnessName   = witnessName
	NotesCopyName = notesCopyName
	SummaryPrefix = summaryPrefix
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

// InMemory returns the number of entries that h holds, and how many of them are decoded.
func (h *History) InMemory() (all, decoded int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, u := range slices.Concat(h.blocks.units, h.segments.units) {
		if all += int(u.last - u.first + 1); u.block != nil {
			decoded += len(u.block.Entries)
		}
	}
	for _, c := range h.cache {
		decoded += len(c.block.Entries)
		if h.segments.find(c.first) == nil {
			all += len(c.block.Entries)
		}
	}
	return all, decoded
}

// TallyOfBatch returns bytes that occur only in the batch with that number.
func TallyOfBatch(number uint64) []byte { return tally{count: 1, highest: number}.encode() }

var PackPiece, UnpackPiece = packPiece, unpackPiece

// Dirty reports whether a Flush would return a higher sync point than the last one did.
func (h *History) Dirty() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.point > h.flushed
}

var AsTables = asTables

const IngestBytesMin = ingestBytesMin

// TakeFloods makes a store write large batches as that of a history does.
func (kv *pebbleKV) TakeFloods() { kv.kind = historyStore }

// NumberAny is Number for a segment that will not be appended.
func (h *History) NumberAny(b bayou.Block) bayou.Block { return h.dictionaries.number(b) }

// Carve reads a file both as a log and as a table.
func Carve(file []byte) (pairs []Pair) {
	found := func(p Pair) { pairs = append(pairs, p) }
	carveLog(file, found)
	carveTable(file, found)
	return pairs
}
