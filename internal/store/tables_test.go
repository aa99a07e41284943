package store_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"emberline/internal/store"
)

func TestDamageToALargeBlockIsFoundBeforePebbleSearchesIt(t *testing.T) {
	dir, edit := t.TempDir(), store.Put("a", bytes.Repeat([]byte("a range "), 50_000))
	kv, err := store.OpenPebble(vfs.Default, dir)
	check(err)
	check(errors.Join(kv.Commit([]store.Edit{edit}), kv.FlushMemtable(), kv.Close()))
	read := func(kv store.KV) error {
		pairs, err := kv.Scan("a", "b", 1)
		if err == nil && !bytes.Equal(pairs[0].Value, edit.Value) {
			t.Error("read another value")
		}
		return err
	}
	check(store.InspectPebble(vfs.Default, dir, read))

	tables, err := filepath.Glob(filepath.Join(dir, "*.sst"))
	check(err)
	for _, path := range tables {
		data, err := os.ReadFile(path)
		check(err)
		check(os.WriteFile(path, bytes.Replace(data, []byte("a range "), []byte("damaged "), 1), 0o600))
	}
	if err := store.InspectPebble(vfs.Default, dir, read); !errors.Is(err, store.ErrCorrupt) || !strings.Contains(err.Error(), "fails its checksum") {
		t.Errorf("got %v", err)
	}
}
