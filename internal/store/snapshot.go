package store

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
)

// snapshotName lies among the history's files, so that it is set aside with them.
const snapshotName = "STATE"

func (f *Folder) snapshotPath() string { return filepath.Join(f.dir, historyName, snapshotName) }

// SaveSnapshot replaces the folder's snapshot of the state. A crash may lose it.
func (f *Folder) SaveSnapshot(data []byte) error {
	draft := f.snapshotPath() + ".new"
	file, err := os.Create(draft)
	if err != nil {
		return err
	}
	_, err = file.Write(binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data)))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(draft))
	}
	return os.Rename(draft, f.snapshotPath())
}

// LoadSnapshot returns what SaveSnapshot was last given, or fs.ErrNotExist.
func (f *Folder) LoadSnapshot() ([]byte, error) {
	data, err := os.ReadFile(f.snapshotPath())
	if err != nil {
		return nil, err
	}
	end := len(data) - 8
	if end < 0 || binary.LittleEndian.Uint64(data[end:]) != xxhash.Sum64(data[:end]) {
		return nil, errors.New("the snapshot's checksum is wrong")
	}
	return data[:end], nil
}
