package rebase

import (
	"math"
	"testing"
	"time"

	"emberline/internal/bayou"
)

// A homecoming is a camp's tail over time, with a clock and replays that are only reckoned.
type homecoming struct {
	from, rate int // the backlog's commits begin to come after this many seconds, at so many a second
	fresh      int // writes that the camp makes each second, which commit at three times that pace after the backlog
}

// play returns how long the backlog's last result stays hidden, and how many writes are replayed.
func (h homecoming) play() (hidden time.Duration, replayed int) {
	const backlog, tick, each = 200_000, 10 * time.Millisecond, 5 * time.Microsecond
	var p Schedule
	from := time.Duration(h.from) * time.Second
	end := from + backlog*time.Second/time.Duration(h.rate)
	made := func(perSecond int, d time.Duration) int { return int(max(d, 0).Seconds() * float64(perSecond)) }
	for now, shown := tick, 0; ; now += tick {
		committed := min(made(h.rate, now-from), backlog) + made(3*h.fresh, now-end)
		s := Staleness{Each: each, Arrived: made(h.fresh, now-p.freshAt), Tentative: backlog + made(h.fresh, now) - committed, Settled: committed - shown, CatchingUp: true, Ready: true}
		if s.Tentative <= bayou.BlockEntriesMax { // the head is shown
			return max(now-end, 0), replayed
		}
		if p.Watch(now, s.Tentative, s.Tentative); !p.Due(now, s) {
			continue
		}
		replayed, shown = replayed+s.Tentative, committed
		p = Schedule{freshAt: now + time.Duration(s.Tentative)*each}
		p.builtAt = p.freshAt
		if committed >= backlog {
			return p.freshAt - end, replayed
		}
	}
}

func TestResultsAreShownSoonAfterABacklogCommitsAndAtLittleCost(t *testing.T) {
	for name, c := range map[string]struct {
		homecoming
		hiddenMax   time.Duration
		replayedMax int
	}{
		"a good link":              {homecoming{from: 7, rate: 100_000, fresh: 100}, 0, 0},
		"nothing missed":           {homecoming{from: 1, rate: 25_000, fresh: 100}, 0, 0},
		"a slow machine":           {homecoming{from: 30, rate: 10_000, fresh: 50}, 0, 0},
		"a thin link":              {homecoming{from: 170, rate: 5_000, fresh: 100}, 5 * time.Second, 800_000},
		"a thin link, a busy camp": {homecoming{from: 170, rate: 5_000, fresh: 500}, 20 * time.Second, 1_200_000},
	} {
		if hidden, replayed := c.play(); hidden > c.hiddenMax || replayed > c.replayedMax {
			t.Errorf("%s: results were hidden for %v, and %d writes replayed", name, hidden, replayed)
		}
	}
}

func TestAReturnOfManyCampsSetsOffNoRebase(t *testing.T) {
	const backlog, perSecond, tick = 20_000, 2000, 10 * time.Millisecond
	var p Schedule
	for now, settled := tick, 0; backlog-settled > 3000; now += tick {
		settled = int(max(now-6*time.Second, 0).Seconds() * perSecond)
		s := Staleness{Each: 5 * time.Microsecond, Tentative: backlog - settled, Settled: settled, CatchingUp: now < 8*time.Second, Ready: true}
		if p.Watch(now, s.Tentative, s.Tentative); p.Due(now, s) {
			t.Fatalf("one is due after %v, with %+v", now, s)
		} else if !p.Due(now+time.Minute, s) {
			t.Fatalf("none would ever come if the return stalled after %v", now)
		}
	}
}

func TestABacklogIsRebasedLessOftenOnACrowdedMachine(t *testing.T) {
	const each, backlog = 5 * time.Microsecond, 20_000
	for _, c := range []struct{ slowed, took, rest time.Duration }{
		{rest: 700 * time.Millisecond}, {slowed: 10 * each, rest: 7 * time.Second}, {took: time.Second, rest: 7 * time.Second}, {took: time.Hour, rest: 21 * time.Second},
	} {
		p, s := Schedule{took: c.took}, Staleness{Each: each, Slowed: c.slowed, Tentative: backlog, Ready: true}
		if p.Due(c.rest-1, s) || !p.Due(c.rest, s) {
			t.Errorf("%+v: it rests for another time", c)
		}
	}
}

// firstDue returns how old a view gets while it falls short as the function says.
func firstDue(p Schedule, at func(now time.Duration) Staleness) (now time.Duration) {
	for ; now < time.Hour; now += 100 * time.Millisecond {
		s := at(now)
		if p.Watch(now, s.Tentative, s.Tentative); p.Due(now, s) {
			break
		}
	}
	return now
}

func TestNoReasonToWaitKeepsAViewForOverAMinute(t *testing.T) {
	const each, backlog = 5 * time.Microsecond, 200_000
	for name, at := range map[string]func(time.Duration) Staleness{
		"the log is far behind": func(time.Duration) Staleness {
			return Staleness{Each: each, Tentative: backlog, CatchingUp: true, Ready: true}
		},
		"a backlog commits on a crowded machine": func(now time.Duration) Staleness {
			left := int(backlog * math.Pow(0.99, now.Seconds()))
			return Staleness{Each: each, Slowed: 14 * each, Tentative: left, Settled: backlog - left, Ready: true}
		},
		"a replay is costly": func(time.Duration) Staleness {
			return Staleness{Each: 20 * each, Tentative: backlog, Ready: true}
		},
		"a voter's replay is costly": func(time.Duration) Staleness {
			return Staleness{Each: 20 * each, Tentative: backlog, Ready: true, OwnOnly: true}
		},
	} {
		hub := firstDue(Schedule{builtAt: 1}, at)
		led := firstDue(Schedule{builtAt: 1}, func(now time.Duration) Staleness {
			s := at(now)
			s.Led = true
			return s
		})
		replay := max(at(led).Each, at(led).Slowed) * time.Duration(at(led).Tentative)
		if hub >= led || (led+replay).Truncate(time.Second) > time.Minute {
			t.Errorf("%s: a hub waits for %v, and a replica that follows it for %v and a replay of %v", name, hub, led, replay)
		}
	}
}

func TestACommitThatComesAsARebaseBeginsIsShownWithinAMinute(t *testing.T) {
	const began, replay = time.Hour, 10 * time.Second
	var p Schedule
	p.Begin(began)
	p.Fresh(began+replay-time.Millisecond, true)
	p.End(began + replay)
	if !p.Due(began+time.Minute-replay, Staleness{Each: replay / 200_000, Tentative: 200_000, CatchingUp: true, Ready: true, Led: true}) {
		t.Error("the next replay begins too late for that")
	}
}

func TestWritesThatComeWhileAViewWaitsDoNotKeepItWaiting(t *testing.T) {
	for _, had := range []int{0, 3000, 60_000} {
		age := firstDue(Schedule{builtAt: 1}, func(now time.Duration) Staleness {
			arrived := int(now / time.Millisecond)
			return Staleness{Each: 5 * time.Microsecond, Tentative: had + arrived, Arrived: arrived, CatchingUp: true, Ready: true}
		})
		if age > 10*time.Second {
			t.Errorf("with %d writes, and 1,000 more each second, the view stands for %v", had, age)
		}
	}
}
