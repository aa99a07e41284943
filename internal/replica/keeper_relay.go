package replica

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/replica/census"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// A server that is in touch only through others learns its laptops by a question that goes up with its presence. It asks
// after each beacon until it has an answer, and again whenever its camp changes. The voter keeps nothing about questions.

// A laptopQuestion is the last that a server has asked.
type laptopQuestion struct {
	term, count uint64 // of the beacon
	news        uint64 // of the server's census then
	answered    bool
}

func (r *Replica) askForLaptops(up *Link, p wire.Presence) {
	s := r.steward
	if !s.isServer() || s.question.answered && s.question.news == r.census.News() {
		return
	}
	s.question = laptopQuestion{term: p.Term, count: p.Count, news: r.census.News()}
	linked := slices.DeleteFunc(r.census.Reports(), func(e wire.Report) bool { return !e.Linked || e.Site != r.Self.Site })
	m := wire.Laptops{Stream: p.Stream, Term: p.Term, Count: p.Count, List: linked[:min(len(linked), census.ShareMax)], Credentials: p.Credentials}
	m.Signature = r.Proofs.Sign(m.Statement())
	up.Session.Send(m)
}

func (r *Replica) receiveLaptops(l *Link, m wire.Laptops) {
	var next *Link
	switch {
	case !r.admitsWord(l, m.Term, m.Count):
	case m.Answer && len(m.Path) > 0:
		next, m.Path = r.pathDown(m.Path)
	case m.Answer:
		r.hearNamedLaptops(m)
	case r.isVoter():
		next = r.answerLaptops(l, &m)
	default:
		next, m.Path = r.pathUp(l, m.Path)
	}
	if next != nil {
		next.Session.Send(m)
	}
}

// signerOf returns who has signed a message, unless that is nobody or a revoked replica.
func (r *Replica) signerOf(m wire.Laptops) (key schema.KeyID, voter bool) {
	signer, err := r.Proofs.Examine(bayou.NewCredentials(m.Stream, string(m.Credentials)))
	if err != nil || !signer.Signed(m.Statement(), m.Signature) || r.db.log.Tables().ShutsOut(schema.Credential{ID: signer.Key, Issuer: signer.Author.Via.Issuer}) {
		return key, false
	}
	return signer.Key, signer.Voter
}

// answerLaptops believes only a server that keeps a hold, and only about that hold's site. It turns the question into
// its answer, and returns the link for that. If the question has brought news, the answer is left to the next one.
func (r *Replica) answerLaptops(l *Link, m *wire.Laptops) *Link {
	key, _ := r.signerOf(*m)
	for _, h := range r.db.log.Tables().Holds() {
		i := slices.IndexFunc(h.Keepers, func(k schema.Keeper) bool { return k.Server && k.Key.ID == key })
		if i < 0 || key == (schema.KeyID{}) {
			continue
		}
		for _, e := range m.List[:min(len(m.List), census.ShareMax)] {
			if old, known := r.census.Of(e.Name); e.Role == wire.Laptop && e.Site == h.Site && (!known || old.Role == wire.Laptop) {
				r.census.Note(h.Keepers[i].Name, e)
			}
		}
		if !r.census.Saved() {
			return nil
		}
		m.Answer, m.List, m.Credentials = true, namesFor(h.Site, r.steward.liveLaptops()), []byte(r.Proofs.Vouch(m.Stream).Text)
		m.Signature = r.Proofs.Sign(m.Statement())
		return l
	}
	return nil
}

func (r *Replica) hearNamedLaptops(m wire.Laptops) {
	s := r.steward
	if q := &s.question; s.isServer() && !q.answered && m.Stream == s.signer.Stream() && m.Term == q.term && m.Count == q.count {
		if _, q.answered = r.signerOf(m); q.answered {
			s.hearLaptops(m.List)
		}
	}
}
