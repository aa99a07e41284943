package replica

import (
	"errors"
	"slices"

	"emberline/internal/commit"
	"emberline/internal/store"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// Each voter tells its links of every roster, so that camps know whom to rely on and a
// voter that was removed finds out. Such a one keeps its certificate and its role. It only
// has no seat: it follows the others as a camp does, and hands them its writes.

func loadRoster(cfg Config, tail *store.Tail) (commit.Roster, error) {
	if note := tail.Note(noteRoster); note != nil {
		return commit.DecodeRoster(note)
	}
	return cfg.Roster, nil
}

// Roster returns the newest that this replica has heard of. A voter's shell keeps it apart
// from the data folder, before it next calls HistoryFlushed.
func (r *Replica) Roster() commit.Roster {
	if r.group != nil {
		return r.group.Roster()
	}
	return r.roster
}

func (r *Replica) self() commit.Voter { return commit.Voter{Name: r.cfg.Self.Name, Key: r.cfg.Key} }

// seated reports whether this replica is in the roster, as a voter or a learner.
func (r *Replica) seated() bool { return r.group != nil && r.group.Seated() }

// isSelf goes by the name, except that a voter may link to its successor or predecessor.
func (r *Replica) isSelf(name string, role wire.Role, key trust.KeyID) bool {
	return name == r.cfg.Self.Name && (key == r.cfg.Key || role != wire.Voter || !r.isVoter())
}

// superseded reports whether the peer is a voter whose name is another machine's in the roster.
func (r *Replica) superseded(l *Link) bool {
	holder, named := r.roster.Named(l.member.Name)
	return named && l.member.Role == wire.Voter && holder.Key != l.key
}

// dropSuperseded ends such links once there is a better way. Until then they are a way,
// and a source of addresses. Each is heard out first, since it may be the roster here that is old.
func (r *Replica) dropSuperseded() {
	for _, l := range slices.Clone(r.links) {
		heardOut := l.answered || r.cfg.Now()-l.opened >= starveLong
		if t := &r.route; l.dialed != nil && heardOut && r.superseded(l) && !t.lost && l != t.parent && l != t.source {
			r.hangUp(l)
		}
	}
}

func (r *Replica) receiveRoster(l *Link, m wire.Roster) error {
	relayed := l.member.Role == wire.Camp && r.cfg.Self.Role == wire.Laptop
	if l.member.Role != wire.Voter && !relayed {
		return errors.New("only voters may tell of the roster, and camp servers their laptops")
	}
	roster, err := commit.DecodeRoster(m)
	switch {
	case err != nil || r.Roster().HasRemoved(l.key):
	case relayed: // it is believed only as far as Barred.mayBeTheOnlyWay
		if r.revocations.hearRoster(roster) {
			r.saveNote(noteRelayed, roster)
		}
	case r.group != nil:
		r.group.Learn(roster)
	default:
		r.adopt(roster)
	}
	return err
}

// adopt draws the consequences of a roster, if it is news.
func (r *Replica) adopt(roster commit.Roster) {
	if roster.Epoch <= r.roster.Epoch {
		return
	}
	r.roster = roster
	if !r.isVoter() {
		r.tail.SetNote(noteRoster, roster.Encode())
	}
	r.seatDirectory()
	for _, l := range r.links {
		if l.greeted {
			r.tellRoster(l)
		}
	}
}

func (r *Replica) tellRoster(l *Link) {
	relays := r.cfg.Self.Role == wire.Camp && l.isLaptop() && !l.far
	if (r.isVoter() || relays) && r.roster.Epoch > 0 {
		r.enqueue(l, wire.Roster(r.roster.Encode()), 0)
	}
}

func (r *Replica) seatDirectory() {
	r.spread(r.dir.Seat(r.roster.Names(), r.isVoter() && r.roster.Epoch > 0 && !r.roster.Has(r.self())))
}

// BeginErrand asks the commit group for a change. The shell watches ErrandOutcome, and
// calls EndErrand.
func (r *Replica) BeginErrand(op commit.Op, name string) (*commit.Errand, error) {
	switch {
	case !r.isVoter():
		return nil, commit.Refusal(r.cfg.Self.Name + " is no voter; ask at one")
	case !r.voting():
		return nil, commit.Refusal(r.stalled() + "; ask at another voter")
	}
	return r.group.Begin(op, name)
}

// ErrandOutcome reports whether the errand is over, and why it was refused if it was.
func (r *Replica) ErrandOutcome(e *commit.Errand) (over bool, err error) { return r.group.Outcome(e) }

// EndErrand forgets an errand, over or not.
func (r *Replica) EndErrand(e *commit.Errand) { r.group.End(e) }
