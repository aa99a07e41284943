package commit

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/store"
)

const (
	// With this many responses waiting for the disk, Raft messages are dropped.
	unsavedMax = 4096
	// A voter whose disk has been silent for this long leaves the lead to the others.
	diskPatience = 5 * time.Second
)

// An unsavedResponse vouches for something that is not durable yet.
type unsavedResponse struct {
	point   store.SyncPoint
	since   time.Duration
	message *pb.Message
}

// unsaved holds such responses, in the order of their sync points.
type unsaved []unsavedResponse

func (u *unsaved) hold(responses []*pb.Message, until store.SyncPoint, now time.Duration) {
	for _, response := range responses {
		*u = append(*u, unsavedResponse{point: until, since: now, message: response})
	}
}

// release routes the responses whose changes have become durable.
func (u *unsaved) release(durable store.SyncPoint, route func(*pb.Message)) {
	n := 0
	for ; n < len(*u) && (*u)[n].point <= durable; n++ {
		route((*u)[n].message)
	}
	*u = slices.Delete(*u, 0, n)
}

func (u *unsaved) full() bool { return len(*u) >= unsavedMax }

// stalled reports whether the disk has stopped completing writes.
func (u *unsaved) stalled(now time.Duration) bool { return u.waited(now) > diskPatience }

// endsAt reports whether the oldest response need wait for no change beyond a sync point.
func (u *unsaved) endsAt(m store.SyncPoint) bool { return len(*u) > 0 && (*u)[0].point <= m }

// waited returns how long the oldest response has.
func (u *unsaved) waited(now time.Duration) time.Duration {
	if len(*u) == 0 {
		return 0
	}
	return now - (*u)[0].since
}

// A syncPace tells a disk that is slow from one that hangs: the slow one has lately completed syncs that took long.
type syncPace struct {
	earned, earnedAt time.Duration

	last time.Duration
	run  int // of slow ones, up to the last
}

const (
	syncUsual = 250 * time.Millisecond
	// A longer sync earns the disk so many times the excess, up to a limit. That fades at a fraction of the clock's pace.
	syncSlackPerExcess, syncSlackMax, syncSlackFade = 8, 40 * time.Second, 4
)

func (p *syncPace) note(took, now time.Duration) {
	p.earned, p.earnedAt = max(p.slack(now), min(syncSlackPerExcess*(took-syncUsual), syncSlackMax)), now
}

// noteWait takes the whole time that a response has waited.
func (p *syncPace) noteWait(took time.Duration) {
	if p.last, p.run = took, p.run+1; took < slowSync {
		p.run = 0
	}
}

// slow returns the last wait if the disk is slow, and otherwise zero.
func (p *syncPace) slow() time.Duration {
	if p.run < slowRun {
		return 0
	}
	return p.last
}

func (p *syncPace) slack(now time.Duration) time.Duration {
	return max(p.earned-(now-p.earnedAt)/syncSlackFade, 0)
}
