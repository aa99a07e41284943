package topology

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
)

// An office is a Sharer with sites that take two seconds to move, and with a log that is only numbers.
type office struct {
	Sharer
	name  string
	sites []Site
	pace  func(sites int) int // bytes a second for each hungry site
	lag   time.Duration
}

type offices struct {
	all   []*office
	now   time.Duration
	moves int
}

func newOffices(hungry bool, sites ...int) *offices {
	w := new(offices)
	for i, n := range sites {
		o := &office{name: fmt.Sprint("v", i+1), pace: func(int) int { return 1 << 20 }}
		for range n {
			o.sites = append(o.sites, Site{Share: new(Share), Movable: true, Hungry: hungry, Current: !hungry})
		}
		w.all = append(w.all, o)
	}
	return w
}

func (w *offices) pass(long time.Duration) {
	for end := w.now + long; w.now < end; {
		w.now += tick
		for _, o := range w.all {
			var others []Colleague
			for _, c := range w.all {
				if c != o {
					others = append(others, Colleague{c.name, c.Load()})
				}
			}
			for i := range o.sites {
				o.sites[i].Sent += uint64(o.pace(len(o.sites)) / int(time.Second/tick))
			}
			if o.Watch(w.now, bayou.CSN(max(w.now-o.lag, 0)), bayou.CSN(w.now), others); o.Due(w.now) {
				o.Review(w.now, true, o.sites, others)
			}
			o.sites = slices.DeleteFunc(o.sites, w.moved)
		}
	}
}

func (w *offices) moved(s Site) bool {
	i := slices.IndexFunc(w.all, func(o *office) bool { return o.name == s.Refer })
	if i < 0 || w.now-s.referredAt < 2*time.Second {
		return false
	}
	s.Share, s.Sent = new(Share), 0
	w.all[i].sites, w.moves = append(w.all[i].sites, s), w.moves+1
	return true
}

func (w *offices) shares() (sites []int) {
	for _, o := range w.all {
		sites = append(sites, len(o.sites))
	}
	return sites
}

func TestVotersEvenOutTheirSitesAndMoveFewTwice(t *testing.T) {
	for _, before := range [][]int{{1000, 1000, 0}, {2000, 0, 0, 0, 0}, {19, 10, 10, 19, 0}, {58, 0}} {
		w, all, needed := newOffices(false, before...), 0, 0
		for _, n := range before {
			all += n
		}
		mean := all / len(before)
		for _, n := range before {
			needed += max(n-mean, 0)
		}
		w.pass(90 * time.Second)
		if slices.Max(w.shares()) > mean+max(unevenMin, mean/unevenShare) || w.moves > needed+needed/8 {
			t.Errorf("%v became %v in %d moves", before, w.shares(), w.moves)
		}
		moves := w.moves
		if w.pass(2 * restFor); w.moves != moves {
			t.Errorf("from %v, %d sites moved after that", before, w.moves-moves)
		}
	}
}

func TestNoSiteIsMovedThatWouldLoseByItOrWouldNotHeed(t *testing.T) {
	catchingUp, uploading := newOffices(true, 40, 10, 0), newOffices(false, 40, 10, 0)
	for i := range uploading.all[0].sites {
		uploading.all[0].sites[i].Movable = false
	}
	for _, w := range []*offices{catchingUp, uploading, newOffices(false, 2, 0, 0)} {
		before := w.shares()
		if w.pass(time.Minute); w.moves > 0 {
			t.Errorf("%v became %v", before, w.shares())
		}
	}
}

func TestNoSiteIsMovedAtTheEndOfAReturn(t *testing.T) {
	w := newOffices(true, 40, 10, 0)
	w.pass(time.Minute)
	for i := range w.all[0].sites {
		w.all[0].sites[i].Hungry, w.all[0].sites[i].Current = false, true
	}
	if w.pass(currentFor - ReviewEvery); w.moves > 0 {
		t.Errorf("%d have been", w.moves)
	}
	if w.pass(currentFor); w.moves == 0 {
		t.Error("nor is any later")
	}
}

