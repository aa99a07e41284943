package store_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"emberline/internal/bayou"
)

func spareFiles(dir string) []string {
	return must(filepath.Glob(filepath.Join(dir, "writes", "*.spare")))
}

func removeAll(paths []string) {
	for _, path := range paths {
		check(os.Remove(path))
	}
}

// keptBySpare salvages a copy of a folder whose store has lost all its logs and tables.
func keptBySpare(t *testing.T, dir string) []*bayou.Write {
	dir = copyOf(t, dir)
	removeAll(must(filepath.Glob(filepath.Join(dir, "writes", "*.log"))))
	removeAll(must(filepath.Glob(filepath.Join(dir, "writes", "*.sst"))))
	f := must(open(dir))
	defer f.Close()
	return must(f.Tail.Load())
}

func TestDamageToEitherCopyLosesNothingAndIsReported(t *testing.T) {
	sound, rng := darkCampsFolder(t), rand.New(rand.NewPCG(1, 0))
	for _, pattern := range []string{"*.log", "*.sst", "*.spare"} {
		paths := must(filepath.Glob(filepath.Join(sound, "writes", pattern)))
		name, whole := "writes/"+filepath.Base(paths[len(paths)-1]), must(os.ReadFile(paths[len(paths)-1]))
		for how, harm := range map[string]func([]byte) []byte{
			"a bit":            func(b []byte) []byte { b[rng.IntN(len(b)/2)] ^= 8; return b },
			"the first sector": func(b []byte) []byte { clear(b[:4096]); return b },
			"the second half":  func(b []byte) []byte { return b[:len(b)/2] },
		} {
			dir := copyOf(t, sound)
			writeFile(dir, name, string(harm(bytes.Clone(whole))))
			f := must(open(dir))
			if kept := len(must(f.Tail.Load())); kept != waitingWrites || f.Tail.Loss() == nil {
				t.Errorf("%s of %s: %d writes are kept, and the report is %v", how, name, kept, f.Tail.Loss() != nil)
			}
			if check(f.Close()); len(keptBySpare(t, dir)) != waitingWrites {
				t.Errorf("%s of %s: the salvaged writes have no second copy", how, name)
			}
		}
	}
}

// An earlier release neither makes a second copy, nor deletes one.
func TestWritesThatAnEarlierReleaseSavedGetTheirSecondCopy(t *testing.T) {
	dir := darkCampsFolder(t)
	stale := copyOf(t, dir)
	f := must(open(dir))
	f.Tail.Forget(bayou.Vector{1: 2 * waitingWrites})
	must(f.Tail.Flush())
	f.Tail.Add(signedWrites(1001, 6000))
	must(f.Tail.Flush())
	check(f.Close())
	removeAll(spareFiles(dir))
	for _, path := range spareFiles(stale) {
		writeFile(dir, "writes/"+filepath.Base(path), string(must(os.ReadFile(path))))
	}

	f = must(open(dir))
	defer f.Close()
	f.SetReserve(math.MaxUint64)
	if check(f.Tend()); slices.Max(spareFiles(dir)) > filepath.Join(dir, "writes", filepath.Base(slices.Max(spareFiles(stale)))) {
		t.Error("a new copy takes of the reserve")
	}
	f.SetReserve(0)
	check(f.Tend())
	if kept := keptBySpare(t, dir); len(kept) != 5000 || kept[0].Seq != 1001 || f.Tail.Loss() != nil {
		t.Errorf("the second copy has %d writes, and the report is %v", len(kept), f.Tail.Loss())
	}
}

func TestAPowerCutThatTearsTheSecondCopyIsNoDamage(t *testing.T) {
	dir := t.TempDir()
	f := must(open(dir))
	defer f.Close()
	f.Tail.Add(signedWrites(1, 100))
	must(f.Tail.Flush())
	check(f.Tend())
	synced := len(must(os.ReadFile(spareFiles(dir)[0])))
	f.Tail.Add(signedWrites(101, 200))
	must(f.Tail.Flush())
	for at, isDamage := range map[int]bool{synced - 1: true, synced: false} {
		cut := copyOf(t, dir)
		data := must(os.ReadFile(spareFiles(cut)[0]))
		data[at] ^= 1
		check(os.WriteFile(spareFiles(cut)[0], data, 0o600))
		after := must(open(cut))
		if check(after.Tend()); (after.Tail.Loss() != nil) != isDamage {
			t.Errorf("a fault at byte %d, with %d synced, is reported as %v", at, synced, after.Tail.Loss())
		}
		if check(after.Close()); len(keptBySpare(t, cut)) != 200 {
			t.Errorf("after a fault at byte %d the second copy is not made whole", at)
		}
	}
}

func TestTheSecondCopyStaysInProportionToTheBacklog(t *testing.T) {
	dir := t.TempDir()
	f := must(open(dir))
	const rounds = 40
	for n := uint64(1); n <= rounds; n++ {
		passing := writesOf(2, n, n)
		body := make([]byte, 300<<10)
		must(rand.NewChaCha8([32]byte{}).Read(body)) // which does not shrink
		passing[0].Body = string(body)
		f.Tail.Add(append(passing, signedWrites(n, n)...)) // the latter never commits
		f.Tail.Forget(bayou.Vector{2: n - 1})
		must(f.Tail.Flush())
		check(f.Tend())
	}
	var size int64
	for _, path := range spareFiles(dir) {
		size += must(os.Stat(path)).Size()
	}
	if check(f.Close()); size > 3<<20 {
		t.Errorf("it has %d bytes", size)
	}
	if kept := keptBySpare(t, dir); kept[rounds-1].Name != (bayou.Name{Stream: 1, Seq: rounds}) {
		t.Errorf("it lacks some of the writes that wait")
	}

	f = must(open(dir))
	f.Tail.Forget(bayou.Vector{1: rounds, 2: rounds})
	must(f.Tail.Flush())
	if check(f.Close()); len(spareFiles(dir)) != 0 {
		t.Errorf("%v outlast their writes", spareFiles(dir))
	}
}

func TestDamageToBothCopiesOfABatchCostsOneRunAndNamesIt(t *testing.T) {
	const count, run = 4000, 256
	dir, batch := t.TempDir(), signedWrites(1, count)
	for i, w := range batch {
		if w.Proof.Before[0], w.Proof.Before[1] = byte(i), byte(i>>8); (i+1)%run != 0 && i+1 < count {
			w.Proof.Signature = bayou.Signature{}
		}
	}
	copy(batch[5*run+9].Proof.Before[:], "the damage goes here")
	f := must(open(dir))
	f.Tail.Add(batch)
	must(f.Tail.Flush())
	check(f.Close())
	for _, path := range must(filepath.Glob(filepath.Join(dir, "writes", "*"))) {
		check(os.WriteFile(path, bytes.ReplaceAll(must(os.ReadFile(path)), []byte("damage goes"), []byte("DAMAGE GOES")), 0o600))
	}
	f = must(open(dir))
	defer f.Close()
	if kept := len(must(f.Tail.Load())); kept != count-run {
		t.Errorf("%d writes are lost", count-kept)
	}
	where := f.Tail.Loss().Whereabouts(func(bayou.Stream) uint64 { return 5 * run })
	if want := `256 between "` + batch[5*run-1].ID + `" and "` + batch[6*run].ID + `"`; where != want {
		t.Errorf("it names %s, and not %s", where, want)
	}
}
