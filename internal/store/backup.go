package store

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"emberline/internal/disk"
)

// A backup is a series of frames: the folder's label, then one for each pair, which holds the
// number of its store, the length of its key, the key and the value.
//
// It is not a Pebble checkpoint, because that is written through the store's own file system,
// where any failure to write halts the store. A full backup disk must not stop a replica.

const restoreBatchBytes = 4 << 20

// Backup passes add the frames of all that is durable, while the folder stays in use.
func (f *Folder) Backup(add func(frame []byte) error) error {
	// A write leaves the tail only once its commit is durable. So with the tail frozen
	// first, every acknowledged write is in at least one of the two.
	writes, err := f.stores[writesStore].freeze()
	if err != nil {
		return asWritesDamage(err)
	}
	defer writes.release()
	history, err := f.stores[historyStore].freeze()
	if err != nil {
		return asDamage(err)
	}
	defer history.release()

	label, _ := json.Marshal(f.label) // strings and numbers always encode
	if err := add(label); err != nil {
		return err
	}
	if err := writes.emit(writesStore, add); err != nil {
		return asWritesDamage(err)
	}
	return asDamage(history.emit(historyStore, add))
}

// frozen is a store as it was at one moment. The store can't close until it is released.
type frozen struct {
	*folderStore
	it *pebble.Iterator
}

func (s *folderStore) freeze() (frozen, error) {
	s.reading.RLock()
	kv := s.kv
	kv.closing.RLock()
	db := kv.db
	it, err := guarded(kv.guard, func() (*pebble.Iterator, error) {
		if db == nil {
			return nil, errClosed
		}
		return db.NewIter(&pebble.IterOptions{UpperBound: []byte(tallyKey)})
	})
	if err != nil {
		kv.closing.RUnlock()
		s.reading.RUnlock()
	}
	return frozen{s, it}, err
}

// release ignores the iterator's error, which emit has reported.
func (z frozen) release() {
	_, _ = unlessHalted(z.kv.guard, func() (struct{}, error) { return struct{}{}, z.it.Close() })
	z.kv.closing.RUnlock()
	z.reading.RUnlock()
}

func (z frozen) emit(store storeKind, add func([]byte) error) error {
	for step := z.it.First; ; step = z.it.Next {
		frame, err := guarded(z.kv.guard, func() ([]byte, error) {
			if !step() {
				return nil, z.it.Error()
			}
			value, err := z.it.ValueAndErr()
			if err == nil {
				_, err = verify(Pair{string(z.it.Key()), value})
			}
			frame := binary.AppendUvarint([]byte{byte(store)}, uint64(len(z.it.Key())))
			return append(append(frame, z.it.Key()...), value...), err
		})
		if err != nil || frame == nil {
			return err
		}
		if err := add(frame); err != nil {
			return err
		}
	}
}

// Restore makes a data folder in dir, which must be unused, from the frames that next
// returns until io.EOF. Every stored block must pass the vetter.
func Restore(dir, cluster, replica string, next func() ([]byte, error), vetter Vetter) error {
	want := label{Format: folderFormat, Cluster: cluster, Replica: replica}
	first, err := next()
	if err != nil {
		return err
	}
	if _, err := want.check(first); err != nil {
		return fmt.Errorf("the folder in the backup %w", err)
	}
	if err := checkRestorable(dir); err != nil {
		return err
	}
	lock, err := lockFolder(dir)
	if err != nil {
		return fmt.Errorf("data folder %s: %w", dir, err)
	}
	defer lock.Close()
	history := historyStore.in(dir)
	if err := errors.Join(os.MkdirAll(history, 0o700), os.WriteFile(filepath.Join(history, restoredName), nil, 0o600), disk.SyncDir(history)); err != nil {
		return err
	}
	// The label comes last, so a restore that is cut short leaves a folder that no replica opens.
	if err = restoreStores(dir, next); err == nil {
		err = vetHistory(dir, vetter)
	}
	if err != nil {
		return fmt.Errorf("%w; empty %s before you try again", err, dir)
	}
	if err := errors.Join(inspectWrites(dir), inspectHistory(dir)); err != nil {
		return err
	}
	// It must not pass through the name of an unfinished folder's label, or a start would empty the stores.
	if err := disk.Replace(filepath.Join(dir, labelName), want.write); err != nil {
		return err
	}
	syncParents(dir)
	return nil
}

// restoredName is an empty file in a history that has come from a backup, and has not been used
// since. It lies there because an operator may take the history alone.
const restoredName = "RESTORED"

// NoteIfRestored lets note record in the tail, once and durably, that the history has come from a backup.
func (f *Folder) NoteIfRestored(note func(t *Tail, at time.Time)) error {
	path := filepath.Join(historyStore.in(f.dir), restoredName)
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	note(f.Tail, info.ModTime())
	if _, err := f.Tail.Flush(); err != nil {
		return err
	}
	return os.Remove(path)
}

func checkRestorable(dir string) error {
	for _, name := range []string{labelName, newLabelName} {
		if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
			return fmt.Errorf("%s is already a data folder, and may hold writes that exist nowhere else; move it aside", dir)
		}
	}
	return checkUnused(dir)
}

func restoreStores(dir string, next func() ([]byte, error)) (err error) {
	var stores [storeCount]*pebbleKV
	for kind := range storeCount {
		if stores[kind], err = kind.open(dir); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, stores[kind].Close()) }()
	}
	var batches [storeCount][]Edit
	commit := func() error {
		defer clear(batches[:])
		return errors.Join(stores[historyStore].Commit(batches[historyStore]), stores[writesStore].Commit(batches[writesStore]))
	}
	for size := 0; ; {
		frame, err := next()
		if err == io.EOF {
			return commit()
		}
		if err != nil {
			return err
		}
		store, edit, err := readPair(frame)
		if err != nil {
			return err
		}
		if store == historyStore && strings.HasPrefix(edit.Key, key(summaryPrefix)) {
			continue // no seal covers it, and a false one would hide commits from streams
		}
		batches[store] = append(batches[store], edit)
		if size += len(frame); size >= restoreBatchBytes {
			if size, err = 0, commit(); err != nil {
				return err
			}
		}
	}
}

func readPair(frame []byte) (store storeKind, e Edit, err error) {
	in := bytes.NewBuffer(frame)
	kind, _ := in.ReadByte() // without it there is no length either
	size, err := binary.ReadUvarint(in)
	if store = storeKind(kind); err != nil || store >= storeCount || size >= uint64(in.Len()) {
		return 0, Edit{}, errors.New("the backup holds a frame that is no pair")
	}
	e.Key = string(in.Next(int(size)))
	e.Value = in.Bytes()
	_, err = verify(Pair{e.Key, e.Value})
	return store, e, err
}