func TestAVoterThatFeedsSlowlyGivesUpSitesUntilItNoLongerDoes(t *testing.T) {
	for what, c := range map[string]struct {
		pace func(sites int) int
		kept int
	}{
		"a starved processor": {func(int) int { return 100 << 10 }, 0},
		"a thin uplink":       {func(sites int) int { return 4 << 20 / max(sites, 4) }, 10},
	} {
		w := newOffices(true, 20, 20, 20)
		w.all[0].pace = c.pace
		if w.pass(time.Minute); len(w.all[0].sites) != c.kept || w.moves != 20-c.kept {
			t.Errorf("with %s the shares are %v after %d moves", what, w.shares(), w.moves)
		}
	}
}

func TestAVoterThatHasLaggedTakesItsPartOfTheQueuesWithoutARest(t *testing.T) {
	w := newOffices(true, 330, 330, 330)
	w.pass(time.Minute)
	lagging := w.all[0]
	lagging.lag = 2 * time.Second
	if w.pass(lagLastsWithMany); lagging.Overloaded() {
		t.Fatal("hundreds of sites leave it for a short lag")
	}
	if w.pass(time.Second); !lagging.Overloaded() {
		t.Fatal("it is not overloaded")
	}
	for i, o := range w.all[1:] {
		o.sites = append(o.sites, lagging.sites[165*i:][:165]...)
		for k := range o.sites {
			o.sites[k].Queues = k >= 32
		}
	}
	lagging.sites, lagging.lag = nil, 0
	if w.pass(overloadLasts); w.moves > 0 {
		t.Errorf("%d have moved to a voter that is overloaded", w.moves)
	}
	if w.pass(25 * time.Second); len(lagging.sites) < 270 || w.moves > 330 {
		t.Errorf("the shares are %v after %d moves", w.shares(), w.moves)
	}
}

func TestHundredsOfSitesAreNotAllSentToTheOnlyOtherVoter(t *testing.T) {
	for sites, want := range map[int]bool{29: true, 500: false} {
		w := newOffices(false, sites, sites)
		w.pass(time.Minute)
		w.all[1].lag = 2 * time.Second
		if w.pass(2 * lagLastsWithMany); w.all[1].Overloaded() != want {
			t.Errorf("with %d sites, overloaded is %t", sites, !want)
		}
	}
}

func TestNoSiteMovesWhileAllVotersFeedSlowly(t *testing.T) {
	w := newOffices(true, 20, 20, 20)
	w.pass(time.Minute)
	for i, o := range w.all {
		o.pace = func(int) int { return (50 + 20*i) << 10 }
	}
	if w.pass(2 * restFor); w.moves > 0 {
		t.Errorf("%d have", w.moves)
	}
}

func TestAVoterIsOverloadedOnlyWhileItLagsFarMoreThanMost(t *testing.T) {
	w := newOffices(false, 20, 20, 20)
	expect := func(when string, want bool) {
		t.Helper()
		if w.all[1].Overloaded() || w.all[2].Overloaded() != want {
			t.Errorf("%s, the followers are overloaded: %t and %t", when, w.all[1].Overloaded(), w.all[2].Overloaded())
		}
	}
	lag := func(second, third, long time.Duration) {
		w.all[1].lag, w.all[2].lag = second, third
		w.pass(long)
	}
	lag(0, 0, time.Minute)
	lag(0, time.Second, time.Second)
	lag(0, 0, time.Second)
	expect("after a stall of a second", false)
	lag(2*time.Second, 3*time.Second, 5*time.Second)
	expect("while both lag", false)
	lag(0, 3*time.Second, 2*time.Second)
	expect("while one does", true)
	w.all[0].sites, w.all[2].sites = append(w.all[0].sites, w.all[2].sites...), nil
	lag(0, 0, overloadLasts-time.Second)
	expect("just after that", true)
	lag(0, 0, restFor-overloadLasts)
	if expect("later", false); len(w.all[2].sites) > 0 {
		t.Errorf("it has had no rest: %v", w.shares())
	}
	if w.pass(time.Minute); slices.Min(w.shares()) < 20-unevenMin {
		t.Errorf("in the end the shares are %v", w.shares())
	}
}
