package replica

import "time"

// rebasePace keeps the replay of a pinned view from thrashing: after each one, the replica
// rests for a multiple of the time that it took, and answers from the last view meanwhile.
type rebasePace struct {
	restingSince time.Duration // when the view was last built, or last up to date
	began, took  time.Duration
	wanted       bool // a reader is waiting for a newer view
}

const (
	rebaseRest       = 7 // so replay takes an eighth of a core
	rebaseRestWanted = 1
	rebaseGapMin     = 250 * time.Millisecond
	// While catching up, a view is out of date as soon as it is built.
	rebaseGapCatchingUp = 15 * time.Second
)

func (r *Replica) paceRebase() {
	p, now := &r.rebase, r.cfg.Now()
	if !r.log.Stale() {
		p.restingSince, p.wanted = now, p.wanted && r.log.Rebasing()
		return
	}
	gap := max(rebaseGapMin, rebaseRest*p.took)
	switch catchingUp := r.horizon() > r.head()+catchingUpLag; {
	case p.wanted, !r.ready && !catchingUp:
		gap = rebaseRestWanted * p.took
	case catchingUp:
		gap = max(gap, rebaseGapCatchingUp)
	}
	if now-p.restingSince >= gap {
		p.began, p.wanted = now, false
		r.log.Rebase()
		r.effects.Moved = r.effects.Moved || !r.log.Rebasing()
	}
}

// Work does a few milliseconds of replay.
func (r *Replica) Work() {
	rebasing := r.log.Rebasing()
	r.effects.Moved = r.log.Work() || r.effects.Moved
	if rebasing && !r.log.Rebasing() {
		r.rebase.took = r.cfg.Now() - r.rebase.began
	}
}
