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
	mark    store.Mark
	since   time.Duration
	message *pb.Message
}

// unsaved holds such responses, in the order of their marks.
type unsaved []unsavedResponse

func (u *unsaved) hold(responses []*pb.Message, until store.Mark, now time.Duration) {
	for _, response := range responses {
		*u = append(*u, unsavedResponse{mark: until, since: now, message: response})
	}
}

// release routes the responses whose changes have become durable.
func (u *unsaved) release(durable store.Mark, route func(*pb.Message)) {
	n := 0
	for ; n < len(*u) && (*u)[n].mark <= durable; n++ {
		route((*u)[n].message)
	}
	*u = slices.Delete(*u, 0, n)
}

func (u *unsaved) full() bool { return len(*u) >= unsavedMax }

// stalled reports whether the disk has stopped completing writes.
func (u *unsaved) stalled(now time.Duration) bool {
	return len(*u) > 0 && now-(*u)[0].since > diskPatience
}
