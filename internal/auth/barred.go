package auth

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// The rules reject a write whose author was revoked earlier in the order. That settles what
// counts; this file settles who is let in meanwhile. It doesn't ask the tentative view, whose
// order a thief can choose by backdating: every revocation that might yet commit shuts its
// target out, so two administrators who revoke each other are both shut out until one has won.

// Barred is whom a replica shuts out. It is immutable.
type Barred struct {
	final   schema.Revocations
	all     schema.Revocations // the final ones, and then the tentative
	roster  commit.Roster
	relayed commit.Roster // a laptop's, from its server
}

// Final lists the committed revocations.
func (b *Barred) Final() []schema.Revoked { return b.final.All() }

// Tentative lists the revocations that have yet to commit.
func (b *Barred) Tentative() []schema.Revoked { return b.all.All()[len(b.Final()):] }

// Token reports whether a's token is to be refused.
func (b *Barred) Token(a schema.Author) bool {
	a.Via = schema.Credential{}
	return b.all.Bars(&a) != schema.CauseNone
}

// Replica reports whether a peer's links are to be refused. A voter's are only
// once that is final, or a revocation could close the way to the group that must judge it;
// and only once it is out of the group, so that no write can take the majority away.
func (b *Barred) Replica(k Key) bool {
	if k.Role != wire.Voter {
		return b.Revoked(k)
	}
	v := commit.Voter{Name: k.Name, Key: k.ID}
	return b.Finally(k.Credential) && !b.roster.Has(v) && !b.mayBeTheOnlyWay(v)
}

// File reports whether a peer's carried files are to be refused. No commit depends on those, so a voter's
// are as soon as its revocation is final: the roster here may be from before its removal.
func (b *Barred) File(k Key) bool { return b.Replica(k) || b.Finally(k.Credential) }

// mayBeTheOnlyWay reports whether a revoked voter is one of enough to commit with all others down.
// The relayed roster may be from before a stolen voter's removal, so it opens the door no wider.
func (b *Barred) mayBeTheOnlyWay(v commit.Voter) bool {
	revoked := 0
	for _, voter := range b.relayed.Voters {
		if b.Finally(schema.Credential{ID: voter.Key}) {
			revoked++
		}
	}
	return b.relayed.Epoch > b.roster.Epoch && b.relayed.Votes(v) && 2*revoked > len(b.relayed.Voters)
}

// Signatures reports whether a final revocation extends to what a key has signed.
func (b *Barred) Signatures(key schema.KeyID) bool {
	return b.Finally(schema.Credential{Issuer: key})
}

// AnySignatures reports whether that is so of any key.
func (b *Barred) AnySignatures() bool {
	return slices.ContainsFunc(b.Final(), func(r schema.Revoked) bool { return r.Issued })
}

// Finally reports whether a final revocation names a replica.
func (b *Barred) Finally(c schema.Credential) bool {
	return b.final.Bars(&schema.Author{Via: c}) != schema.CauseNone
}

// Revoked reports whether any revocation names a replica, final or not.
func (b *Barred) Revoked(k Key) bool {
	return b.all.Bars(&schema.Author{Via: k.Credential}) != schema.CauseNone
}

// A Watch keeps Barred up to date.
type Watch struct {
	barred  *Barred
	final   schema.Revocations
	finalID map[string]bool
	inHead  int // how many revocations the head had at the last look
	pending []pendingRevocation
	fresh   bool // pending has grown since then, or relayed has changed
	relayed commit.Roster
}

type pendingRevocation struct {
	schema.Revoked
	by schema.Author
}

// NewWatch starts from what a replica has saved: the final revocations, the roster that its server
// has relayed, and the tentative writes.
func NewWatch(final []schema.Revoked, relayed commit.Roster, saved []*bayou.Write) *Watch {
	w := &Watch{finalID: map[string]bool{}, relayed: relayed}
	w.addFinal(final)
	w.Notice(saved)
	w.publish(commit.Roster{})
	return w
}

func (w *Watch) addFinal(list []schema.Revoked) (news []schema.Revoked) {
	for _, revoked := range list {
		if !w.finalID[revoked.ID] {
			w.finalID[revoked.ID] = true
			w.final.Add(revoked)
			news = append(news, revoked)
		}
	}
	return news
}

// Notice must be shown every tentative write that the replica takes.
func (w *Watch) Notice(writes []*bayou.Write) {
	for _, write := range writes {
		if booking.OpOf(write.Body) != booking.Revoke {
			continue
		}
		if r := new(booking.Request); r.Decode(write.Body) == nil && r.By.Rights >= booking.Revoke.Needs() {
			w.pending, w.fresh = append(w.pending, pendingRevocation{booking.RevokedBy(write.ID, r), r.By}), true
		}
	}
}

// HearRoster takes a camp server's word on the roster, and reports whether that is news. The
// latest word counts, whatever its epoch, so that a stolen server's can be corrected.
func (w *Watch) HearRoster(roster commit.Roster) bool {
	if roster.Epoch == w.relayed.Epoch && slices.Equal(roster.Voters, w.relayed.Voters) {
		return false
	}
	w.relayed, w.fresh = roster, true
	return true
}

func (w *Watch) publish(roster commit.Roster) {
	// What a token or replica does after its revocation is final can only be rejected.
	w.pending = slices.DeleteFunc(w.pending, func(p pendingRevocation) bool {
		return w.finalID[p.ID] || w.final.Bars(&p.by) != schema.CauseNone
	})
	w.barred, w.fresh = &Barred{final: w.final.Fork(), all: w.final.Fork(), roster: roster, relayed: w.relayed}, false
	for _, p := range w.pending {
		w.barred.all.Add(p.Revoked)
	}
}

// Barred returns whom the replica shuts out, as of the last Update.
func (w *Watch) Barred() *Barred { return w.barred }

// Update takes the committed state and the roster. It returns the revocations that have become
// final, and reports whether Barred has changed.
func (w *Watch) Update(head *state.Tables, roster commit.Roster) (final []schema.Revoked, changed bool) {
	committed, pending := head.Revocations(), len(w.pending)
	final = w.addFinal(committed.All()[w.inHead:])
	w.inHead = len(committed.All())
	w.pending = slices.DeleteFunc(w.pending, func(p pendingRevocation) bool {
		_, decided := head.Lookup(p.ID)
		return decided || head.TurnedAway(p.ID, p.by.Name) != 0
	})
	if changed = len(final) > 0 || w.fresh || len(w.pending) < pending || roster.Epoch != w.barred.roster.Epoch; changed {
		w.publish(roster)
	}
	return final, changed
}

// Disowned reports whether a voter's key has been removed, and revoked at or before the head.
// It has then sealed no later commit, unless it was revoked first and was still the primary.
func Disowned(key trust.KeyID, head *state.Tables, roster commit.Roster) bool {
	if !roster.HasRemoved(key) {
		return false
	}
	revoked := head.Revocations()
	return revoked.Bars(&schema.Author{Via: schema.Credential{ID: key}}) != schema.CauseNone
}
