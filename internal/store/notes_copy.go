package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A notesCopy is a plain file with a Tail's notes, which only a salvage reads. A damaged store can't say which
// value of a note was the last, or whether that one is lost. See journal/salvage.md.
//
// The file is a series of frames, each with a length, a batch's number, the notes that the batch changed, and a
// checksum. The first has all the notes. Release 0.3.1 ignores the file, so each opening of the store starts it anew.
type notesCopy struct {
	files vfs.FS
	dir   string

	file        vfs.File // nil if it must be started anew
	size, first int      // of the file, and of its first frame
	batch       uint64   // of its last frame
}

const (
	notesCopyName = "NOTES"
	// notesCopySlack is how far the file may grow beyond twice its first frame, before it is started anew.
	notesCopySlack = 256 << 10
)

func isNote(key string) bool { return key != "" && key[0] == notePrefix }

// record makes the copy durable as of a batch that has been committed. all returns the notes that the store has now.
// It can be tried again if it fails.
func (c *notesCopy) record(batch uint64, edits []Edit, all func() ([]Pair, error)) (err error) {
	var notes []Pair
	for _, e := range edits {
		if isNote(e.Key) {
			notes = append(notes, Pair{e.Key, e.Value})
		}
	}
	switch {
	case c.file == nil || c.size > 2*c.first+notesCopySlack:
		if notes, err = all(); err == nil {
			err = c.startAnew(batch, notes)
		}
	case len(notes) > 0:
		err = c.append(batch, notes)
	}
	if err != nil {
		_ = c.close() // err says more
	}
	return err
}

func (c *notesCopy) startAnew(batch uint64, notes []Pair) (err error) {
	path := c.files.PathJoin(c.dir, notesCopyName)
	if err := c.close(); err != nil {
		return err
	}
	if c.file, err = c.files.Create(path+".new", vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	c.size = 0
	if err := errors.Join(c.append(batch, notes), c.close()); err != nil { // Windows renames no open file
		return err
	}
	c.first = c.size
	if err := c.files.Rename(path+".new", path); err != nil {
		return err
	}
	dir, err := c.files.OpenDir(c.dir)
	if err != nil {
		return err
	}
	if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
		return err
	}
	c.file, err = c.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	return err
}

func appendCounted(b, item []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(item))), item...)
}

// append takes values with their checksums, so an empty one is a deletion.
func (c *notesCopy) append(batch uint64, notes []Pair) error {
	content := binary.LittleEndian.AppendUint64(nil, batch)
	for _, p := range notes {
		content = appendCounted(appendCounted(content, []byte(p.Key)), p.Value)
	}
	frame := appendCounted(nil, put(notesCopyName, content).Value)
	if _, err := c.file.WriteAt(frame, int64(c.size)); err != nil {
		return err
	}
	c.size, c.batch = c.size+len(frame), batch
	return c.file.SyncData()
}

func (c *notesCopy) close() (err error) {
	if c.file != nil {
		err, c.file = c.file.Close(), nil
	}
	return err
}

// readNotesCopy returns the notes of the store in dir by their keys. It returns nil if the copy is missing or is behind the
// witness, because it is damaged too or release 0.3.1 has written to the store since. No note is better than an old one.
func readNotesCopy(files vfs.FS, dir string) (map[string][]byte, error) {
	data, err := readAroundBadSectors(files, files.PathJoin(dir, notesCopyName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	notes, batch := map[string][]byte{}, uint64(0)
	for in := (cursor{data: data}); ; {
		frame, err := verify(Pair{notesCopyName, in.counted()})
		if err != nil {
			break // at the end, or at a frame that a crash has torn
		}
		content := cursor{data: frame.Value}
		for batch = content.number(8); !content.bad; {
			key := string(content.counted())
			if note, dropped := verify(Pair{key, content.counted()}); dropped == nil {
				notes[key] = slices.Clone(note.Value)
			} else {
				delete(notes, key)
			}
		}
	}
	if _, due, _ := readWitness(files, dir); batch == 0 || batch < due { // a witness that can't be read proves nothing
		return nil, nil
	}
	return notes, nil
}
