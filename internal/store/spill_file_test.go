package store

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// fillSpillFile puts a few pieces' worth in a spill file, reads all of it back, and returns the first place.
func fillSpillFile(t *testing.T, s *SpillFile, tag string) uint64 {
	item := func(i int) string { return strings.Repeat(fmt.Sprint(tag, i), i%500) }
	var places []uint64
	for i := range 1000 {
		places = append(places, s.Put([]byte(item(i))))
		if places[i] == 0 || s.Get(places[i]) != item(i) || s.Get(places[i/2]) != item(i/2) {
			t.Errorf("%s: item %d or %d came back wrong", tag, i, i/2)
		}
	}
	for writing := true; writing; time.Sleep(time.Millisecond) {
		s.mu.Lock()
		writing = s.writing
		s.mu.Unlock()
	}
	return places[0]
}

func TestASpillFileGivesBackWhatWasPut(t *testing.T) {
	dir := t.TempDir()
	s := newSpillFile(&room{dir: dir})
	var users sync.WaitGroup
	for _, tag := range []string{"a", "b", "c"} {
		users.Go(func() { fillSpillFile(t, s, tag) })
	}
	if users.Wait(); len(s.unwritten) >= spillFilePiece {
		t.Errorf("%d bytes are still in memory", len(s.unwritten))
	}
	s.file.Close() // as in a crash
	s = newSpillFile(&room{dir: dir})
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("the next start leaves %v", left)
	}
	fillSpillFile(t, s, "d")
	s.close()
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("closing leaves %v", left)
	}
}

func TestASpillFileKeepsWhatTheDiskRefuses(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "not yet")
	s := newSpillFile(&room{dir: dir})
	defer s.close()
	first := fillSpillFile(t, s, "a")
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	if fillSpillFile(t, s, "b"); len(s.unwritten) >= spillFilePiece || s.Get(first) != "" {
		t.Errorf("%d bytes are still in memory", len(s.unwritten))
	}
}

func TestASpillFileLeavesTheReserveAlone(t *testing.T) {
	s := newSpillFile(&room{dir: t.TempDir()})
	defer s.close()
	s.room.reserve.Store(math.MaxUint64)
	if fillSpillFile(t, s, "a"); s.written > 0 {
		t.Errorf("it has taken %d bytes", s.written)
	}
	s.room.reserve.Store(0)
	if fillSpillFile(t, s, "b"); len(s.unwritten) >= spillFilePiece {
		t.Errorf("%d bytes are still in memory", len(s.unwritten))
	}
}

func TestADamagedSpillFileGivesNoAnswer(t *testing.T) {
	for name, damage := range map[string]func(*os.File) error{
		"cut short": func(f *os.File) error { return f.Truncate(2) },
		"zeroed":    func(f *os.File) error { _, err := f.WriteAt(make([]byte, 4096), 0); return err },
	} {
		var heard error
		s := newSpillFile(&room{dir: t.TempDir()})
		s.room.lost.Store(new(func(err error) { heard = err }))
		first := fillSpillFile(t, s, "a")
		if err := damage(s.file); err != nil {
			t.Fatal(err)
		}
		defer s.close()
		func() {
			defer func() {
				if err, _ := recover().(error); !errors.Is(err, ErrSpillFileLost) || heard != err {
					t.Errorf("%s: the read ended with %v", name, err)
				}
			}()
			s.Get(first)
		}()
	}
}
