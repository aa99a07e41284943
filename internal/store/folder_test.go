package store_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"emberline/internal/bayou"
	"emberline/internal/store"
)

func open(dir string) (*store.Folder, error) { return store.Open(dir, "cascades", "voter-1", 100) }

// usedFolder returns a closed folder with 3 tentative writes and 10 commits.
func usedFolder(t *testing.T) string {
	dir := filepath.Join(t.TempDir(), "not", "yet")
	f := must(open(dir))
	f.Tail.Add(writesOf(1, 1, 3))
	must(f.Tail.Flush())
	appendFull(f.History, 1, 10, 4)
	flush(f.History)
	check(f.Close())
	return dir
}

func checkFolder(t *testing.T, dir string, writes int, commits bayou.CSN) {
	t.Helper()
	f := must(open(dir))
	if ws, last := must(f.Tail.Load()), must(replay(t, f.History)); len(ws) != writes || last != commits {
		t.Errorf("%d writes and %d commits, want %d and %d", len(ws), last, writes, commits)
	}
	check(f.Close())
}

// fingerprints describes every file under dir.
func fingerprints(dir string) map[string]string {
	files := map[string]string{}
	check(filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		files[path] = ""
		if err == nil && !e.IsDir() && e.Name() != "LOCK" { // which Windows will not let us read
			files[path] = fmt.Sprint(must(e.Info()).ModTime(), sha256.Sum256(must(os.ReadFile(path))))
		}
		return err
	}))
	return files
}

func writeFile(dir, name, text string) {
	check(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
}

func damageLog(dir, name string) {
	logs := must(filepath.Glob(filepath.Join(dir, name, "*.log")))
	path := logs[len(logs)-1]
	data := must(os.ReadFile(path))
	data[40] ^= 1
	check(os.WriteFile(path, data, 0o600))
}

func TestAFolderKeepsWhatWasFlushed(t *testing.T) {
	dir := usedFolder(t)
	checkFolder(t, dir, 3, 10)
	checkFolder(t, dir, 3, 10)
	if must(store.FreeBytes(dir)) == 0 {
		t.Error("no free bytes")
	}
}

func TestEmptyAndUnfinishedFoldersAreEmptyReplicas(t *testing.T) {
	checkFolder(t, t.TempDir(), 0, 0)

	dir := t.TempDir()
	writeFile(dir, "emberline.json.new", `{"form`)
	check(os.Mkdir(filepath.Join(dir, "writes"), 0o700))
	writeFile(dir, "writes/MANIFEST-000001", "torn")
	checkFolder(t, dir, 0, 0)
}

func TestARefusedFolderIsLeftUntouched(t *testing.T) {
	label := func(text string) func(*testing.T, string) {
		return func(_ *testing.T, dir string) { writeFile(dir, "emberline.json", text) }
	}
	for _, c := range []struct {
		says  string
		spoil func(t *testing.T, dir string)
	}{
		{"in use", func(t *testing.T, dir string) {
			f := must(open(dir))
			t.Cleanup(func() { check(f.Close()) })
			if store.SetHistoryAside(dir) == nil {
				t.Error("set aside a history that is in use")
			}
		}},
		{"another cluster", label(`{"format": 6, "cluster": "sierra", "replica": "voter-1"}`)},
		{"another replica", label(`{"format": 6, "cluster": "cascades", "replica": "voter-2"}`)},
		{"format 99, from a later release", label(`{"format": 99, "cluster": {}}`)},
		{"format 5, from before release 0.1.0", label(`{"format": 5, "cluster": "cascades", "replica": "voter-1"}`)},
		{"emberline.json is damaged", func(_ *testing.T, dir string) {
			writeFile(dir, "emberline.json", `{"form`)
			writeFile(dir, "emberline.copy", `{"form`)
		}},
		{"not an Emberline folder", func(_ *testing.T, dir string) {
			check(errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)))
			writeFile(dir, "thesis.txt", "mine")
		}},
		{"no emberline.json", func(_ *testing.T, dir string) { check(os.Remove(filepath.Join(dir, "emberline.json"))) }},
		{"history is damaged", func(_ *testing.T, dir string) {
			damageLog(dir, "writes")
			damageLog(dir, "history")
		}},
		{"history is damaged", func(_ *testing.T, dir string) { damageLog(dir, "history") }},
	} {
		t.Run(c.says, func(t *testing.T) {
			dir := usedFolder(t)
			c.spoil(t, dir)
			read := fingerprints
			if c.says == "in use" { // its user may write and delete files meanwhile
				read = func(string) (none map[string]string) { return none }
			}
			before := read(dir)
			_, err := open(dir)
			if err == nil || !strings.Contains(err.Error(), c.says) || errors.Is(err, store.ErrDamaged) != (c.says == "history is damaged") {
				t.Errorf("got %v", err)
			}
			if after := read(dir); !maps.Equal(before, after) {
				t.Errorf("the folder changed from %v to %v", before, after)
			}
		})
	}
}

func TestSettingHistoryAsideSavesTheTentativeWrites(t *testing.T) {
	dir := usedFolder(t)
	for range 2 {
		damageLog(dir, "history")
		if _, err := open(dir); !errors.Is(err, store.ErrDamaged) {
			t.Fatalf("got %v", err)
		}
		check(store.SetHistoryAside(dir))
		checkFolder(t, dir, 3, 0)

		f := must(open(dir))
		appendFull(f.History, 1, 10, 4)
		flush(f.History)
		check(f.Close())
	}
	if copies := must(filepath.Glob(filepath.Join(dir, "history?*"))); len(copies) != 1 {
		t.Errorf("kept %v", copies)
	}
}

