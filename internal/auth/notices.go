package auth

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// A revocation is a write, but some replicas take no commits or no writes: one that is low on disk or too old for the log, and a
// cut-off camp with a long backlog. So each also travels by itself, as a notice that takes little room and that anybody can check.
// journal/revocations-by-themselves.md has the reasons.

// A Notice is a wire.Revocations whose signature has been checked. It never changes.
type Notice struct {
	wire.Revocations
	Signer schema.KeyID
	By     schema.Author // of tentative ones

	from   schema.KeyID // the peer that has brought it
	serial uint64       // of a tentative one; of a final one, how many revocations are known with it
}

// tentativeNoticesMax is how many one replica may have signed at a time. Further revocations spread only as writes.
const tentativeNoticesMax = 256

// finalNotices are those that voters have signed, in the order in which they have brought news.
type finalNotices struct {
	notices []*Notice
	list    []schema.Revoked
	has     map[schema.Revoked]bool
	sums    []uint64 // of the list's first so many
	round   int      // counts the times that notices have been dropped
	signed  int      // at a voter: how many of the head's revocations are known to be in the list
}

func (f *finalNotices) reset() {
	*f = finalNotices{has: map[schema.Revoked]bool{}, sums: []uint64{1}, round: f.round + 1}
}

func (f *finalNotices) add(n *Notice, list []schema.Revoked) {
	known := len(f.list)
	for _, r := range list {
		if !f.has[r] {
			hash := sha256.Sum256(wire.AppendRevoked(nil, r))
			f.list, f.has[r], f.sums = append(f.list, r), true, append(f.sums, f.sums[len(f.list)]+binary.BigEndian.Uint64(hash[:]))
		}
	}
	if len(f.list) > known {
		n.serial, f.notices = uint64(len(f.list)), append(f.notices, n)
	}
}

// dropSigned forgets what the voters have signed that the log revokes, since a thief may have made it up. The others sign the rest again.
func (f *finalNotices) dropSigned(logged *schema.Revocations) {
	revoked := func(n *Notice) bool {
		return logged.Bars(&schema.Author{Via: schema.Credential{ID: n.Signer}}) != schema.CauseNone
	}
	if !slices.ContainsFunc(f.notices, revoked) {
		return
	}
	rest := slices.DeleteFunc(f.notices, revoked)
	f.reset()
	for _, n := range rest {
		list, _ := n.List() // it has been read before
		f.add(new(*n), list)
	}
}

func (w *Watch) add(n *Notice, list []schema.Revoked) {
	if w.fresh = true; n.Final {
		w.finals.add(n, list)
		return
	}
	w.serial++
	n.serial, w.tentative = w.serial, append(w.tentative, n)
	for _, r := range list {
		w.pending = append(w.pending, pendingRevocation{Revoked: r, by: n.By, notice: n})
	}
}

// noticed returns the tentative revocations that are in some notice.
func (w *Watch) noticed() map[schema.Revoked]bool {
	noticed := map[schema.Revoked]bool{}
	for _, p := range w.pending {
		noticed[p.Revoked] = noticed[p.Revoked] || p.notice != nil
	}
	return noticed
}

// sign makes no notice that peers would refuse. A write of this replica's may have come back to it under a voter's credentials.
func (w *Watch) sign(final bool, under *bayou.Credentials, list []schema.Revoked) {
	for part := range slices.Chunk(list, wire.RevocationsMax) {
		m := wire.Revocations{Final: final, Stream: under.ID.Stream, Credentials: []byte(under.Text)}
		for _, r := range part {
			m.Rows = wire.AppendRevoked(m.Rows, r)
		}
		m.Signature = w.notary.Sign(m.Statement())
		if n, err := w.check(m, part); err == nil {
			w.add(n, part)
		}
	}
}

// release acts on the revocations of the replica's own clients, and signs them.
func (w *Watch) release() {
	if len(w.withheld) == 0 {
		return
	}
	noticed := w.noticed()
	var run []schema.Revoked
	for i, p := range w.withheld {
		if w.pending = append(w.pending, p); p.warrant != nil && !noticed[p.Revoked] {
			run = append(run, p.Revoked)
		}
		if len(run) > 0 && (i+1 == len(w.withheld) || w.withheld[i+1].by != p.by || w.withheld[i+1].warrant == nil) {
			w.sign(false, p.warrant, run)
			run = nil
		}
	}
	w.withheld, w.fresh = nil, true
}

// SignFinal has a voter sign the revocations in its head that no voter has. It never signs what it has only heard.
func (w *Watch) SignFinal(head *state.Tables) {
	committed := head.Revoked()
	if w.finals.signed >= len(committed) || w.barred.Finally(schema.Credential{ID: w.self}) {
		return
	}
	unsigned := slices.DeleteFunc(slices.Clone(committed[w.finals.signed:]), func(r schema.Revoked) bool { return w.finals.has[r] })
	w.finals.signed = len(committed)
	w.sign(true, w.notary.Vouch(0), unsigned)
}

