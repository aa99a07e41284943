package profile

import (
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"emberline/client"
)

func TestOverlappingCallsLoseNothing(t *testing.T) {
	const calls = 8
	file := File{Path: filepath.Join(t.TempDir(), "home", "session"), Bearer: "real"}
	update := func(f File, change func(*Profile)) {
		if err := f.Update(change); err != nil {
			t.Error(err)
		}
	}
	update(file, func(p *Profile) { p.Advance(nil, "first") })
	var running sync.WaitGroup
	for i := range calls {
		running.Go(func() {
			update(file, func(p *Profile) {
				p.Advance([]string{"first"}, strconv.Itoa(i))
				p.Add(Write{Told: client.Result{ID: strconv.Itoa(i)}})
			})
		})
	}
	running.Wait()
	update(File{Path: file.Path, Bearer: "demo"}, func(p *Profile) { p.Advance(p.Session, "other") })

	if p, err := file.Load(); err != nil || len(p.Session) != calls || len(p.Writes) != calls {
		t.Errorf("got %+v, %v", p, err)
	}
}

func TestATokenThatWasReplacedIsNotPutBack(t *testing.T) {
	p := Profile{Session: []string{"lost"}}
	p.Advance([]string{"lost"}, "reset")
	p.Advance([]string{"lost"}, "lost")
	if p.Advance([]string{"reset"}, "reset"); len(p.Session) != 1 || p.Session[0] != "reset" {
		t.Errorf("the session is %q", p.Session)
	}
}

func TestASessionOutlastsTheUseOfManyOtherTokens(t *testing.T) {
	path := filepath.Join(t.TempDir(), "session")
	for i := range 20 {
		if err := (File{Path: path, Bearer: strconv.Itoa(i)}).Update(func(p *Profile) { p.Advance(nil, "seen") }); err != nil {
			t.Fatal(err)
		}
	}
	if p, err := (File{Path: path, Bearer: "0"}).Load(); len(p.Session) != 1 {
		t.Errorf("got %+v, %v", p, err)
	}
}
