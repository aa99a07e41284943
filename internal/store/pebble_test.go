package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheHistoryCachesBlocksBesideItsMemtables(t *testing.T) {
	kv, err := openPebble(vfs.NewMem(), historyName, historyStore, readWrite)
	if err != nil {
		t.Fatal(err)
	}
	defer kv.Close()
	for i := range 2000 {
		if err := kv.Commit([]Edit{{Key: fmt.Sprintf("k%05d", i), Value: make([]byte, 4<<10)}}); err != nil {
			t.Fatal(err)
		}
	}
	const reads = 1000
	before := kv.db.Metrics().BlockCache.Hits
	for range reads {
		if pairs, err := kv.Scan("k00007", "k00008", 1); err != nil || len(pairs) != 1 {
			t.Fatal(pairs, err)
		}
	}
	if hits := kv.db.Metrics().BlockCache.Hits - before; hits < reads {
		t.Errorf("%d reads of one key had %d hits", reads, hits)
	}
}

func TestFoldersAreSyncedThroughPackageDisk(t *testing.T) {
	dir, err := patientFS{vfs.Default}.OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	if synced, ok := dir.(syncedDir); !ok || synced.Sync() != nil {
		t.Errorf("a folder is a %T, whose Sync may do nothing on Windows", dir)
	}
}
