package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/disk"
	"emberline/internal/replica/highwater"
)

// MarkFile lies beside a replica's key, and holds its highwater.Mark. An operator deletes
// it to have an old data folder served as it is.
const MarkFile = "mark"

// markSyncEvery bounds what a power cut takes from the mark. The end of the process takes nothing.
const markSyncEvery = 5 * time.Second

// A markFile keeps the mark in one small record, which is overwritten in place and so needs no
// free space. A mark that is stale or missing only leaves an old folder unnoticed. So no client
// waits for this file, and no failure of it stops the replica.
type markFile struct {
	path    string // empty if the replica has no folder for its key
	cluster string
	log     *slog.Logger

	latest           atomic.Pointer[highwater.Mark]
	changed, written signal
	hurried, due     signal // the latest is to be synced at once; it has been written, too

	file    atomic.Pointer[os.File] // nil until it has been written
	failing bool                    // the last write failed, and that has been logged
}

func newMarkFile(cfg Config) *markFile {
	f := &markFile{cluster: cfg.Identity.Cluster, log: cfg.Log, changed: newSignal(), written: newSignal(), hurried: newSignal(), due: newSignal()}
	if cfg.KeyDir != "" {
		f.path = filepath.Join(cfg.KeyDir, MarkFile)
	}
	return f
}

// A record begins with the part that release 0.4.0 reads and overwrites. The rest counts only under a checksum of the whole.
const (
	markHeadSize   = 56
	markDigestSize = len(bayou.Digest{})
)

func (f *markFile) encode(m highwater.Mark) []byte {
	record, _ := binary.Append(nil, binary.BigEndian, m) // fixed-size numbers always encode
	return f.sealed(append(f.sealed(record[:markHeadSize]), record[markHeadSize:]...))
}

// sealed puts the cluster's name under the checksum, so that another cluster's mark doesn't count.
func (f *markFile) sealed(record []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(record), crc32.ChecksumIEEE(append([]byte(f.cluster), record...)))
}

// decode also takes a mark from before folder format 7, which ends before the digest.
func (f *markFile) decode(data []byte) (m highwater.Mark, err error) {
	record := make([]byte, binary.Size(m))
	isSealed := func(size int) bool { return len(data) >= size && bytes.HasPrefix(data, f.sealed(data[:size])) }
	if isSealed(len(record) + crc32.Size) {
		copy(record[markHeadSize:], data[markHeadSize+crc32.Size:])
	}
	for _, size := range []int{markHeadSize, markHeadSize - markDigestSize} {
		if isSealed(size) {
			copy(record, data[:size])
			_, err = binary.Decode(record, binary.BigEndian, &m)
			return m, err
		}
	}
	return m, errors.New("it is damaged, or another cluster's")
}

// load returns the mark, or a zero one if there is none to be trusted.
func (f *markFile) load() (m highwater.Mark) {
	data, err := os.ReadFile(f.path)
	if err == nil {
		m, err = f.decode(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.log.Warn("ignoring the mark, so an old data folder would go unnoticed at this start", "file", f.path, "err", err)
	}
	f.latest.Store(&m)
	return m
}

// set returns at once, and leaves the writing to keepWritten.
func (f *markFile) set(m *highwater.Mark) {
	f.latest.Store(m)
	f.changed.raise()
}

// hurry has the latest mark synced without the usual pause.
func (f *markFile) hurry() { f.hurried.raise() }

func (f *markFile) keepWritten(ctx context.Context) {
	for {
		select {
		case <-f.changed:
			f.write()
		case <-f.hurried:
			f.write()
			f.due.raise()
		case <-ctx.Done():
			return
		}
	}
}

// keepSynced runs apart from keepWritten, so that a slow sync doesn't hold the next mark back.
func (f *markFile) keepSynced(ctx context.Context) {
	for first := true; ; first = false {
		select {
		case <-f.written:
		case <-ctx.Done():
			return
		}
		_ = f.file.Load().Sync() // at worst the mark stays behind
		if first {
			_ = disk.SyncDir(filepath.Dir(f.path)) // the file may be new
		}
		select {
		case <-time.After(markSyncEvery):
		case <-f.due:
		case <-ctx.Done():
			return
		}
	}
}

func (f *markFile) write() {
	if f.path == "" {
		return
	}
	var err error
	file := f.file.Load()
	if file == nil {
		file, err = os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err == nil {
		f.file.Store(file)
		_, err = file.WriteAt(f.encode(*f.latest.Load()), 0)
		f.written.raise()
	}
	if err != nil && !f.failing {
		f.log.Warn("can't write the mark, so an old data folder may go unnoticed at a later start", "err", err)
	}
	f.failing = err != nil
}

// close saves the mark for the last time, with the last commit that the folder has synced.
// keepWritten and keepSynced must have returned.
func (f *markFile) close(synced bayou.Point) {
	m := *f.latest.Load()
	if synced.Commit > m.Commit {
		m.Commit, m.Digest = synced.Commit, synced.Digest
	}
	f.latest.Store(&m)
	f.write()
	if file := f.file.Load(); file != nil {
		_, _ = file.Sync(), file.Close()
	}
}
