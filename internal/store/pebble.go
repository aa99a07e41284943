package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A pebbleKV is the KV of a real replica.
type pebbleKV struct {
	guard   *guard
	dir     string
	options *pebble.Options
	kind    storeKind

	closing sync.RWMutex // read-locked by every use of db
	db      *pebble.DB   // nil once closed

	committing sync.Mutex
	batches    uint64    // committed since the store was created
	witness    *witness  // nil if the store is read-only
	notes      notesCopy // only in a store of writes
	spare      *spare    // only in a store of writes that is open for writing
}

type openMode int

const (
	readOnly  openMode = iota // changes no file
	readWrite                 // creates the store if there is none
)

const (
	memTableBytes, memTablesMax = 1 << 20, 3
	// historyCacheBytes is for blocks. Pebble counts the memtables against its cache, and one more that it keeps for reuse.
	historyCacheBytes = 2 << 20
)

// pebbleOptions suit a laptop, and a machine that runs hundreds of replicas.
func pebbleOptions(files vfs.FS, mode openMode, g *guard) *pebble.Options {
	o := &pebble.Options{
		FS:       guardedFS{files, g},
		ReadOnly: mode == readOnly,
		// Named, so that upgrading the library never upgrades a folder by accident.
		FormatMajorVersion: pebble.FormatValueSeparation,
		Merger:             tallyMerger,
		Logger:             g,
		EventListener: &pebble.EventListener{
			BackgroundError: g.backgroundError,
			DataCorruption:  func(pebble.DataCorruptionInfo) {}, // also returned to the reader
		},

		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: memTablesMax,
		CacheSize:                   memTableBytes, // which leaves no room for blocks: the tail is read only at a start
		MaxOpenFiles:                128,
		MaxManifestFileSize:         256 << 10,
		LBaseMaxBytes:               16 << 20,
		L0StopWritesThreshold:       64, // reads are rare, so bursts need not wait for compactions
	}
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.Experimental.FileCacheShards = 1
	o.Experimental.ReadSamplingMultiplier = -1
	// The default scheduler wakes ten times a second to see if it may run more compactions
	// at once. Our limit is fixed at one, and each compaction that ends starts the next.
	o.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	return o
}

// tuneForHistory keeps compactions from rewriting the log. A flush adds to the end of each kind
// of record, and deletes the oldest bodies. As one table it would overlap the whole history; cut
// into pieces, most overlap nothing and are simply moved down.
func tuneForHistory(o *pebble.Options) {
	const stretch = 1 << 16 // commits
	o.CacheSize = (memTablesMax+1)*memTableBytes + historyCacheBytes
	o.L0CompactionThreshold, o.LBaseMaxBytes = 1, 1<<30
	o.Experimental.SpanPolicyFunc = func(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
		switch {
		case len(start) == 0:
			end = []byte{blockPrefix}
		case start[0] < bodiesPrefix:
			end = []byte{start[0] + 1}
		case start[0] == bodiesPrefix && len(start) > 8:
			end = []byte(key(bodiesPrefix, (binary.BigEndian.Uint64(start[1:])/stretch+1)*stretch))
		}
		return pebble.SpanPolicy{}, end, nil
	}
}

// openPebble opens the store in dir, and checks that it has lost no batch.
func openPebble(files vfs.FS, dir string, kind storeKind, mode openMode) (*pebbleKV, error) {
	kv := &pebbleKV{guard: newGuard(), dir: dir, kind: kind, notes: notesCopy{files: files, dir: dir}}
	var err error
	kv.db, err = guarded(kv.guard, func() (*pebble.DB, error) {
		o := pebbleOptions(files, mode, kv.guard)
		if kind == historyStore {
			tuneForHistory(o)
		}
		kv.options = o.Clone()
		kv.options.EnsureDefaults()
		return pebble.Open(dir, o)
	})
	if err != nil {
		return nil, err
	}
	kv.batches, err = guarded(kv.guard, func() (uint64, error) {
		return countBatches(kv.db, files, dir)
	})
	if err == nil && mode == readWrite {
		kv.witness, err = openWitness(files, dir)
	}
	if err == nil && mode == readWrite && kind == writesStore {
		second := &spare{files: files, dir: dir}
		if err = second.load(kv); err == nil {
			kv.spare = second
		}
	}
	if err != nil {
		_ = kv.Close() // err says more
		return nil, err
	}
	return kv, nil
}

