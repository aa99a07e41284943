package auth

import (
	"slices"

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
	logged  schema.Revocations // those that this replica has seen in the log
	final   schema.Revocations // those, and then the ones that it has on a voter's word
	all     schema.Revocations // the final ones, and then the tentative
	notices []*Notice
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

// Relayed returns the members of the commit group by the word of a laptop's server, unless a voter's own word is as new.
func (b *Barred) Relayed() []commit.Voter {
	if b.relayed.Epoch <= b.roster.Epoch {
		return nil
	}
	return b.relayed.Members()
}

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

// Signatures reports whether a final revocation extends to what a key has signed. That has writes dropped, so it takes the log's word.
func (b *Barred) Signatures(key schema.KeyID) bool {
	return b.logged.Bars(&schema.Author{Via: schema.Credential{Issuer: key}}) != schema.CauseNone
}

// AnySignatures reports whether that is so of any key.
func (b *Barred) AnySignatures() bool {
	return slices.ContainsFunc(b.logged.All(), func(r schema.Revoked) bool { return r.Issued })
}

// Kept is what a replica keeps where no restore of its data folder reaches.
type Kept struct {
	Logged  []schema.Revoked
	Notices []*Notice
}

// Kept returns that. The caller must not change it.
func (b *Barred) Kept() Kept { return Kept{b.logged.All(), b.notices} }

// Finally reports whether a final revocation names a replica.
func (b *Barred) Finally(c schema.Credential) bool {
	return b.final.Bars(&schema.Author{Via: c}) != schema.CauseNone
}

// Revoked reports whether any revocation names a replica, final or not.
func (b *Barred) Revoked(k Key) bool {
	return b.all.Bars(&schema.Author{Via: k.Credential}) != schema.CauseNone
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
