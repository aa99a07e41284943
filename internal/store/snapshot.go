package store

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
)

// snapshotName lies among the history's files, so that it is set aside with them.
const snapshotName = "STATE"

func (f *Folder) snapshotPath() string { return filepath.Join(f.dir, historyName, snapshotName) }

// SaveSnapshot replaces the folder's snapshot of the state. A crash may lose it.
func (f *Folder) SaveSnapshot(encode func(io.Writer) error) error {
	partial := f.snapshotPath() + ".new"
	file, err := os.Create(partial)
	if err != nil {
		return err
	}
	sum := xxhash.New()
	if err = encode(io.MultiWriter(synced{file}, sum)); err == nil {
		err = binary.Write(synced{file}, binary.LittleEndian, sum.Sum64())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(partial))
	}
	return os.Rename(partial, f.snapshotPath())
}

// synced syncs each piece that it writes. The stores' syncs would queue behind one large one.
type synced struct{ file *os.File }

func (s synced) Write(piece []byte) (int, error) {
	n, err := s.file.Write(piece)
	return n, errors.Join(err, s.file.Sync())
}

// LoadSnapshot returns what SaveSnapshot last wrote, or fs.ErrNotExist.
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
