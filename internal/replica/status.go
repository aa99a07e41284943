package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// Status is a replica's account of itself.
type Status struct {
	Replica, Site, Role string

	Commit          bayou.CSN
	Digest          string // of the committed log and state at Commit
	Truncated       bayou.CSN
	Received        bayou.CSN // the highest commit that is here; readers may be shown an older one
	Unsaved         int       // commits that a crash would lose, and that would then be fetched again
	Horizon         bayou.CSN // the highest commit known to be on its way
	Tentative       int
	OldestTentative time.Duration // the age of the oldest uncommitted write, by the wall clocks

	Primary    string
	Ready      bool
	OldFolder  string // what the data folder lacks, if it is known to be old; no reads are served then
	DiskLow    bool
	Stalled    string // why nothing commits here, if so
	Revoked    bool   // that is the reason, by the shell's account
	Alarm      string
	OutOfTouch time.Duration // how long the primary has been out of reach
	Links      []LinkStatus
	Counters
}

// LinkStatus describes one open link.
type LinkStatus struct {
	Peer, Site     string
	Commit         bayou.CSN
	Parent, Source bool
	Sent, Received uint64
}

// Counters only ever rise while a replica runs.
type Counters struct {
	bayou.Counters
	TentativeSeen  uint64 // writes that have been tentative here
	PrimaryChanges uint64
}

// Status returns the replica's status.
func (r *Replica) Status() Status {
	self, shown := r.cfg.Self, r.view.Point()
	s := Status{
		Replica: self.Name, Site: self.Site, Role: self.Role.String(),
		Commit:    shown.Commit,
		Digest:    bayou.Digest(sha256.Sum256(binary.LittleEndian.AppendUint64(shown.Digest[:], r.view.Committed().Sum()))).String(),
		Truncated: min(r.truncated(), shown.Commit),
		Received:  r.head(),
		Unsaved:   r.history.Backlog(),
		Horizon:   r.horizon(),
		Tentative: r.view.Waiting(),
		Primary:   r.route.primary, Ready: r.ready, DiskLow: r.space != Plenty, Stalled: r.stalled(), Alarm: r.alarm,
		OutOfTouch: r.age(),
		OldFolder:  r.oldFolder(),
		Counters:   Counters{Counters: r.view.Counters(), TentativeSeen: r.log.Seen(), PrimaryChanges: r.route.primaryChanges},
	}
	if err := r.log.Stopped(); err != nil {
		s.Alarm = explainStop(err)
	}
	if stamp, ok := r.log.Oldest(); ok {
		s.OldestTentative = max(r.cfg.Wall().Sub(stamp.Time()), 0)
	}
	for _, l := range r.links {
		s.Links = append(s.Links, LinkStatus{
			Peer: l.member.Name, Site: l.member.Site, Commit: l.peer.Commit(),
			Parent: l == r.route.parent, Source: l == r.route.source,
			Sent: l.Sent.Load(), Received: l.Received.Load(),
		})
	}
	return s
}

func (r *Replica) stalled() string {
	switch {
	case !r.loaded:
		return "this replica is still reading its disk"
	case r.log.Stopped() != nil:
		return explainStop(r.log.Stopped())
	case r.space != Plenty:
		return "this replica's disk is nearly full, so it stores only its own writes"
	case r.seated(), r.group != nil && r.route.lost:
		return r.group.Explain()
	case len(r.links) == 0:
		return "no other replica is in reach"
	case r.route.lost:
		return "none of the replicas in reach has a way to the primary"
	}
	return ""
}

func explainStop(err error) string {
	if errors.Is(err, state.ErrUnknownEffect) {
		return fmt.Sprintf("upgrade needed: this replica takes and passes on writes, but shows no commits from here on (%v)", err)
	}
	return fmt.Sprintf("this replica can't apply a commit, and shows none from there on (%v)", err)
}
