package store

import (
	"errors"
	"io"
	"path/filepath"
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
		}
		if whole := end == io.EOF; whole != (restoreErr == nil) || whole != (openErr == nil) {
			t.Errorf("a backup that ends with %v: %v", end, errors.Join(restoreErr, openErr))
		}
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
