package store

import (
	"errors"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestRestoreCutShortLeavesNoDataFolder(t *testing.T) {
	folder, err := Open(t.TempDir(), "cluster", "replica", 10)
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	var frames [][]byte
	if err := folder.Backup(func(frame []byte) error { frames = append(frames, frame); return nil }); err != nil {
		t.Fatal(err)
	}
	for _, end := range []error{io.EOF, io.ErrUnexpectedEOF} {
		dir, rest := filepath.Join(t.TempDir(), "data"), frames
		restoreErr := Restore(dir, "cluster", "replica", func() (frame []byte, err error) {
			if len(rest) == 0 {
				return nil, end
			}
			frame, rest = rest[0], rest[1:]
			return frame, nil
		}, func([][]byte) (Check, error) { return nil, nil })
		restored, openErr := Open(dir, "cluster", "replica", 10)
		if openErr == nil {
			openErr = restored.Close()
		} else if !strings.Contains(openErr.Error(), "restore again") {
			t.Errorf("its refusal is %q", openErr)
		}
		if whole := end == io.EOF; whole != (restoreErr == nil) || whole != (openErr == nil) {
			t.Errorf("a backup that ends with %v: %v", end, errors.Join(restoreErr, openErr))
		}
	}
}

// A thief's backup must not hide commits from the streams of the replica that is restored from it.
func TestRestoreTakesNoSummaries(t *testing.T) {
	e, dir := put(recordKey(summaryPrefix, 1, 100), make([]byte, summaryBytesMin)), t.TempDir()
	frame := slices.Concat([]byte{byte(historyStore), byte(len(e.Key))}, []byte(e.Key), e.Value)
	err := restoreStores(dir, func() (next []byte, err error) {
		if next, frame = frame, nil; next == nil {
			err = io.EOF
		}
		return next, err
	})
	if err != nil {
		t.Fatal(err)
	}
	kv, err := historyStore.open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer kv.Close()
	if value, err := get(kv, e.Key); value != nil || err != nil {
		t.Errorf("the summary is %x: %v", value, err)
	}
}

func FuzzReadPair(f *testing.F) {
	f.Add(append([]byte{byte(writesStore), 1, 'k'}, put("k", []byte("value")).Value...))
	f.Add([]byte{2, 0xff})
	f.Fuzz(func(t *testing.T, frame []byte) {
		if store, e, err := readPair(frame); err == nil && (int(store) >= len(storeNames) || len(e.Value) == 0) {
			t.Errorf("store %d, %+v", store, e)
		}
	})
}
