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
	defer file.Close() // in case encode loses the spill file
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

// LoadCheckpoint gives decode what SaveCheckpoint last wrote, or returns fs.ErrNotExist. It reads
// the file twice, so that decode sees nothing damaged and the file is never in memory as a whole.
func (f *Folder) LoadCheckpoint(decode func(*io.LimitedReader) error) error {
	file, err := os.Open(f.checkpointPath())
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	sum, saved := xxhash.New(), uint64(0)
	size := info.Size() - int64(sum.Size())
	if _, err := io.CopyN(sum, file, size); err != nil {
		return err
	}
	if binary.Read(file, binary.LittleEndian, &saved) != nil || saved != sum.Sum64() {
		return errors.New("the checkpoint's checksum is wrong")
	}
	return decode(&io.LimitedReader{R: io.NewSectionReader(file, 0, size), N: size})
}
