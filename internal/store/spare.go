package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A spare is a second copy of a Tail's writes and credentials, in plain files beside the store's own. A salvage reads
// both, so damage loses a write only if it hits both. See journal/second-copy-of-waiting-writes.md.
//
// A Flush appends to it, but neither syncs it nor fails with it. Whatever has no copy, because of a failure, a power
// cut or an earlier release, gets one from the store when the spare is next tended.
type spare struct {
	files vfs.FS
	dir   string

	mu       sync.Mutex
	uncopied spans
	parts    []*spareFile
	next     int      // the number of the next file
	open     vfs.File // that of last, or nil
	last     *spareFile
}

// A spareFile is a series of records, each a key and a stored value with their lengths. Its name has its number, and
// how many of its bytes are synced. A fault in those is damage, whereas a power cut may have torn the rest.
type spareFile struct {
	number, synced, size int
	failed               bool  // its records are to move to another
	live                 spans // what it has that the store still has
}

const (
	spareExt       = ".spare"
	spareName      = "%06d-%d" + spareExt
	spareFileBytes = 1 << 20
	// A full file is rewritten once under one in so many of its bytes are live. That bounds the spare by the backlog.
	spareWasteMax = 4
)

func (f *spareFile) name() string { return fmt.Sprintf(spareName, f.number, f.synced) }

// spans are by the start of a key, up to its stream. The store deletes such a group's keys from the lowest up.
type spans map[string]span

type span struct {
	first, last string
	bytes       int // an upper bound
}

const groupKeyBytes = 1 + 8

func (s spans) add(p Pair) {
	old := s[p.Key[:groupKeyBytes]]
	s[p.Key[:groupKeyBytes]] = span{min(cmp.Or(old.first, p.Key), p.Key), max(old.last, p.Key), old.bytes + len(p.Key) + len(p.Value)}
}

func (s spans) bytes() (n int) {
	for _, span := range s {
		n += span.bytes
	}
	return n
}

// isCopied reports whether a key is that of a piece or of credentials.
func isCopied[T string | []byte](key T) bool {
	return len(key) == groupKeyBytes+16 && key[0] == piecePrefix || len(key) == groupKeyBytes+8 && key[0] == credentialsPrefix
}

// carveSpare finds a file's sound records. It returns how many bytes come before the first fault.
func carveSpare(file []byte, found func(Pair)) (sound int) {
	for at := 0; at < len(file); {
		c := cursor{data: file[at:]}
		if key, value := c.counted(), c.counted(); !isCopied(key) || !isSound(Pair{string(key), value}) {
			at++
		} else {
			if found(Pair{string(key), value}); sound == at {
				sound += int(c.at)
			}
			at += int(c.at)
		}
	}
	return sound
}

// readSpare passes on the records of the spare in dir, and returns its files. Damage is errCorrupt.
func readSpare(files vfs.FS, dir string, found func(*spareFile, Pair)) (parts []*spareFile, err error) {
	names, err := files.List(dir)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		f := &spareFile{live: spans{}}
		if _, err := fmt.Sscanf(name, spareName, &f.number, &f.synced); err != nil || name != f.name() {
			continue
		}
		data, err := readAroundBadSectors(files, files.PathJoin(dir, name))
		if err != nil {
			return nil, err
		}
		if f.size = carveSpare(data, func(p Pair) { found(f, p) }); f.size < f.synced {
			return nil, corruptf("the second copy in %s is damaged at byte %d", name, f.size)
		}
		f.failed, parts = f.size < len(data), append(parts, f)
	}
	return parts, nil
}

// load finds out which of the store's records have a copy, and where. It writes nothing.
func (s *spare) load(kv KV) (err error) {
	places := map[string]*spareFile{}
	if s.parts, err = readSpare(s.files, s.dir, func(f *spareFile, p Pair) { places[p.Key] = f }); err != nil {
		return err
	}
	for _, f := range s.parts {
		s.next = max(s.next, f.number+1)
	}
	s.uncopied = spans{}
	for p, err := range scan(kv, key(credentialsPrefix), key(piecePrefix+1)) {
		if f := places[p.Key]; err != nil {
			return err
		} else if f != nil {
			f.live.add(p)
		} else if isCopied(p.Key) {
			s.uncopied.add(p)
		}
	}
	return nil
}

