package store

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes a damaged record in its manifest, or in the last 32 KiB of its write-ahead
// log, for one that a crash tore, and opens without what follows. That would silently
// lose acknowledged writes. Two checks catch it: a tally inside the store shows batches
// missing from the middle, and a witness beside it shows batches missing from the end.

// A tally is merged into tallyKey by every batch. Batches are numbered from 1, so their
// count equals the highest number only if none is missing.
type tally struct{ count, highest uint64 }

const tallyKey = "~tally" // after the keys of a Tail and a History

var tallyMerger = &pebble.Merger{
	Name: "emberline.tally",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		t := new(tally)
		return t, t.MergeNewer(value)
	},
}

func (t tally) encode() []byte { return appendNumbers(nil, t.count, t.highest) }

func (t *tally) MergeNewer(value []byte) error {
	var o tally
	if err := readNumbers(value, &o.count, &o.highest); err != nil {
		return err
	}
	t.count, t.highest = t.count+o.count, max(t.highest, o.highest)
	return nil
}

func (t *tally) MergeOlder(value []byte) error { return t.MergeNewer(value) }

func (t *tally) Finish(bool) ([]byte, io.Closer, error) { return t.encode(), nil, nil }

// countBatches returns the number of batches in db, or an error if any has been lost.
func countBatches(db *pebble.DB, files vfs.FS, dir string) (uint64, error) {
	var t tally
	value, closer, err := db.Get([]byte(tallyKey))
	if err == nil {
		err = errors.Join(t.MergeNewer(value), closer.Close())
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return 0, err
	}
	witnessed, _, err := readWitness(files, dir)
	if err != nil {
		return 0, err
	}
	if written := max(t.highest, witnessed); t.count != written {
		return 0, corruptf("%d batches were written, but %d are there", written, t.count)
	}
	return t.count, nil
}

// A witness is a small file with the number of the last durable batch. It is written
// after each sync but is not synced itself, which would double the cost of a Flush. So
// after a power cut it may be behind, or torn, and then it proves less; it is never ahead.
//
// A second record follows, with that number again and the last batch in the copy of the notes. Release 0.3.1
// overwrites only the first, so two different numbers show that the copy may be out of date.
type witness struct{ file vfs.File }

const (
	witnessName = "WITNESS"
	witnessSize = 12 // of the first record: a number and its checksum
)

func openWitness(files vfs.FS, dir string) (*witness, error) {
	file, err := files.OpenReadWrite(files.PathJoin(dir, witnessName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &witness{file}, nil
}

func (w *witness) record(batches, notesAt uint64) error {
	first, second := put(witnessName, appendNumbers(nil, batches)), put(witnessName, appendNumbers(nil, batches, notesAt))
	_, err := w.file.WriteAt(append(first.Value, second.Value...), 0)
	return err
}

func (w *witness) close() error { return errors.Join(w.file.Sync(), w.file.Close()) }

// readWitness also returns the last batch that may have changed a note. Both are zero if the witness is missing or torn.
func readWitness(files vfs.FS, dir string) (batches, notesAt uint64, err error) {
	file, err := files.Open(files.PathJoin(dir, witnessName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, 0, nil
	}
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	value, err := io.ReadAll(io.LimitReader(file, 2*witnessSize+8))
	if err != nil {
		return 0, 0, err
	}
	split := min(len(value), witnessSize)
	first, torn := verify(Pair{witnessName, value[:split]})
	if torn != nil {
		return 0, 0, nil
	}
	err = readNumbers(first.Value, &batches)
	var again uint64
	if second, _ := verify(Pair{witnessName, value[split:]}); readNumbers(second.Value, &again, &notesAt) != nil || again != batches {
		notesAt = batches
	}
	return batches, notesAt, err
}
