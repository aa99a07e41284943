package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"emberline/internal/bayou"
	"emberline/internal/disk"
)

// Tentative writes may exist nowhere else, so a damaged store of them is salvaged: every record whose
// own checksum holds, there or in the spare, goes into a new store, and the old one is kept beside it. See journal/salvage.md.

// ErrWritesDamaged reports damage that was met in the tentative writes of an open folder. Close the
// folder, call CondemnWrites, and open it again.
var ErrWritesDamaged = errors.New("the tentative writes are damaged")

func asWritesDamage(err error) error {
	if errors.Is(err, errCorrupt) {
		return fmt.Errorf("%w: %w", ErrWritesDamaged, err)
	}
	return err
}

// CondemnWrites has the next Open salvage the tentative writes, even if they look sound: a start doesn't read what has been
// deleted, whereas a compaction does. It leaves the folder as a salvage that was cut short would, which takes no room.
func CondemnWrites(dir string) error { return setWritesAside(dir) }

// salvageWrites returns the content of a store to take the damaged one's place. It changes no file.
func salvageWrites(dir string, cause error) ([]Edit, error) {
	source := writesStore.in(dir)
	if !exists(source) {
		source = filepath.Join(dir, writesAsideName) // where a salvage that was cut short has left it
	}
	records, err := carveStore(vfs.Default, source)
	if err != nil {
		return nil, fmt.Errorf("salvaging its tentative writes: %w", err)
	}
	notes, err := readNotesCopy(vfs.Default, source)
	if err != nil {
		return nil, fmt.Errorf("salvaging its notes: %w", err)
	}
	if notes == nil {
		if notes = notesInStore(source); notes == nil {
			cause = fmt.Errorf("%w; the notes beside the writes are lost too", cause)
		}
	}
	maps.Copy(records, notes)
	edits, pieces := usable(records)
	loss := lossAmong(pieces)
	loss.inherit(dir, records[key(notePrefix)+lossNote])
	loss.Cause, loss.Aside = cause.Error(), nextAsideName(dir)
	note, _ := json.Marshal(loss) // strings and numbers always encode
	return append(edits, put(key(notePrefix)+lossNote, note)), nil
}

// notesInStore returns the notes of a damaged store that still has every batch and can read them all, and otherwise nil.
func notesInStore(dir string) map[string][]byte {
	notes := map[string][]byte{}
	if inspectPebble(vfs.Default, dir, writesStore, func(kv KV) error {
		for p, err := range scan(kv, key(notePrefix), key(notePrefix+1)) {
			if err != nil {
				return err
			}
			notes[p.Key] = p.Value
		}
		return nil
	}) != nil {
		return nil
	}
	return notes
}

// carveStore returns the sound writes and credentials by their keys, without their checksums.
//
// Those never change, so their order doesn't matter. It heeds no deletion: one has no checksum, and a write that
// comes back does no harm, just as when a crash undoes a Forget.
func carveStore(files vfs.FS, dir string) (map[string][]byte, error) {
	names, err := files.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	values := map[string][]byte{}
	found := func(stored Pair) {
		if p, err := verify(stored); err == nil && p.Key != "" && !isNote(p.Key) {
			values[p.Key] = p.Value
		}
	}
	for _, name := range names {
		if carve := carvers[filepath.Ext(name)]; carve != nil {
			data, err := readAroundBadSectors(files, files.PathJoin(dir, name))
			if err != nil {
				return nil, err
			}
			carve(data, found)
		}
	}
	return values, nil
}

// readAroundBadSectors leaves zeros where the disk has lost a part of the file.
func readAroundBadSectors(files vfs.FS, path string) ([]byte, error) {
	const sectorSize = 4 << 10
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	for at := 0; at < len(data); at += sectorSize {
		_, err := file.ReadAt(data[at:min(at+sectorSize, len(data))], int64(at))
		if err != nil && err != io.EOF && !isCorruption(err) {
			return nil, err
		}
	}
	return data, nil
}

// usable returns the edits that store all records but the writes which can't be passed on, for
// lack of their credentials or of the signature that ends their run. It also returns the pieces among them.
func usable(records map[string][]byte) (edits []Edit, pieces []foundPiece) {
	keys := slices.Sorted(maps.Keys(records))
	credentials, starts := map[bayou.CredentialsID]*bayou.Credentials{}, map[bayou.Name]bool{}
	for _, k := range keys {
		switch k[0] {
		case notePrefix:
			edits = append(edits, put(k, records[k]))
		case credentialsPrefix, spareCredentialsPrefix:
			if p, err := parseCredentials(Pair{k, records[k]}); err == nil && credentials[p.ID] == nil {
				credentials[p.ID] = p
				edits = append(edits, putCredentials(credentialsPrefix, p), putCredentials(spareCredentialsPrefix, p))
			}
		}
	}
	for _, k := range slices.Backward(keys) {
		if k[0] != piecePrefix {
			continue
		}
		ws, _ := unpackPiece(records[k], credentials) // what fails is a gap, and is counted as that
		for len(ws) > 0 {
			if last := ws[len(ws)-1]; last.EndsRun() || starts[bayou.Name{Stream: last.Stream, Seq: last.Seq + 1}] {
				edits, pieces = append(edits, put(pieceOf(ws).key(), packPiece(ws))), append(pieces, foundPiece{pieceOf(ws), ws[0].ID, last.ID})
				starts[ws[0].Name] = true
				break
			}
			ws = ws[:len(ws)-1]
		}
	}
	slices.SortFunc(pieces, func(a, b foundPiece) int {
		return cmp.Or(cmp.Compare(a.stream, b.stream), cmp.Compare(a.first, b.first))
	})
	return edits, pieces
}

// setWritesAside makes way for a salvaged store. Even if nothing is left of the old one, a folder
// stands for it, since deleting that is how an operator ends the alarm.
func setWritesAside(dir string) error {
	aside := filepath.Join(dir, writesAsideName)
	if !exists(writesStore.in(dir)) {
		return errors.Join(os.MkdirAll(aside, 0o700), disk.SyncDir(dir))
	}
	return errors.Join(disk.Rename(writesStore.in(dir), aside), disk.SyncDir(dir))
}

func nextAsideName(dir string) string {
	for n := 1; ; n++ {
		if name := fmt.Sprint(writesAsideName, ".", n); !exists(filepath.Join(dir, name)) {
			return name
		}
	}
}

// numberWritesAside renames a damaged store once another has taken its place, so that it is not salvaged again.
func numberWritesAside(dir string) error {
	aside := filepath.Join(dir, writesAsideName)
	if !exists(aside) || !exists(writesStore.in(dir)) {
		return nil
	}
	if err := disk.SyncDir(dir); err != nil { // the new store must be there first
		return err
	}
	return errors.Join(disk.Rename(aside, filepath.Join(dir, nextAsideName(dir))), disk.SyncDir(dir))
}
