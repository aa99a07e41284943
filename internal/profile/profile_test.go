package profile

import (
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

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

func TestARestoredProfileGivesNoIDAgain(t *testing.T) {
	began := time.Date(2027, time.August, 3, 12, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		rows              int
		written, restored time.Time
	}{
		"a minute after an import":    {10_000, began.Add(time.Hour), began.Add(time.Hour + time.Minute)},
		"with one a little behind":    {1, began.Add(-5 * time.Minute), began.Add(-4 * time.Minute)},
		"with a clock that is behind": {1, began.AddDate(-1, 0, 0), began.AddDate(-1, 0, 1)},
	} {
		var p Profile
		p.NextID("e41", "token", began)
		backup, given := p, map[string]bool{}
		for range c.rows {
			given[p.NextID("e41", "token", c.written)] = true
		}
		if id := backup.NextID("e41", "token", c.restored); given[id] {
			t.Errorf("%s, it gives %s again", name, id)
		}
	}
}

// Only a counter of up to 11 digits shows which of two changes came first.
func TestCountersRiseAndStayShort(t *testing.T) {
	var p Profile
	var last Profile
	now := time.Date(2027, time.August, 3, 12, 0, 0, 0, time.UTC)
	for _, days := range []int{0, 0, 1, -400, 0, 1, 900, 900, 0} {
		now = now.AddDate(0, 0, days)
		p.NextID("e41", "token", now)
		if same := p.Client == last.Client; p.Counter < 1 || p.Counter >= 1e11 || same && p.Counter <= last.Counter || !same && last.Client != "" && days < 900 {
			t.Fatalf("%d days after %s:%d it gives %s:%d", days, last.Client, last.Counter, p.Client, p.Counter)
		}
		last = p
	}
}

// Only the CLIENT puts an edit after one whose answer was lost.
func TestAFlatBatteryCostsNoClient(t *testing.T) {
	var p Profile
	now := time.Date(2027, time.August, 3, 12, 0, 0, 0, time.UTC)
	p.NextID("e41", "token", now)
	for _, clock := range []time.Time{time.Unix(60, 0), now.Add(time.Hour), now.AddDate(50, 0, 0), now.Add(2 * time.Hour)} {
		last := p
		if id := p.NextID("e41", "token", clock); p.Client != last.Client || p.Counter <= last.Counter {
			t.Errorf("at %v, %s follows %s", clock, id, last.lastID())
		}
	}
}

func TestAReadingIsNeverOlderThanBothClocksSay(t *testing.T) {
	then := time.Date(2027, 8, 3, 10, 0, 0, 0, time.UTC)
	r := Reading{Now: then, Uptime: time.Hour.Milliseconds()}
	for _, c := range []struct {
		what               string
		wall, uptime, want time.Duration
	}{
		{"the clocks agree", 2 * time.Hour, 3 * time.Hour, 2*time.Hour - time.Second},
		{"the wall clock was put forward", 5 * time.Hour, 3 * time.Hour, 2*time.Hour - time.Second},
		{"it was put back", -time.Hour, 3 * time.Hour, 0},
		{"the machine has just rebooted", 2 * time.Hour, time.Minute, 0},
		{"the file is at a machine that has long been on", time.Minute, 900 * time.Hour, 59 * time.Second},
	} {
		if got := r.Age(then.Add(c.wall), c.uptime); got != c.want {
			t.Errorf("%s: got %v, want %v", c.what, got, c.want)
		}
	}
	if got := (&Reading{Now: then}).Age(then.Add(time.Hour), 3*time.Hour); got != 0 {
		t.Errorf("a reading of an earlier release is %v old", got)
	}
}
