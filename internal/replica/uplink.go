package replica

// An office's uplink is shared evenly among the connections that would fill it. If a thousand trucks fetch the log at once,
// the commit group gets a thousandth, and their own writes commit at that pace. So only some lone replicas that are far
// behind have a turn at a time. The rest get a trickle, and their receipts. See journal/a-thousand-sites.md.
//
// The uplink's rate is unknown. There are more turns each second, and half as many whenever commits fall behind.
const (
	fetchersMin, fetchersGrowth = 32, 8
	// Commits are behind once so many writes wait for them here.
	waitingMax = 512
)

// takeTurn decides, as a link asks what to send, whether it is to trickle.
func (r *Replica) takeTurn(l *Link) {
	ls, room := r.links, max(r.fetchersMax, fetchersMin)
	hungry := ls.unlisted.has(l) && l.Peer.Status().Follow && l.Session.Commit()+r.ReceiptLag < r.db.head()
	if !hungry || len(ls.fetching) > room {
		ls.fetching.remove(l)
	} else if len(ls.fetching) < room {
		ls.fetching.add(l)
	}
	l.trickles = hungry && !ls.fetching.has(l)
}

func (r *Replica) reviewTurns() {
	if r.fetchersMax = max(len(r.links.fetching), fetchersMin) + fetchersGrowth; r.db.log.Uncommitted() > waitingMax {
		r.fetchersMax /= 2
	}
}
