package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/long"
	"emberline/internal/store"
)

var authorsCredentials = bayou.NewCredentials(1, "the warrant of Engine 41")

func signedWrites(first, last uint64) []*bayou.Write {
	ws := writesOf(1, first, last)
	for _, w := range ws {
		w.Proof = &bayou.Proof{Credentials: authorsCredentials, Signature: bayou.Signature{1}}
	}
	return ws
}

const waitingWrites = 300

// darkCampsFolder has half of its writes in a table and half in a log, each as a piece of its own.
// They are the odd ones of their stream, so that few syncs make many pieces.
func darkCampsFolder(t *testing.T) string {
	dir := t.TempDir()
	for half := range uint64(2) {
		f := must(open(dir))
		for i := half * waitingWrites / 2; i < (half+1)*waitingWrites/2; i++ {
			f.Tail.Add(signedWrites(2*i+1, 2*i+1))
			if f.Tail.SetNote("latest", fmt.Append(nil, i)); i%10 == 9 {
				must(f.Tail.Flush())
			}
		}
		if f.Tail.SetNote("dropped", []byte("old")); half == 1 {
			f.Tail.DropNote("dropped")
		}
		must(f.Tail.Flush())
		check(f.Close())
	}
	return dir
}

// copyOf also copies an open folder, whose stores delete their obsolete files in the background.
func copyOf(t *testing.T, dir string) string {
	for {
		copied := t.TempDir()
		err := os.CopyFS(copied, os.DirFS(dir))
		if must(os.Stat(dir)); !errors.Is(err, os.ErrNotExist) {
			check(err)
			return copied
		}
	}
}

func TestASalvageKeepsEveryWriteWhoseRecordIsSound(t *testing.T) {
	long.Only(t)
	sound, rng := darkCampsFolder(t), rand.New(rand.NewPCG(1, 0))
	removeAll(spareFiles(sound)) // as if the damage had taken those too
	salvages := 0
	for _, file := range must(os.ReadDir(filepath.Join(sound, "writes"))) {
		whole := must(os.ReadFile(filepath.Join(sound, "writes", file.Name())))
		versions := damaged(rng, whole)
		if kind := filepath.Ext(file.Name()); kind != ".log" && kind != ".sst" {
			versions = versions[:min(5, len(versions))]
		}
		for _, at := range []int{0, len(whole) / 2, max(0, len(whole)-4096)} {
			versions = append(versions, bytes.Clone(whole))
			clear(versions[len(versions)-1][at:min(at+4096, len(whole))]) // a lost sector
		}
		for i, data := range versions {
			if i > 2 && i < len(versions)-3 && !sample(i, 3) {
				continue
			}
			dir := copyOf(t, sound)
			check(os.Remove(filepath.Join(dir, "writes", file.Name())))
			if data != nil {
				writeFile(dir, "writes/"+file.Name(), string(data))
			}
			f := must(open(dir))
			kept := map[uint64]bool{}
			for _, w := range must(f.Tail.Load()) {
				if kept[w.Seq] = true; w.Body != writeNamed(w.Name).Body || *w.Proof.Credentials != *authorsCredentials {
					t.Fatalf("%s, damage %d: found %+v", file.Name(), i, w)
				}
			}
			// In a table, a record's key is in the header of its block.
			needless, allowed := 0, map[string]int{".log": 1, ".sst": 30}[filepath.Ext(file.Name())]
			for seq := uint64(1); seq < 2*waitingWrites; seq += 2 {
				value := store.PackPiece(signedWrites(seq, seq))
				if !kept[seq] && (bytes.Contains(data, value) || !bytes.Contains(whole, value)) {
					needless++
				}
			}
			loss := f.Tail.Loss()
			if needless > allowed || len(kept) < waitingWrites && (loss == nil || loss.Kept != uint64(len(kept))) {
				t.Errorf("%s, damage %d: kept %d writes, and lost %d whose values are sound; it reports %v", file.Name(), i, len(kept), needless, loss != nil)
			}
			if loss != nil {
				salvages++
			}
			check(f.Close())
		}
	}
	if salvages == 0 {
		t.Error("the damage never reached the store")
	}
}

func spoilManifest(dir string) {
	for _, path := range must(filepath.Glob(filepath.Join(dir, "writes", "MANIFEST-*"))) {
		check(os.Truncate(path, 10))
	}
}

