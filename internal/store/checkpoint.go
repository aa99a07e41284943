package store

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"

	"emberline/internal/disk"

	"github.com/cespare/xxhash/v2"
)

// checkpointName lies among the history's files, so that it is set aside with them.
const checkpointName = "STATE"

func (f *Folder) checkpointPath() string { return filepath.Join(f.dir, historyName, checkpointName) }

// SaveCheckpoint replaces the folder's checkpoint of the state. A crash may lose it.
func (f *Folder) SaveCheckpoint(encode func(io.Writer) error) error {
	partial := f.checkpointPath() + ".new"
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
	return disk.Rename(partial, f.checkpointPath())
}

// synced syncs each piece that it writes. The stores' syncs would queue behind one large one.
type synced struct{ file *os.File }

func (s synced) Write(piece []byte) (int, error) {
	n, err := s.file.Write(piece)
	return n, errors.Join(err, s.file.Sync())
}

// LoadCheckpoint returns what SaveCheckpoint last wrote, or fs.ErrNotExist.
func (f *Folder) LoadCheckpoint() ([]byte, error) {
	data, err := os.ReadFile(f.checkpointPath())
	if err != nil {
		return nil, err
	}
	end := len(data) - 8
	if end < 0 || binary.LittleEndian.Uint64(data[end:]) != xxhash.Sum64(data[:end]) {
		return nil, errors.New("the checkpoint's checksum is wrong")
	}
	return data[:end], nil
}
