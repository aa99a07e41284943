package replica

import (
	"cmp"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// A source is left for a peer that is ahead, soon if by its own account it has
// nothing more, and at last even if it claims to.
const (
	starveShort = 400 * time.Millisecond
	starveLong  = 10 * time.Second
	// starveFlooded applies while a far peer is a whole range ahead. A far source's window takes
	// some round trips to open to such a flood, and on another link that would begin again.
	starveFlooded = 2 * time.Second
)

// chooseSource picks the one link that is asked for commits, so that none comes twice.
func (r *Replica) chooseSource(now time.Duration) *Link {
	if r.space != Plenty {
		return nil
	}
	if r.isVoter() && r.group.Current() && !r.group.Behind() {
		return nil // the commit group feeds it
	}
	t, ahead := &r.route, r.bestAhead()
	if ahead == nil {
		t.starving = false
	} else if !t.starving {
		t.starving, t.starvedAt = true, now
	}
	if t.source == nil {
		return r.firstSource(ahead)
	}
	if l := r.cheaperSource(ahead); l != nil {
		return l
	}
	return r.sourceUnlessDry(ahead, now-t.starvedAt)
}

// bestAhead returns the best of the peers that have commits which this replica lacks, or nil.
func (r *Replica) bestAhead() (best *Link) {
	head := r.head()
	for _, l := range r.links {
		if r.mayFollow(l) && !r.heldBack(l) && l.status.Commit > head && (best == nil || betterSource(l, best, head)) {
			best = l
		}
	}
	return best
}

// firstSource chooses for a replica that has no source.
func (r *Replica) firstSource(ahead *Link) *Link {
	if parent := r.route.parent; parent != nil && (ahead == nil || parent.status.Commit > r.head()) {
		return parent
	}
	if ahead != nil {
		return ahead
	}
	return r.newcomer()
}

// newcomer returns a link whose peer has yet to answer, or nil. Asking it already saves a
// returning camp a round trip.
func (r *Replica) newcomer() *Link {
	for _, l := range r.links {
		unanswered := l.dialed != nil && !l.greeted
		if unanswered && !r.isVoter() && !r.heldBack(l) && !r.preludeElsewhere(l) && (!l.far || l.member.Role == wire.Voter) {
			return l
		}
	}
	return nil
}

// cheaperSource returns a link that would spare a satellite the present source's traffic, or nil.
func (r *Replica) cheaperSource(ahead *Link) *Link {
	source, parent, head := r.route.source, r.route.parent, r.head()
	switch {
	case !source.far:
		return nil
	case ahead != nil && !ahead.far && ahead.status.Commit > head+backlogCommits:
		return ahead // somebody in the site has them
	case source.answered && parent != nil && parent.distance() < source.distance() && parent.status.Commit > head:
		return parent // rather than draw on another camp's uplink
	}
	return nil
}

// sourceUnlessDry keeps the source while commits come from it. If some peer is ahead,
// starved is how long none has come.
func (r *Replica) sourceUnlessDry(ahead *Link, starved time.Duration) *Link {
	source, parent := r.route.source, r.route.parent
	spent := source.greeted && source.status.Commit <= r.head()
	switch {
	case ahead != nil && ahead != source && spent && (starved >= r.patience(ahead) || source != parent):
		return ahead
	case ahead != nil && starved >= starveLong && !r.inLongMessage(source):
		return r.nextAhead(source)
	case spent && parent != nil:
		return parent
	case spent && source.dialed == nil:
		return nil
	case spent:
		return cmp.Or(r.newcomer(), source)
	}
	return source
}

// inLongMessage reports whether a voter's link has outlived its silence without a message, so
// that bytes of one must be coming. Another source would only send the same beside them.
func (r *Replica) inLongMessage(l *Link) bool {
	return l.member.Role == wire.Voter && l.greeted && r.cfg.Now()-l.heardAt > r.timing(l).silence
}

// patience is how long a parent that seems spent may starve this replica while ahead has more.
func (r *Replica) patience(ahead *Link) time.Duration {
	if r.route.source.far && ahead.far && ahead.status.Commit > r.head()+backlogCommits {
		return starveFlooded
	}
	return starveShort
}

func betterSource(l, than *Link, head bayou.CSN) bool {
	if l.discredited != than.discredited {
		return than.discredited
	}
	if l.far != than.far && min(l.status.Commit, than.status.Commit) > head+backlogCommits {
		return than.far
	}
	return l.status.Commit > than.status.Commit
}

// nextAhead returns another link than the stalled one that is ahead, if there is one.
func (r *Replica) nextAhead(stalled *Link) *Link {
	for _, l := range r.links {
		if l != stalled && (!l.discredited || stalled.discredited) && r.mayFollow(l) && !r.heldBack(l) && l.status.Commit > r.head() {
			return l
		}
	}
	return stalled
}
