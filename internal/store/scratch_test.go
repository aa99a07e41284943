package store

import (
	"bytes"
	"math"
	"path/filepath"
	"runtime"
	"testing"
	"time"
)

func TestAScratchKeepsJustTheFilesThatCanStillBeRead(t *testing.T) {
	dir := t.TempDir()
	f, err := Open(dir, "cluster", "replica", 0)
	if err != nil {
		t.Fatal(err)
	}
	expectFiles := func(want int) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			runtime.GC()
			if files, _ := filepath.Glob(filepath.Join(dir, spillFilePrefix+"*")); len(files) == want {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("there are %d files, not %d", len(files), want)
			}
		}
	}
	scratch, large := f.NewScratch(), bytes.Repeat([]byte("abc"), scratchSpillFileBytes/3+1)
	first, second := scratch(large), scratch(large[1:2*spillFilePiece])
	expectFiles(2)
	f.SetReserve(math.MaxUint64)
	withoutRoom := f.NewScratch()(large)
	if expectFiles(2); withoutRoom() != string(large) || first() != string(large) {
		t.Error("an item that takes several places has changed")
	}
	if expectFiles(1); second() != string(large[1:2*spillFilePiece]) {
		t.Error("the second item has changed")
	}
	if err := f.Close(); err != nil {
		t.Fatal(err)
	}
	expectFiles(0)
	runtime.KeepAlive(second)
}
