package replica

import (
	"time"

	"emberline/internal/bayou"
	"emberline/internal/store"
)

// flushPace decides when to sync what other replicas also have. Commits in a steady flow
// are synced seldom, since a crash loses nothing that the flow won't bring again. Others
// are synced at once, since the link may now be gone for days.
type flushPace struct {
	spentUntil  time.Duration // each sync uses up flushEvery, and may draw flushBurst ahead
	committedAt time.Duration // when the last block came
	asked       store.Mark    // of the history, when a sync was last asked for
	tailAt      time.Duration // when a sync of the tail was last asked for here

	tailSaved, historySaved store.Mark // durable up to these

	fetched     bool       // it has caught up since the start
	fetchedUpTo store.Mark // of the tail, then
}

const (
	flushEvery = 2 * time.Second
	flushBurst = 16
	// flushLull is the longest gap between blocks that still counts as a flow. It is well
	// above a far link's spacing, or a little jitter would cost a sync for every block.
	flushLull = 400 * time.Millisecond
	// flushLullWriting is the same for a write, which waits for a sync anyway.
	flushLullWriting = 150 * time.Millisecond
	// flushBacklog bounds the unsaved commits by number.
	flushBacklog = 8 * backlogCommits
)

func (p *flushPace) affordable(now time.Duration) bool {
	return p.spentUntil-now < flushBurst*flushEvery
}

// flowing reports whether commits come too steadily to be synced as they do.
func (p *flushPace) flowing(now, lull time.Duration) bool {
	return now-p.committedAt < lull && p.spentUntil-now > (flushBurst-1)*flushEvery
}

func (r *Replica) paceFlush() {
	p, now := &r.flush, r.cfg.Now()
	if mark := r.history.Mark(); mark > p.asked && (p.affordable(now) || !p.flowing(now, flushLull) || r.history.Backlog() >= flushBacklog) {
		p.spentUntil = min(max(p.spentUntil, now)+flushEvery, now+(flushBurst+1)*flushEvery)
		p.asked, r.effects.FlushHistory = mark, true
	}
	if now-p.tailAt >= flushEvery && r.tail.Dirty() {
		p.tailAt, r.effects.FlushTail = now, true
	}
}

// TailFlushed reports that the tail is durable up to the mark.
func (r *Replica) TailFlushed(m store.Mark) {
	r.flush.tailSaved = m
	r.mark.tailSynced(m)
	r.withholdUnsaved()
}

// HistoryFlushed reports that the history is durable up to the mark. Only now may the
// writes that it commits leave the saved tail.
func (r *Replica) HistoryFlushed(m store.Mark, committed bayou.Vector) {
	r.flush.historySaved = m
	r.mark.commitsSynced(r.history.Synced())
	if len(committed) > 0 {
		r.tail.Forget(committed)
		r.setInStepAtZero(false)
	}
	if r.group != nil {
		r.group.Saved(m)
	}
}
