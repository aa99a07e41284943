package replica

import (
	"errors"
	"slices"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/auth"
	"emberline/internal/commit"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// This file has the questions that travel toward the primary, and whose answers come back by the same path.

func (r *Replica) parentLink() *Link {
	isParent := func(l *Link) bool { return l.Peer == r.router.Parent() }
	if l := r.links.findVoter(isParent); l != nil || r.router.Parent() == nil {
		return l
	}
	return firstLink(r.links.open, isParent)
}

// pathUp returns the link on which to pass a question on, or nil, and the path that it then has.
func (r *Replica) pathUp(from *Link, path wire.Path) (*Link, wire.Path) {
	up := r.parentLink()
	if up == nil || up == from || up.Session.Crowded() || len(path) == wire.PathMax {
		return nil, nil
	}
	return up, append(slices.Clip(path), from.Key.ID)
}

// pathDown is the same for an answer whose path is not empty.
func (r *Replica) pathDown(path wire.Path) (*Link, wire.Path) {
	last := len(path) - 1
	if l := r.links.byKey[path[last]]; l != nil && l.Peer.Greeted() && !l.Session.Crowded() {
		return l, path[:last]
	}
	return nil, nil
}

// receiveOffer answers an offer of writes. A voter leaves that to the primary, since two camps may send to different voters.
func (r *Replica) receiveOffer(l *Link, m wire.Offer) error {
	sender, kind := [8]byte(l.Key.ID), l.Kind
	if len(m.Path) > 0 {
		if !l.InGroup() {
			return errors.New("only voters pass offers on")
		}
		sender, kind = m.Path[0], antientropy.Far
	} else if err := l.Session.HearOffer(m); err != nil {
		return err
	}
	if up, path := r.pathUp(l, m.Path); up != nil && up.InGroup() {
		m.Path = path
		up.Session.Send(m)
	} else {
		sendRangeRequest(l, r.intake.Answer(sender, m, kind, r.Now()))
	}
	return nil
}

func (r *Replica) receiveRangeRequest(l *Link, m wire.RangeRequest) {
	if len(m.Path) == 0 {
		l.Session.HearRangeRequest(m, r.Now())
	} else if down, path := r.pathDown(m.Path); down != nil && l.InGroup() {
		m.Path = path
		sendRangeRequest(down, m)
	}
}

func sendRangeRequest(l *Link, m wire.RangeRequest) {
	if len(m.Path) == 0 {
		l.Session.SendRangeRequest(m)
	} else {
		l.Session.Send(m)
	}
}

// receiveRange keeps writes that have come out of turn. A voter leaves that to the primary too, since the camp's next link may
// be to another voter. The range then passes the writes that are on their way there from here, and so must wait for those as well.
func (r *Replica) receiveRange(from auth.Key, early *antientropy.Range) {
	up, after := r.parentLink(), early.After
	if up == nil || !up.InGroup() || up.Session.Crowded() || len(after.Path) == wire.PathMax {
		r.intake.Keep(early)
		return
	}
	if after.Names = append(after.Names, r.db.log.Tips()...); len(after.Names) <= wire.ListMax {
		after.Path = append(after.Path, from.ID)
		up.Session.Send(after)
		up.Session.Send(early.Writes)
	}
}

// A voter needs each commit with its request, which a camp doesn't have. So one whose way to the primary
// leads through a camp fetches them from the voter beyond. It asks for one message at a time, which leaves
// most of the camp's link to the camp.

const (
	// fetchPatience is how long a question or its answer may take, before it counts as lost.
	fetchPatience = 5 * time.Second
	// fetchGapMin bounds the reading and signing that one link can ask of a voter.
	fetchGapMin = planEvery / 2
)

func (r *Replica) fetchIfDue(now time.Duration) {
	up := r.parentLink()
	if r.voter.seated() && up != nil && !up.ToVoter() && up.Peer.Status().Commit > r.db.head() && now >= up.fetchAt {
		up.fetchAt = now + fetchPatience
		up.Session.Send(wire.Fetch{After: r.db.head()})
	}
}

func (r *Replica) receiveFetch(l *Link, m wire.Fetch) error {
	if l.Peer.IsLaptop() || len(m.Path) == 0 && !l.ToVoter() {
		return nil // a stolen laptop must not read other sites' requests
	}
	if !r.isVoter() {
		if up, path := r.pathUp(l, m.Path); up != nil {
			up.Session.Send(wire.Fetch{Path: path, After: m.After})
		}
		return nil
	}
	if len(m.Path) == 0 || !r.hasSeat(m.Path[0]) || !r.voter.fed() || m.After >= r.db.head() || r.Now() < l.fetchAt {
		return nil
	}
	l.fetchAt = r.Now() + fetchGapMin
	b, err := antientropy.ForVoter(r.History, m.After, r.db.head())
	if err != nil {
		r.Log.Warn("commits could not be read for a voter behind a camp", "after", m.After, "err", err)
		return nil // the damage will show again where it can be dealt with
	}
	answer := wire.Fetched{Path: m.Path, Block: wire.AppendWithRequests(nil, b), Sealer: r.members.sealer}
	answer.Signature = r.Seals.Sign(answer.Statement())
	l.Session.Send(answer)
	return nil
}

func (r *Replica) hasSeat(key [8]byte) bool {
	return slices.ContainsFunc(r.members.roster.Names(), func(name string) bool { return r.members.roster.Has(commit.Voter{Name: name, Key: key}) })
}

func (r *Replica) receiveFetched(l *Link, m wire.Fetched) error {
	if l.Peer != r.router.Parent() {
		return nil
	}
	if len(m.Path) > 0 {
		if down, path := r.pathDown(m.Path); down != nil {
			m.Path = path
			down.Session.Send(m)
		}
		return nil
	}
	revoked := r.db.log.Tables().Revocations()
	if !r.voter.seated() || r.members.roster.HasRemoved(m.Sealer) || revoked.Bars(&schema.Author{Via: schema.Credential{ID: m.Sealer}}) != schema.CauseNone {
		return nil
	}
	if err := r.members.sealers.CheckFetched(m); err != nil {
		return err
	}
	b, err := wire.UnpackWithRequests(m.Block)
	if err != nil || b.First > r.db.head()+1 { // it may have been meant for an earlier run
		return err
	}
	if b.Last() > r.db.head() {
		l.fetchAt = r.Now() + fetchGapMin
	}
	return r.receiveCommits(wire.Voter, b)
}
