package replica

import (
	"cmp"
	"time"

	"emberline/internal/bayou"
)

// wakeLists say on which links a step may have made something due. Working that out for one link takes about as
// long as the rest of a step, and a voter may have thousands of links to sites. So it looks at one of those only
// when the link has heard or queued a message, when the commit that it waits for has come, and otherwise in its turn.
type wakeLists struct {
	nearby  linkList // looked at after each step: all open links that are not among the sites
	sites   linkList // a voter's far links
	turn    int      // among those
	touched []*Link  // in this step
	waiting []*Link  // sites that have every commit up to offered
	offered bayou.CSN
}

// A voter looks at each site in one of ticksPerRound ticks, and in each tick at sitesPerTickMin or more.
// If that makes more than sitesPerTick, the round takes longer, up to ticksPerRoundMax.
const ticksPerRound, ticksPerRoundMax, sitesPerTickMin, sitesPerTick = 5, 40, 8, 32

func (w *wakeLists) touch(l *Link) {
	if l.inSites && !l.awake {
		w.touched = append(w.touched, l)
	}
}

// await takes note of a link that has fallen idle.
func (w *wakeLists) await(l *Link) {
	if l.inSites && !l.waits && l.Session.AwaitsCommit() {
		w.waiting, l.waits = append(w.waiting, l), true
	}
}

// tick gives some sites their turn.
func (w *wakeLists) tick() {
	n := len(w.sites)
	for range min(max(min(n/ticksPerRound+1, sitesPerTick), n/ticksPerRoundMax, sitesPerTickMin), n) {
		w.turn = (w.turn + 1) % len(w.sites)
		w.touch(w.sites[w.turn])
	}
}

// offer touches the sites that wait, if there are new commits for them.
func (w *wakeLists) offer(last bayou.CSN) {
	if last <= w.offered {
		return
	}
	for _, l := range w.waiting {
		l.waits = false
		w.touch(l)
	}
	clear(w.waiting)
	w.waiting, w.offered = w.waiting[:0], last
}

// wakeLinks has the shell ask for what is due on links that were idle. After a step that has
// changed nothing, it heeds only the queues of those nearby.
func (r *Replica) wakeLinks(onlyQueued bool) {
	now, w := r.Now(), &r.links.wakeLists
	for _, l := range w.nearby {
		if r.db.receipts.passOn(l); !onlyQueued || l.Session.HasQueued() {
			r.wake(l, now)
		}
	}
	for _, l := range r.links.aside {
		r.wake(l, now)
	}
	w.offer(cmp.Or(r.db.flow.Limit(now), r.db.head()))
	for _, l := range w.touched {
		if l.inSites {
			r.wake(l, now)
		}
	}
	clear(w.touched)
	w.touched = w.touched[:0]
}

func (r *Replica) wake(l *Link, now time.Duration) {
	if !l.awake && r.isDue(l, now) {
		l.awake, r.out.Wake = true, append(r.out.Wake, l)
	}
}

func (r *Replica) isDue(l *Link, now time.Duration) bool {
	if l.handIn != nil {
		return len(l.handIn.queue) > 0
	}
	return l.Session.Due(now, r.termsFor(l, now))
}
