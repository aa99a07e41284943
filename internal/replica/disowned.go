package replica

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// A voter may sign for any write. Once its key is revoked with all that it has signed, a write that
// rests on such a signature is disowned: nobody who has heard of that will take it. It may be forged,
// and then must leave the view. Or it may be honest, and then its origin must send it again, which it
// does only to a peer that lacks it. So a replica drops such writes. It does that at a start, when no
// view and no link counts on them, and starts again for the purpose.

// disowned returns a test for such writes.
func (db *database) disowned() func(*bayou.Write) bool {
	barred, judged := db.revocations.Barred(), map[*bayou.Papers]bool{}
	if !barred.AnySignatures() {
		return func(*bayou.Write) bool { return false }
	}
	return func(w *bayou.Write) bool {
		if w.Proof == nil {
			return false
		}
		stolen, known := judged[w.Proof.Papers]
		if !known {
			key, vouched := db.Proofs.Voucher(w.Proof.Papers)
			stolen = vouched && barred.Signatures(key)
			judged[w.Proof.Papers] = stolen
		}
		return stolen
	}
}

// dropDisowned takes them off the disk, and returns the rest of the saved writes. Others in the same
// stream stay, since they may be ones that this replica has acknowledged.
func (db *database) dropDisowned(saved []*bayou.Write) []*bayou.Write {
	disowned, streams, before := db.disowned(), bayou.Vector{}, len(saved)
	for _, w := range saved {
		if streams[w.Stream] != 0 || disowned(w) {
			streams[w.Stream] = w.Seq
		}
	}
	if len(streams) == 0 {
		return saved
	}
	saved = slices.DeleteFunc(saved, disowned)
	db.forget(streams) // it reaches the disk in one batch with what follows
	db.Tail.Add(slices.DeleteFunc(slices.Clone(saved), func(w *bayou.Write) bool { return streams[w.Stream] == 0 }))
	db.Log.Warn("dropped tentative writes that a revoked voter has signed; their origins will send the real ones again", "writes", before-len(saved))
	return saved
}

// seekDisowned is told of the revocations that have just become final.
func (db *database) seekDisowned(final []state.Revoked) {
	if slices.ContainsFunc(final, func(r state.Revoked) bool { return r.Issued }) {
		db.holdsDisowned = db.holdsDisowned || db.log.HoldsAny(db.disowned())
	}
}

// startAgainIfDisowned waits until the revocation is on disk, where the next start will find it.
func (db *database) startAgainIfDisowned() {
	if db.holdsDisowned && db.loaded {
		db.flush.tail.want(db.Tail.Mark())
		db.out.StartAgain = db.out.StartAgain || db.flush.tail.saved >= db.revokedSaved
	}
}