func TestASalvageKeepsTheLatestNotesAndItsReportUntilThatIsSeen(t *testing.T) {
	dir := darkCampsFolder(t)
	for n := 1; n <= 2; n++ {
		spoilManifest(dir)
		check(must(open(dir)).Close())
		f := must(open(dir))
		if latest, dropped := f.Tail.Note("latest"), f.Tail.Note("dropped"); string(latest) != fmt.Sprint(waitingWrites-1) || dropped != nil {
			t.Errorf("the notes are %q and %q", latest, dropped)
		}
		check(f.Tend())
		loss := f.Tail.Loss()
		if loss.Aside != fmt.Sprint("writes.damaged.", n) || loss.Kept != waitingWrites || loss.Missing(func(bayou.Stream) uint64 { return 4 }) != waitingWrites-3 {
			t.Errorf("it reports %+v", loss)
		}
		if n == 2 {
			check(os.RemoveAll(filepath.Join(dir, loss.Aside)))
			if check(f.Tend()); f.Tail.Loss() != nil {
				t.Error("the report outlasts the damaged store")
			}
		}
		check(f.Close())
	}
}

func TestASecondSalvageStillCountsWhatTheFirstHasLost(t *testing.T) {
	dir := darkCampsFolder(t)
	spoilManifest(dir)
	f := must(open(dir))
	must(f.Tail.Load())
	f.Tail.Forget(bayou.Vector{1: 2 * waitingWrites}) // as when they have been sent again
	must(f.Tail.Flush())
	check(f.Close())
	check(must(open(dir)).Close())
	spoilManifest(dir)
	f = must(open(dir))
	defer f.Close()
	if loss := f.Tail.Loss(); loss.Missing(func(bayou.Stream) uint64 { return 0 }) != waitingWrites-1 {
		t.Errorf("it has kept %d writes, and knows of %d gaps", loss.Kept, len(loss.Gaps))
	}
}

func TestASalvageThatWasCutShortIsMadeAgain(t *testing.T) {
	dir := usedFolder(t)
	check(os.Rename(filepath.Join(dir, "writes"), filepath.Join(dir, "writes.damaged")))
	checkFolder(t, dir, 3, 10)
}

func TestAFolderWithoutItsWritesKeepsItsHistoryAndSaysSo(t *testing.T) {
	dir := usedFolder(t)
	check(os.RemoveAll(filepath.Join(dir, "writes")))
	checkFolder(t, dir, 0, 10)
	f := must(open(dir))
	defer f.Close()
	if check(f.Tend()); f.Tail.Loss() == nil {
		t.Error("no loss is reported")
	}
}

func FuzzCarving(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x00\x01\x07\x00\x02\x00\x00\x00\x04\x2e\x00\x00\x00" + string(make([]byte, 30)) + "\x04\x01\x01\x02\x03\x04wwww"))
	f.Add([]byte(string(make([]byte, 27)) + "\x02\x00\x00\x00\x02\x06~tally\x00\x01\x01n\x04abcd"))
	f.Fuzz(func(t *testing.T, file []byte) {
		for _, p := range store.Carve(file) {
			if p.Value != nil && !bytes.Equal(store.Put(p.Key, p.Value[:len(p.Value)-4]).Value, p.Value) {
				t.Errorf("found %q without its checksum", p.Key)
			}
		}
	})
}

func TestOneFlippedBitInATableLosesNoWrite(t *testing.T) {
	long.Only(t)
	sound, rng := darkCampsFolder(t), rand.New(rand.NewPCG(1, 0))
	removeAll(spareFiles(sound)) // as if the damage had taken those too
	name := "writes/" + filepath.Base(must(filepath.Glob(filepath.Join(sound, "writes", "*.sst")))[0])
	whole := must(os.ReadFile(filepath.Join(sound, name)))
	for i := range 40 {
		at := 3 * i // in the first block's header
		if i >= 20 {
			at = rng.IntN(len(whole))
		}
		dir, data := copyOf(t, sound), bytes.Clone(whole)
		data[at] ^= 1 << (i % 8)
		writeFile(dir, name, string(data))
		f := must(open(dir))
		if kept := len(must(f.Tail.Load())); kept != waitingWrites {
			t.Errorf("a bit in byte %d costs %d writes", at, waitingWrites-kept)
		}
		check(f.Close())
	}
}
