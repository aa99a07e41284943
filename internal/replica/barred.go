package replica

import (
	"errors"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/state"
	"emberline/internal/store"
	"emberline/internal/wire"
)

// The rules reject a write whose author was revoked earlier in the order. That settles what
// counts; this file settles who is let in meanwhile. It doesn't ask the tentative view, whose
// order a thief can choose by backdating: every revocation that might yet commit shuts its
// target out, so two administrators who revoke each other are both shut out until one has won.

// Barred is whom a replica shuts out. It is immutable.
type Barred struct {
	final   state.Revocations
	all     state.Revocations // the final ones, and then the tentative
	roster  commit.Roster
	relayed commit.Roster // a laptop's, from its server
}

// Final lists the committed revocations.
func (b *Barred) Final() []state.Revoked { return b.final.All() }

// Tentative lists the revocations that have yet to commit.
func (b *Barred) Tentative() []state.Revoked { return b.all.All()[len(b.Final()):] }

// Token reports whether a's token is to be refused.
func (b *Barred) Token(a state.Author) bool {
	a.Via = state.Credential{}
	return b.all.Bars(&a) != state.CauseNone
}

// Replica reports whether a peer's links and files are to be refused. A voter's are only
// once that is final, or a revocation could close the way to the group that must judge it;
// and only once it is out of the group, so that no write can take the majority away.
func (b *Barred) Replica(k Key) bool {
	if k.Role != wire.Voter {
		return b.Revoked(k)
	}
	v := commit.Voter{Name: k.Name, Key: k.ID}
	return b.finally(k.Credential) && !b.roster.Has(v) && !b.mayBeTheOnlyWay(v)
}

// mayBeTheOnlyWay reports whether a revoked voter is one of enough to commit with all others down.
// The relayed roster may be from before a stolen voter's removal, so it opens the door no wider.
func (b *Barred) mayBeTheOnlyWay(v commit.Voter) bool {
	revoked := 0
	for _, voter := range b.relayed.Voters {
		if b.finally(state.Credential{ID: voter.Key}) {
			revoked++
		}
	}
	return b.relayed.Epoch > b.roster.Epoch && b.relayed.Votes(v) && 2*revoked > len(b.relayed.Voters)
}

// Signatures reports whether a final revocation extends to what a key has signed.
func (b *Barred) Signatures(key state.KeyID) bool {
	return b.finally(state.Credential{Issuer: key})
}

func (b *Barred) finally(c state.Credential) bool {
	return b.final.Bars(&state.Author{Via: c}) != state.CauseNone
}

// Revoked reports whether any revocation names a replica, final or not.
func (b *Barred) Revoked(k Key) bool {
	return b.all.Bars(&state.Author{Via: k.Credential}) != state.CauseNone
}

// A revocationWatch keeps Barred up to date.
type revocationWatch struct {
	barred  *Barred
	final   state.Revocations
	finalID map[string]bool
	inHead  int // how many revocations the head had at the last look
	pending []pendingRevocation
	fresh   bool // pending has grown since then, or relayed has changed
	relayed commit.Roster
}

type pendingRevocation struct {
	state.Revoked
	by state.Author
}

func (w *revocationWatch) load(tail *store.Tail, saved []*bayou.Write) error {
	var final []state.Revoked
	err := errors.Join(loadNote(tail, noteRevoked, &final), loadNote(tail, noteRelayed, &w.relayed))
	w.finalID = map[string]bool{}
	w.addFinal(final)
	w.notice(saved)
	w.publish(commit.Roster{})
	return err
}

func (w *revocationWatch) addFinal(list []state.Revoked) (news []state.Revoked) {
	for _, revoked := range list {
		if !w.finalID[revoked.ID] {
			w.finalID[revoked.ID] = true
			w.final.Add(revoked)
			news = append(news, revoked)
		}
	}
	return news
}

// notice must be shown every tentative write that the replica takes.
func (w *revocationWatch) notice(writes []*bayou.Write) {
	for _, write := range writes {
		if booking.OpOf(write.Body) != booking.Revoke {
			continue
		}
		if r := new(booking.Request); r.Decode(write.Body) == nil && r.By.Rights >= booking.Revoke.Needs() {
			w.pending, w.fresh = append(w.pending, pendingRevocation{booking.RevokedBy(write.ID, r), r.By}), true
		}
	}
}

// hearRoster takes a camp server's word on the roster, and reports whether that is news. The
// latest word counts, whatever its epoch, so that a stolen server's can be corrected.
func (w *revocationWatch) hearRoster(roster commit.Roster) bool {
	if roster.Epoch == w.relayed.Epoch && slices.Equal(roster.Voters, w.relayed.Voters) {
		return false
	}
	w.relayed, w.fresh = roster, true
	return true
}

func (w *revocationWatch) publish(roster commit.Roster) {
	// What a token or replica does after its revocation is final can only be rejected.
	w.pending = slices.DeleteFunc(w.pending, func(p pendingRevocation) bool {
		return w.finalID[p.ID] || w.final.Bars(&p.by) != state.CauseNone
	})
	w.barred, w.fresh = &Barred{final: w.final.Fork(), all: w.final.Fork(), roster: roster, relayed: w.relayed}, false
	for _, p := range w.pending {
		w.barred.all.Add(p.Revoked)
	}
}

// Barred returns whom the replica shuts out now. Effects tells of changes.
func (r *Replica) Barred() *Barred { return r.revocations.barred }

func (r *Replica) watchRevocations() {
	w, head := &r.revocations, r.log.Tables()
	committed, pending := head.Revocations(), len(w.pending)
	news := w.addFinal(committed.All()[w.inHead:])
	w.inHead = len(committed.All())
	w.pending = slices.DeleteFunc(w.pending, func(p pendingRevocation) bool {
		_, decided := head.Lookup(p.ID)
		return decided
	})
	if len(news) > 0 {
		r.saveNote(noteRevoked, w.final.All())
	}
	for _, n := range news {
		r.cfg.Log.Info("a revocation is final", "id", n.ID, "by", n.By, "key", n.Replica, "token", n.Token, "name", n.Name)
	}
	if roster := r.Roster(); len(news) > 0 || w.fresh || len(w.pending) < pending || roster.Epoch != w.barred.roster.Epoch {
		w.publish(roster)
		r.effects.Barred, r.effects.Moved = w.barred, true
	}
}
