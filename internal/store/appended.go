package store

import (
	"bytes"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An appended file is one that Pebble writes from its start and keeps open. It notices when another program has put an
// older copy over it, which changes neither its name nor its inode: the bytes of its last write are then no longer there.
type appended struct {
	vfs.File
	path string

	mu       sync.Mutex
	size     int64
	sample   []byte // begins the last write; empty once the file is closed
	sampleAt int64
	spoilt   error // stays, since the next write would hide it
}

// sampleMax takes in a record's checksum.
const sampleMax = 32

func (a *appended) Write(p []byte) (int, error) {
	_ = a.check()                                     // the commit that waits for this write asks again
	sample := bytes.Clone(p[:min(len(p), sampleMax)]) // a vfs.File may change p
	n, err := a.File.Write(p)
	a.mu.Lock()
	defer a.mu.Unlock()
	if n > 0 {
		a.sample, a.sampleAt = sample[:min(n, len(sample))], a.size
		a.size += int64(n)
	}
	return n, err
}

func (a *appended) Close() error {
	a.mu.Lock()
	a.sample = nil
	a.mu.Unlock()
	return a.File.Close()
}

// check may be called on nil.
func (a *appended) check() error {
	if a == nil {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if found := make([]byte, len(a.sample)); a.spoilt == nil && len(found) > 0 {
		if n, err := a.ReadAt(found, a.sampleAt); (err == nil || err == io.EOF) && !bytes.Equal(found[:n], a.sample) {
			a.spoilt = fmt.Errorf("%w: another program has written over %s. Start the replica again", ErrGone, a.path)
		}
	}
	return a.spoilt
}
