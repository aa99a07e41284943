package replica

import (
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// A camp that turns to its standby can't wait a round trip to ask how things stand, so the
// standby keeps it told. An idle link doesn't pay for any of this.
const laggingHeartbeat = 400 * time.Millisecond

// lagging reports whether the peer has yet to hear of commits that it is not getting from
// here, because it is catching up or has another source, which may have failed.
func (r *Replica) lagging(l *Link) bool {
	return l.told.Commit != r.head() && (!l.status.Follow || l.peer.Commit()+backlogCommits < r.head())
}

// newsDue wakes a link that had nothing to tell when it went to sleep for a whole heartbeat.
func (r *Replica) newsDue(l *Link) bool {
	return l.far && l.greeted && r.isVoter() && r.lagging(l) && r.cfg.Now()-l.toldAt >= laggingHeartbeat
}

// addProgress tells a camp how much of its backlog has got here by another way. It would
// otherwise send all that again: the commits that say so come at the end of its download.
func (r *Replica) addProgress(l *Link, messages []wire.Message) []wire.Message {
	if !r.isVoter() || !l.far || !l.greeted || l.status.Follow || l.progress+bulkWrites > sumOfSeqs(l.tips) {
		return messages
	}
	have := r.log.Answer(l.peer, l.tips)
	if sumOfSeqs(have) < l.progress+bulkWrites {
		return messages
	}
	l.progress = sumOfSeqs(have)
	return append(messages, wire.Have{Names: have})
}

func sumOfSeqs(names []bayou.Name) (sum uint64) {
	for _, n := range names {
		sum += n.Seq
	}
	return sum
}