// Windows can't rename a folder in which any file is open, so it could not set that history aside.
func TestADamagedHistoryLeavesNoFileOpen(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	sound := usedFolder(t)
	check(must(open(sound)).Close()) // which turns its log into a table
	for _, file := range must(os.ReadDir(filepath.Join(sound, "history"))) {
		for harm, apply := range map[string]func(string) error{
			"missing": os.Remove,
			"empty":   func(path string) error { return os.Truncate(path, 0) },
			"garbled": func(path string) error {
				return os.WriteFile(path, bytes.Repeat([]byte{7}, len(must(os.ReadFile(path)))), 0o600)
			},
		} {
			dir := t.TempDir()
			check(os.CopyFS(dir, os.DirFS(sound)))
			check(apply(filepath.Join(dir, "history", file.Name())))
			if f, err := open(dir); err == nil {
				check(f.Close())
			}
			for _, fd := range must(filepath.Glob("/proc/self/fd/*")) {
				if target, _ := os.Readlink(fd); strings.HasPrefix(target, dir) {
					t.Errorf("with %s %s, %s stays open", file.Name(), harm, target)
				}
			}
		}
	}
}

func TestAClosedFolderReturnsErrors(t *testing.T) {
	f := must(open(usedFolder(t)))
	check(errors.Join(f.Close(), f.Close()))
	f.Tail.Add(writesOf(1, 4, 4))
	if _, err := f.Tail.Flush(); err == nil {
		t.Error("flushed")
	}
	if _, err := f.History.Read(1); err == nil || errors.Is(err, store.ErrDamaged) {
		t.Errorf("read: %v", err)
	}
}

// BenchmarkOpenLongTail restarts on the worst tail: 200,000 pieces of one write each.
func BenchmarkOpenLongTail(b *testing.B) {
	dir := b.TempDir()
	f := must(open(dir))
	for seq := uint64(1); seq <= 1000; seq++ {
		for stream := range bayou.Stream(200) {
			f.Tail.Add(writesOf(stream, seq, seq))
		}
		must(f.Tail.Flush())
	}
	check(f.Close())
	for b.Loop() {
		f := must(open(dir))
		must(f.Tail.Load())
		check(f.Close())
	}
}

// FuzzLabelAndWitness replaces the two files of a folder that Pebble doesn't read.
func FuzzLabelAndWitness(f *testing.F) {
	f.Add([]byte(`{"format":5,"cluster":"c","replica":"r"}`), store.Put(store.WitnessName, make([]byte, 8)).Value)
	f.Fuzz(func(t *testing.T, label, witness []byte) {
		dir := t.TempDir()
		check(os.WriteFile(filepath.Join(dir, store.LabelName), label, 0o600))
		check(os.WriteFile(filepath.Join(dir, store.WitnessName), witness, 0o600))
		_, _, _ = store.ReadWitness(vfs.Default, dir) // must not panic
		if f, err := store.Open(dir, "c", "r", 10); err == nil && (f.Close() != nil || f.Tail.Loss() == nil) {
			t.Fatal("a labelled folder opened without its tentative writes, and without a word")
		}
	})
}

func TestADamagedLabelIsMendedFromItsCopy(t *testing.T) {
	dir := usedFolder(t)
	sound := string(must(os.ReadFile(filepath.Join(dir, store.LabelName))))
	for _, damaged := range []string{"", sound[:20], strings.Replace(sound, "voter-1", "voter-3", 1)} {
		writeFile(dir, store.LabelName, damaged)
		if checkFolder(t, dir, 3, 10); string(must(os.ReadFile(filepath.Join(dir, store.LabelName)))) != sound {
			t.Errorf("%q was not mended", damaged)
		}
	}
}

func TestTheRemedyForADamagedLabelKeepsEverything(t *testing.T) {
	dir := usedFolder(t)
	sound := string(must(os.ReadFile(filepath.Join(dir, store.LabelName))))
	for i := range len(sound) {
		damaged := []byte(sound)
		damaged[i] ^= 1
		writeFile(dir, store.LabelName, string(damaged))
		check(os.RemoveAll(filepath.Join(dir, "emberline.copy"))) // as in a folder of release 0.3.0
		f, err := open(dir)
		if err == nil && strings.Contains(string(damaged), `"format":6`) { // it passes for an earlier release's, and is replaced
			if check(f.Close()); string(must(os.ReadFile(filepath.Join(dir, store.LabelName)))) != sound {
				t.Fatalf("%s was not replaced", damaged)
			}
			continue
		}
		_, line, found := strings.Cut(fmt.Sprint(err), "with the line ")
		if !found || line != strings.TrimSpace(sound) {
			t.Fatalf("%s is answered with %v", damaged, err)
		}
		writeFile(dir, store.LabelName, line)
	}
	checkFolder(t, dir, 3, 10)
}

// BenchmarkFlush saves single writes as for an acknowledgement, and thousands at once as a voter does in a return. All but
// the last hundred flushes commit meanwhile.
func BenchmarkFlush(b *testing.B) {
	for _, size := range []uint64{1, 4000} {
		b.Run(fmt.Sprint(size, " writes"), func(b *testing.B) {
			f, n, tended := must(open(b.TempDir())), uint64(0), time.Now()
			defer f.Close()
			ws := writesOf(1, 1, size)
			for _, w := range ws {
				w.Body = strings.Repeat(w.Body, 2) + "Engine 41 wants a tender near the Ridge fire, or else any within 20 km"
			}
			for ; b.Loop(); n++ {
				for i, w := range ws {
					w.Seq = n*size + uint64(i) + 1
				}
				f.Tail.Add(ws)
				f.Tail.Forget(bayou.Vector{1: (max(n, 100) - 100) * size})
				if must(f.Tail.Flush()); time.Since(tended) > time.Second {
					check(f.Tend())
					tended = time.Now()
				}
			}
		})
	}
}