// record follows a batch that the store has committed. Its deletions come before its new records.
func (s *spare) record(edits []Edit) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var fresh []Pair
	deleted := map[string]string{} // the highest key of each group
	for _, e := range edits {
		if e.Value != nil && isCopied(e.Key) {
			fresh = append(fresh, Pair{e.Key, e.Value})
		} else if e.Value == nil && len(e.Key) >= groupKeyBytes {
			deleted[e.Key[:groupKeyBytes]] = max(deleted[e.Key[:groupKeyBytes]], e.Key, e.End)
		}
	}
	for group, upTo := range deleted {
		for _, f := range append(s.parts, &spareFile{live: s.uncopied}) {
			if f.live[group].last <= upTo {
				delete(f.live, group)
			}
		}
	}
	if s.append(fresh) != nil {
		for _, p := range fresh {
			s.uncopied.add(p)
		}
	}
}

func (s *spare) append(pairs []Pair) (err error) {
	if len(pairs) == 0 {
		return nil
	}
	if s.last == nil {
		s.last = &spareFile{number: s.next, live: spans{}}
		s.parts, s.next = append(s.parts, s.last), s.next+1
	}
	f := s.last
	if s.open == nil {
		s.open, err = s.files.OpenReadWrite(s.path(f), vfs.WriteCategoryUnspecified)
	}
	var data []byte
	for _, p := range pairs {
		data = appendCounted(appendCounted(data, []byte(p.Key)), p.Value)
	}
	if err == nil {
		_, err = s.open.WriteAt(data, int64(f.size))
	}
	if err == nil {
		for _, p := range pairs {
			f.live.add(p)
		}
		f.size += len(data)
	}
	if err != nil || f.size >= spareFileBytes {
		s.release()
		s.last = nil
	}
	return err
}

func (s *spare) path(f *spareFile) string { return s.files.PathJoin(s.dir, f.name()) }

func (s *spare) release() {
	if s.open != nil {
		_, s.open = s.open.Close(), nil // a sync finds any failure
	}
}

// renew gives a copy to what has none, and empties the files that are mostly dead, for as long as hasRoom.
// It fails only if the store can't be read.
func (s *spare) renew(kv KV, hasRoom func() bool) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	due := []spans{s.uncopied}
	for _, f := range s.parts {
		if f.failed || f != s.last && f.live.bytes()*spareWasteMax < f.size {
			due = append(due, f.live)
		}
	}
	for _, from := range due {
		for _, group := range slices.Sorted(maps.Keys(from)) {
			for rest := from[group]; ; {
				if !hasRoom() {
					return nil
				}
				pairs, err := kv.Scan(rest.first, rest.last+"\x00", scanPairsMax)
				if err != nil || s.append(pairs) != nil {
					return err
				} else if len(pairs) < scanPairsMax {
					break
				}
				rest.first = pairs[len(pairs)-1].Key + "\x00"
				from[group] = rest
			}
			delete(from, group)
		}
	}
	return nil
}

// settle deletes the files that are dead, and syncs the others. It holds up no Flush, and only one may run at a time.
func (s *spare) settle() {
	s.mu.Lock()
	parts := slices.Clone(s.parts)
	s.mu.Unlock()
	for _, f := range parts {
		s.mu.Lock()
		dead, size, inUse, failed := len(f.live) == 0, f.size, f == s.last, f.failed
		s.mu.Unlock()
		if dead && !inUse {
			if err := s.files.Remove(s.path(f)); err == nil || errors.Is(err, fs.ErrNotExist) {
				s.mu.Lock()
				s.parts = slices.DeleteFunc(s.parts, func(other *spareFile) bool { return other == f })
				s.mu.Unlock()
			}
		} else if !dead && !failed && size > f.synced {
			s.sync(f, size)
		}
	}
}

func (s *spare) sync(f *spareFile, size int) {
	file, err := s.files.OpenReadWrite(s.path(f), vfs.WriteCategoryUnspecified)
	if err == nil {
		info, failed := file.Stat()
		if err = errors.Join(failed, file.SyncData(), file.Close()); err == nil && info.Size() < int64(size) {
			err = fs.ErrNotExist // somebody has deleted it
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.release() // Windows renames no open file
	if err == nil {
		err = s.files.Rename(s.path(f), s.path(&spareFile{number: f.number, synced: size}))
	}
	if f.failed = err != nil; !f.failed {
		f.synced = size
	} else if f == s.last {
		s.last = nil
	}
}

func (s *spare) close() {
	s.release()
	s.last = nil
	s.settle()
}