// Hear takes a peer's notice. An error means that no honest peer would have sent it.
func (w *Watch) Hear(from schema.KeyID, m wire.Revocations, head *state.Tables) error {
	list, err := m.List()
	if err != nil || !slices.ContainsFunc(list, func(r schema.Revoked) bool { return !w.finals.has[r] }) {
		return err
	}
	n, err := w.check(m, list)
	if err == nil && !w.barred.Finally(schema.Credential{ID: n.Signer}) && (m.Final || w.isNews(n, list, head)) {
		n.from = from
		w.add(n, list)
	}
	return err
}

// check wants a voter behind final revocations, and an administrator's token behind tentative ones.
func (w *Watch) check(m wire.Revocations, list []schema.Revoked) (*Notice, error) {
	signer, err := w.notary.Examine(bayou.NewCredentials(m.Stream, string(m.Credentials)))
	if err != nil {
		return nil, err
	}
	may := m.Final && signer.Voter || !m.Final && !signer.Voter && !signer.Tokenless && signer.Author.Rights >= booking.Revoke.Needs() &&
		!slices.ContainsFunc(list, func(r schema.Revoked) bool { return r.By != signer.Author.Name })
	if !may || !signer.Signed(m.Statement(), m.Signature) {
		return nil, errors.New("neither a voter nor an administrator stands behind its revocations")
	}
	return &Notice{Revocations: m, Signer: signer.Key, By: signer.Author}, nil
}

// isNews reports whether a tentative notice is worth keeping. One that shuts out its own signer is not,
// since the write itself, and the backlog ahead of that, may have to come this way.
func (w *Watch) isNews(n *Notice, list []schema.Revoked, head *state.Tables) bool {
	var own schema.Revocations
	for _, r := range list {
		own.Add(r)
	}
	if own.Bars(&schema.Author{Via: n.By.Via}) != schema.CauseNone {
		return false
	}
	signed, noticed := 0, w.noticed()
	for _, o := range w.tentative {
		if o.Signer == n.Signer {
			signed++
		}
	}
	return signed < tentativeNoticesMax && w.barred.final.Bars(&n.By) == schema.CauseNone &&
		slices.ContainsFunc(list, func(r schema.Revoked) bool { return !noticed[r] && !w.isLogged[r] && !isDecided(head, r.ID, n.By) })
}

// Sum stands for the final notices, in a Hello.
func (w *Watch) Sum() wire.RevokedSum {
	return wire.RevokedSum{Count: uint32(len(w.finals.list)), Sum: w.finals.sums[len(w.finals.list)]}
}

// Told is how far a peer has been sent the notices. Its zero value is for one that takes none.
type Told struct {
	peer             schema.KeyID
	round            int
	final, tentative uint64 // serials
	finalUpTo        uint64 // or zero for all that come
}

// Greet takes the Sum in a peer's Hello. A peer that has its own source of final revocations is sent only those that it lacks now.
func (w *Watch) Greet(peer schema.KeyID, theirs wire.RevokedSum, hasOwn bool) Told {
	if theirs.Sum == 0 {
		return Told{}
	}
	t, own := Told{peer: peer, round: w.finals.round}, w.Sum()
	if theirs.Count > own.Count || w.finals.sums[theirs.Count] == theirs.Sum {
		t.final = uint64(min(theirs.Count, own.Count))
	}
	if hasOwn {
		t.finalUpTo = uint64(own.Count) + 1
	}
	return t
}

// Next returns a notice that the peer is still to be sent, if there is one.
func (w *Watch) Next(t *Told, tentativeToo bool) (m wire.Revocations, due bool) {
	if t.round == 0 {
		return m, false
	} else if t.round != w.finals.round {
		t.round, t.final = w.finals.round, 0
	}
	n := t.next(w.finals.notices, &t.final)
	if n != nil && t.finalUpTo != 0 && n.serial >= t.finalUpTo {
		n = nil
	}
	if n == nil && tentativeToo {
		n = t.next(w.tentative, &t.tentative)
	}
	if n == nil {
		return m, false
	}
	return n.Revocations, true
}

// next moves a serial on to the next notice that has not come from the peer itself.
func (t *Told) next(notices []*Notice, serial *uint64) *Notice {
	i := len(notices)
	for i > 0 && notices[i-1].serial > *serial {
		i--
	}
	for _, n := range notices[i:] {
		if *serial = n.serial; n.from != t.peer {
			return n
		}
	}
	return nil
}
