package replica

import (
	"slices"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/origin"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// A voter may sign for any write. Once its key is revoked with all that it has signed, a write that
// rests on such a signature is disowned: nobody who has heard of that will take it. It may be forged,
// and then must leave the view. Or it may be honest, and then its origin must send it again, which it
// does only to a peer that lacks it. So a replica drops such writes. It does that at a start, when no
// view and no link counts on them, and starts again for the purpose.
//
// A voter that lacks the origin's signature notes on whose word it has a write, and passes that on with it.

// A hearing is how some writes have come to a voter: under another's credentials, or else on its bare word.
type hearing struct {
	stream bayou.Stream
	under  *bayou.Credentials
	from   schema.KeyID
}

// hearingsMax bounds the notes that are at hand. The same ones are made again.
const hearingsMax = 4096

// noteSecondhand gives the writes that have reached a voter the proofs with which it is to keep them.
func (r *Replica) noteSecondhand(from auth.Key, writes []*bayou.Write) {
	// A revoked voter that still has its seat would otherwise cause one start after another, here or at itself.
	barred := r.db.revocations.Barred()
	exempt := barred.Signatures(r.Credential.ID) || from.Role == wire.Voter && barred.Signatures(from.ID)
	// Most writes come to the primary from its own group, and commit at once.
	routine := r.voter != nil && r.voter.primary != nil && r.members.roster.Has(commit.Voter{Name: from.Name, Key: from.ID})
	for _, w := range writes {
		switch {
		case w.Proof != nil && w.Proof.Spare:
			if routine {
				w.Proof = nil
			}
		case exempt, w.Proof == origin.Proven:
			w.Proof = nil
		case w.Proof != nil:
			w.Proof = r.db.secondhand(hearing{stream: w.Stream, under: w.Proof.Credentials})
		case from.Role == wire.Voter && !routine:
			w.Proof = r.db.secondhand(hearing{stream: w.Stream, from: from.ID})
		}
	}
}

func (db *database) secondhand(h hearing) *bayou.Proof {
	if db.hearings == nil || len(db.hearings) >= hearingsMax {
		db.hearings = map[hearing]*bayou.Proof{}
	}
	if db.hearings[h] == nil {
		sources := []schema.KeyID{h.from}
		if h.under != nil {
			sources = db.Proofs.Vouchers(h.under)
		}
		db.hearings[h] = bayou.Secondhand(db.Proofs.Vouch(h.stream, sources[:min(len(sources), origin.SourcesMax)]...))
	}
	return db.hearings[h]
}

// disowned returns a test for such writes.
func (db *database) disowned() func(*bayou.Write) bool {
	barred, judged := db.revocations.Barred(), map[*bayou.Credentials]bool{}
	if !barred.AnySignatures() {
		return func(*bayou.Write) bool { return false }
	}
	return func(w *bayou.Write) bool {
		if w.Proof == nil {
			return false
		}
		stolen, known := judged[w.Proof.Credentials]
		if !known {
			stolen = slices.ContainsFunc(db.Proofs.Vouchers(w.Proof.Credentials), barred.Signatures)
			judged[w.Proof.Credentials] = stolen
		}
		return stolen
	}
}

// dropDisowned takes them off the disk, given the ends of their streams. The log has parked the others in
// those streams, which stay, since they may be ones that this replica has acknowledged.
func (db *database) dropDisowned(streams bayou.Vector, count int) {
	db.madeGaps = true
	db.forget(streams) // it reaches the disk in one batch with what follows
	for s := range streams {
		db.Tail.Add(db.log.Parked(s))
	}
	db.Log.Warn("dropped tentative writes that a revoked voter has signed; their origins will send the real ones again", "writes", count)
}

// seekDisowned is told of the revocations that have just become final.
func (db *database) seekDisowned(final []schema.Revoked) {
	if slices.ContainsFunc(final, func(r schema.Revoked) bool { return r.Issued }) {
		db.holdsDisowned = db.holdsDisowned || db.log.HoldsAny(db.disowned())
	}
}

// startAgainIfDisowned waits until the revocation is on disk, where the next start will find it.
func (db *database) startAgainIfDisowned() {
	if db.holdsDisowned && db.loaded {
		db.disk.Tail.Sync()
		db.out.StartAgain = db.out.StartAgain || db.disk.Tail.Has(db.revokedSaved)
	}
}
