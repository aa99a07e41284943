package store_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"emberline/internal/long"
	"emberline/internal/store"
)

// salvagedNotes damages a closed folder, and returns the notes "kept" and "dropped" as a salvage leaves them.
func salvagedNotes(t *testing.T, dir string) string {
	t.Helper()
	spoilManifest(dir)
	f := must(open(dir))
	defer f.Close()
	kept, loss := f.Tail.Note("kept"), f.Tail.Loss()
	if loss == nil || strings.Contains(loss.Cause, "notes") != (kept == nil) {
		t.Errorf("the note is %q, and the salvage reports %+v", kept, loss)
	}
	return fmt.Sprintf("%s/%s", kept, f.Tail.Note("dropped"))
}

func setOldNotes(f *store.Folder) {
	f.Tail.SetNote("kept", []byte("old"))
	f.Tail.SetNote("dropped", []byte("old"))
	must(f.Tail.Flush())
}

func setLatestNotes(f *store.Folder) {
	f.Tail.SetNote("kept", []byte("latest"))
	f.Tail.DropNote("dropped")
	must(f.Tail.Flush())
}

func folderWithChangedNotes(t *testing.T) string {
	dir := t.TempDir()
	f := must(open(dir))
	setOldNotes(f)
	setLatestNotes(f)
	check(f.Close())
	return dir
}

// A compaction sets Pebble's sequence numbers to zero and drops deletions, while old values lie behind the end of a reused log.
func TestASalvageKeepsNotesThatWereCompacted(t *testing.T) {
	long.Only(t)
	dir, seq := t.TempDir(), uint64(0)
	f := must(open(dir))
	sync := func(writes uint64) {
		f.Tail.Add(signedWrites(seq+1, seq+writes))
		seq += writes
		must(f.Tail.Flush())
	}
	for range 400 { // a rush fills each log far
		sync(100)
		setOldNotes(f)
	}
	setLatestNotes(f)
	for range 12000 { // single writes fill a memtable with fewer bytes of log, so the old ends stay
		sync(1)
	}
	check(f.Close())
	if got := salvagedNotes(t, dir); got != "latest/" {
		t.Errorf("the notes are %s", got)
	}
}

func TestASalvageKeepsANoteWhoseLastRecordIsDamaged(t *testing.T) {
	dir := folderWithChangedNotes(t)
	for _, path := range must(filepath.Glob(filepath.Join(dir, "writes", "*.log"))) {
		spoilt := strings.NewReplacer("latest", "LATEST", "\x00\x08ndropped", "\x00\x08nDROPPED").Replace(string(must(os.ReadFile(path))))
		check(os.WriteFile(path, []byte(spoilt), 0o600))
	}
	if got := salvagedNotes(t, dir); got != "latest/" {
		t.Errorf("the notes are %s", got)
	}
}

func TestADamagedCopyOfTheNotesGivesNoOldOne(t *testing.T) {
	sound, name := folderWithChangedNotes(t), "writes/"+store.NotesCopyName
	whole := must(os.ReadFile(filepath.Join(sound, name)))
	for at := 0; at < len(whole); at += 7 {
		flipped := bytes.Clone(whole)
		flipped[at] ^= 4
		for _, data := range [][]byte{flipped, whole[:at]} {
			dir := copyOf(t, sound)
			if writeFile(dir, name, string(data)); salvagedNotes(t, dir) != "/" {
				t.Errorf("damage at byte %d of %d leaves a note", at, len(data))
			}
		}
	}
	writeFile(sound, name, string(whole)+string(whole[:9]))
	if got := salvagedNotes(t, sound); got != "latest/" {
		t.Errorf("with a torn frame at the end the notes are %s", got)
	}
}

func TestTheCopyOfTheNotesStaysSmall(t *testing.T) {
	dir := t.TempDir()
	f := must(open(dir))
	for range 40 {
		f.Tail.SetNote("dropped", make([]byte, 64<<10))
		must(f.Tail.Flush())
	}
	setLatestNotes(f)
	check(f.Close())
	if size := must(os.Stat(filepath.Join(dir, "writes", store.NotesCopyName))).Size(); size > 512<<10 || salvagedNotes(t, dir) != "latest/" {
		t.Errorf("it has %d bytes, or has lost a change", size)
	}
}

// Release 0.3.1 changes the store and the witness's first record, and leaves the copy as it was.
func TestNotesThatAnEarlierReleaseHasChangedAreNotUndone(t *testing.T) {
	dir := t.TempDir()
	read := func(name string) string { return string(must(os.ReadFile(filepath.Join(dir, "writes", name)))) }
	f := must(open(dir))
	setOldNotes(f)
	copied, witness := read(store.NotesCopyName), read(store.WitnessName)
	setLatestNotes(f)
	check(f.Close())
	writeFile(dir, "writes/"+store.NotesCopyName, copied)
	writeFile(dir, "writes/"+store.WitnessName, read(store.WitnessName)[:12]+witness[12:])

	if got := salvagedNotes(t, copyOf(t, dir)); got != "/" {
		t.Errorf("a salvage at the first start after that gives the notes %s", got)
	}
	f = must(open(dir))
	f.Tail.Add(signedWrites(1, 1))
	must(f.Tail.Flush())
	check(f.Close())
	if got := salvagedNotes(t, dir); got != "latest/" {
		t.Errorf("a later salvage gives the notes %s", got)
	}
}

// Release 0.3.1 makes no copy of the notes.
func TestASalvageTakesTheNotesFromTheStoreIfTheDamageHasMissedThem(t *testing.T) {
	dir := darkCampsFolder(t)
	check(os.Remove(filepath.Join(dir, "writes", store.NotesCopyName)))
	table := must(filepath.Glob(filepath.Join(dir, "writes", "*.sst")))[0]
	data := must(os.ReadFile(table))
	data[len(data)/2] ^= 1
	check(os.WriteFile(table, data, 0o600))
	f := must(open(dir))
	defer f.Close()
	if latest, dropped := f.Tail.Note("latest"), f.Tail.Note("dropped"); f.Tail.Loss() == nil || string(latest) != fmt.Sprint(waitingWrites-1) || dropped != nil {
		t.Errorf("the notes are %q and %q, and the report is %v", latest, dropped, f.Tail.Loss() != nil)
	}
}
