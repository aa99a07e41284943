package topology

import (
	"cmp"
	"slices"
	"time"
)

// A hub learns of a cut only after seconds of silence, and claims a way until then. On a link that
// flaps, those seconds add up to a back-off. But a thief can report outages too, so no report excuses
// anybody. It is a plea, on which the replica keeps an idle link to a voter, or tries for one, until the
// hub has paid. Only time in which it has watched, and seen that no voter could be reached, is given back.

const (
	// pleadAfter is the least stall that is worth a handshake over the satellite.
	pleadAfter = 6 * time.Second
	// beaconAtOnce allows for one message ahead of the beacon, on the slowest link.
	beaconAtOnce = 1500 * time.Millisecond
	// voterHeartbeat is how long an idle link to a voter may be silent though it is up.
	voterHeartbeat = 3 * time.Second
	// spellMin is the least that voters must be heard for, if the time is to count. A shorter spell
	// is of no use to this replica, since any hub can keep a new link idle for longer (holdDown).
	spellMin = 2 * time.Second
	// unheardAfter is more than a voter takes to answer a dial, and more than its heartbeat.
	unheardAfter = 4 * time.Second
	// Dials show an outage only while they follow each other this closely.
	attemptGapMax = 2 * time.Second
)

// leadsUp reports whether a link is to a voter that has a way to the primary.
func (l Link) leadsUp() bool { return isVoter(l.Peer) && l.Hops != NoRoute }

// A lookout is what a replica has seen of its site's link since it last heard from a voter.
type lookout struct {
	heardAt     time.Duration
	silentUntil time.Duration // for so long a link that has fallen silent shows an outage

	attempts                 int // dials in a row, to the voters in turn
	attemptedAt, mostTriedAt time.Duration
}

// attempt takes note of a dial. One voter may be dead, but without most of them there is no primary.
func (o *lookout) attempt(now time.Duration, voters int) {
	if now-o.attemptedAt > attemptGapMax {
		o.attempts, o.mostTriedAt = 0, 0
	}
	if o.attempts, o.attemptedAt = o.attempts+1, now; o.attempts > voters/2 && o.mostTriedAt == 0 {
		o.mostTriedAt = now
	}
}

// cutOff reports whether the voters are out of this replica's own reach.
func (o *lookout) cutOff(now time.Duration, links []Link) bool {
	for _, l := range links {
		if l.leadsUp() && now-l.Quiet > o.heardAt {
			*o = lookout{heardAt: now - l.Quiet}
		}
	}
	if slices.ContainsFunc(links, Link.leadsUp) && now-o.heardAt >= unheardAfter {
		o.silentUntil = now + unheardAfter
	}
	unanswered := o.mostTriedAt != 0 && now-o.mostTriedAt >= unheardAfter && now-o.attemptedAt <= attemptGapMax
	return unanswered || now < o.silentUntil
}

// hearPleas keeps track of which charges an outage may yet explain. Words from voters show that
// the link was up, and so let all stand that have been made.
func (r *Router) hearPleas(now time.Duration) {
	heard, lasting := false, false
	for _, p := range r.peers {
		if isVoter(p.Member) && p.Hops() != NoRoute && p.heardAt > r.voterHeardAt {
			r.voterHeardAt, heard = p.heardAt, true
			lasting = lasting || p.heardAt-p.Opened >= holdDown // such a link is of use, however lossy
		}
	}
	// A hub that was away for only a moment, as in a restart, has no newer beacon to bring until the primary signs one.
	newerBeacon := now-r.beaconAt >= BeaconEvery+beaconAtOnce
	for _, a := range r.accounts {
		if !a.pleads && !a.voter {
			a.heardSince = 0
		} else if heard {
			a.heardSince = cmp.Or(a.heardSince, now)
		}
		if lasting || heard && now-a.heardSince >= spellMin {
			a.unproven, a.upUntil = 0, now+voterHeartbeat
		}
		if a.appealUntil != 0 && (heard || now >= a.appealUntil) {
			*a = account{usedAt: a.usedAt, backedOffUntil: a.backedOffUntil}
		}
		d := &a.beaconless
		if r.lost {
			d.lostAfter = cmp.Or(d.lostAfter, d.stalled)
		}
		switch {
		// A way that returns brings a beacon at once, so one that is merely due needs no plea.
		case r.lost && (a.asParent.stalled >= pleadAfter || d.stalled >= 2*BeaconEvery):
			a.pleads = true
		case d.outlastsOutage() && (newerBeacon || a.owesBeacon): // unless it is gone again
			a.pleads = true
		case max(a.asParent.owing, a.beaconless.stalled) < time.Second:
			a.pleads = false
		}
	}
	for _, p := range r.peers {
		a := r.accounts[p.Key]
		p.pleads = a != nil && a.pleads && !p.far && (p == r.parent || a.unproven > 0)
	}
}

// Excuse is called while the voters are out of the replica's own reach. It takes back the unproven
// time, and with it a back-off, which comes again if the rest is enough for one. A neighbour must wait
// for that while another has an uplink, since the outage may be this replica's alone.
func (r *Router) Excuse() {
	for key, a := range r.accounts {
		if !a.voter && slices.ContainsFunc(r.peers, func(p *Peer) bool { return p.Key != key && p.claimsUplink() }) {
			continue
		}
		for _, d := range [...]*debt{&a.beaconless, &a.asParent, &a.asCarrier} {
			d.refund(a.unproven)
		}
		if a.voter { // others may be stolen, and neighbours need no link for what they claim to hold
			a.asSource.refund(a.unproven)
		}
		if a.appealUntil != 0 {
			a.backedOffUntil = 0
		}
		a.unproven, a.heardSince, a.appealUntil = 0, 0, 0
	}
}

// outlastsOutage reports whether a way has returned, and the beacon that it should bring has not.
func (d *debt) outlastsOutage() bool {
	return d.lostAfter > 0 && d.stalled >= max(d.lostAfter+beaconAtOnce, pleadAfter)
}

func (d *debt) refund(charged time.Duration) {
	charged = min(charged, max(d.stalled, 0))
	d.stalled, d.owing = d.stalled-charged, d.owing-charged
}
