package replica

import (
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// A prelude is the start of a backlog, sent while the handshake with a voter would leave
// the uplink idle. The shell keeps it unreadable until a link to that voter has opened. From
// then on it is that link's first early writes.
//
// There is one for each backlog. The link waits behind it, and ends if it is cut short, so spells
// of uplink that were each too short for one would otherwise move little.
type prelude struct {
	addr  string
	until time.Duration // no link takes it after this
	peer  *bayou.Peer   // counts its writes as sent; nil once a link has taken it
}

const (
	// preludeLasts is a slow handshake, and well within the time that a voter keeps a prelude.
	preludeLasts = 5 * time.Second
	// preludeOffers and the early writes after them fill a satellite uplink until the voter's answer.
	preludeOffers = 8
)

// preludeDue reports whether there is a backlog of which the voters can have had nothing lately.
func (r *Replica) preludeDue(target topology.Target) bool {
	t := &r.route
	return target.Uplink && t.prelude == nil && t.outOfTouch(r.cfg.Now()) >= uploadForgotten && !t.yielding &&
		r.log.Uncommitted() >= earlyWritesMax && !r.log.HasParked() &&
		!slices.ContainsFunc(r.links, func(l *Link) bool { return l.member.Role == wire.Voter })
}

// Prelude returns what to send ahead to one of Effects.Preludes, now that packets reach it.
// That is nothing if another attempt has been quicker.
func (r *Replica) Prelude(target topology.Target) (messages []wire.Message) {
	if !r.preludeDue(target) {
		return nil
	}
	peer := bayou.NewPeer()
	peer.Reached(r.head()) // a guess, as for all early writes
	r.route.prelude = &prelude{addr: target.Addr, until: r.cfg.Now() + preludeLasts, peer: peer}
	for range preludeOffers {
		if writes := r.log.Offer(peer, offerWritesMax, offerBytesMax); len(writes) > 0 {
			messages = append(messages, wire.Writes(writes))
		}
	}
	return messages
}

// takePrelude gives a link that has just been dialed the prelude that went ahead of it, if any.
func (r *Replica) takePrelude(l *Link) {
	p := r.route.prelude
	if p != nil && p.peer != nil && p.addr == l.dialed.Addr && l.member.Role == wire.Voter && l.opened < p.until {
		l.peer, p.peer, l.preluded = p.peer, nil, true
	}
}

// preludeElsewhere reports whether the upload has begun toward another voter than l's.
func (r *Replica) preludeElsewhere(l *Link) bool {
	p := r.route.prelude
	return p != nil && l.far && p.addr != l.dialed.Addr && r.cfg.Now() < p.until
}
