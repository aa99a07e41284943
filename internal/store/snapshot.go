package store

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"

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
	err = trickle(file, binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data)))
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(draft))
	}
	return os.Rename(draft, f.snapshotPath())
}

// trickle syncs a piece at a time. The stores' syncs would queue behind one large one.
func trickle(file *os.File, data []byte) error {
	for piece := range slices.Chunk(data, 512<<10) {
		if _, err := file.Write(piece); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return nil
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