// inspectPebble runs check on the store in dir without changing it. Pebble has many ways
// to say that a file makes no sense, so any error but the system's counts as corruption.
func inspectPebble(files vfs.FS, dir string, kind storeKind, check func(KV) error) error {
	kv, err := openPebble(files, dir, kind, readOnly)
	if err == nil {
		err = errors.Join(check(kv), kv.Close())
	}
	if isCorruption(err) { // the witness is read outside the guard
		return corruptf("%w", err)
	}
	_, fromSystem := errors.AsType[syscall.Errno](err)
	if err == nil || errors.Is(err, errCorrupt) || fromSystem && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return corruptf("%w", err)
}

var errClosed = errors.New("the store is closed")

func (kv *pebbleKV) Scan(from, to string, limit int) ([]Pair, error) {
	kv.closing.RLock()
	defer kv.closing.RUnlock()
	db := kv.db
	if db == nil {
		return nil, errClosed
	}
	return kv.scan(db, from, to, limit)
}

func (kv *pebbleKV) scan(db *pebble.DB, from, to string, limit int) ([]Pair, error) {
	return guarded(kv.guard, func() ([]Pair, error) {
		it, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte(from), UpperBound: []byte(to)})
		if err != nil {
			return nil, err
		}
		var pairs []Pair
		for step := it.First; len(pairs) < limit && step(); step = it.Next {
			value, err := it.ValueAndErr()
			if err != nil {
				break // Close returns it
			}
			pairs = append(pairs, Pair{string(it.Key()), bytes.Clone(value)})
		}
		return pairs, it.Close()
	})
}

func (kv *pebbleKV) Commit(edits []Edit) error {
	kv.closing.RLock()
	defer kv.closing.RUnlock()
	db := kv.db
	if db == nil {
		return errClosed
	}
	kv.committing.Lock()
	defer kv.committing.Unlock()
	number := kv.batches + 1
	err := kv.guard.do(func() error { return kv.commitBatch(db, number, edits) })
	if err == nil && kv.kind == writesStore {
		kv.spare.record(edits)
		all := func() ([]Pair, error) { return kv.scan(db, key(notePrefix), key(notePrefix+1), math.MaxInt) }
		err = kv.guard.room.Load().await(func() error { return kv.notes.record(number, edits, all) })
	}
	if err == nil {
		kv.batches = number
		err = kv.guard.room.Load().await(func() error { return kv.witness.record(number, kv.notes.batch) })
	}
	if err != nil {
		kv.guard.fail(err)
	}
	return err
}

func (kv *pebbleKV) compact(from, to string) error {
	kv.closing.RLock()
	defer kv.closing.RUnlock()
	db := kv.db
	if db == nil {
		return errClosed
	}
	return kv.guard.do(func() error { return db.Compact(context.Background(), []byte(from), []byte(to), false) })
}

// What Pebble adds to an edit, and what it and the tally add to a batch.
const (
	editOverheadMax  = 16
	batchOverheadMax = 64
)

func (kv *pebbleKV) commitBatch(db *pebble.DB, number uint64, edits []Edit) error {
	size := 0
	for _, e := range edits {
		size += len(e.Key) + len(e.End) + len(e.Value) + editOverheadMax
	}
	if kv.kind == historyStore && size >= ingestBytesMin {
		if tables := asTables(edits); tables != nil {
			return kv.ingest(db, number, tables)
		}
	}
	batch := db.NewBatchWithSize(size + batchOverheadMax) // or it would be copied as it doubles
	err := batch.Merge([]byte(tallyKey), tally{count: 1, highest: number}.encode(), nil)
	for _, e := range edits {
		switch {
		case err != nil:
		case e.Value != nil:
			err = batch.Set([]byte(e.Key), e.Value, nil)
		case e.End != "":
			err = batch.DeleteRange([]byte(e.Key), []byte(e.End), nil)
		default:
			err = batch.Delete([]byte(e.Key), nil)
		}
	}
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	return errors.Join(err, batch.Close())
}

// Close releases the store. One that has halted cannot be closed, and says so.
func (kv *pebbleKV) Close() error {
	kv.closing.Lock()
	defer kv.closing.Unlock()
	db := kv.db
	if db == nil {
		return nil
	}
	kv.db = nil
	_, err := unlessHalted(kv.guard, func() (struct{}, error) { return struct{}{}, db.Close() })
	if kv.spare != nil {
		kv.spare.close()
	}
	if kv.witness != nil {
		err = errors.Join(err, kv.witness.close(), kv.notes.close())
	}
	if err != nil {
		return fmt.Errorf("closing the store: %w", err)
	}
	return nil
}
