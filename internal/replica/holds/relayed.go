package holds

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/replica/census"
	"emberline/internal/replica/flush"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// A server that is in touch only through others signs each new beacon, and they pass that up to a voter. Otherwise
// it would seem silent, and its holds would come into force again as soon as it had stood them down. A relay can't
// forge that word, and can't keep it for longer than two beacons.

// presencesMax bounds the signatures that one link can have checked or passed on for each beacon.
const presencesMax = 128

// A presenceCount is how many a link has brought since a beacon came.
type presenceCount struct {
	beacon *wire.Beacon
	count  int
}

func (s *Manager) sendPresenceIfDue() {
	b := s.Router.Beacon()
	if b == nil || b == s.signedBeacon || s.Self.Role == wire.Laptop || s.book.Unsure || !s.hasKeepers() || !s.hasHold() && s.Disk.Space() == flush.Plenty {
		return
	}
	up := s.Host.ParentLink()
	if up == nil || up.ToVoter() || !up.Session.Answered() {
		return
	}
	s.signedBeacon = b
	if credentials, err := s.signer.OwnCredentials(s.author()); err == nil {
		m := wire.Presence{Stream: s.signer.Stream(), Credentials: []byte(credentials.Text), Term: b.Term, Count: b.Count}
		if s.reliesUnheard() {
			m.Relied = s.head()
		}
		m.Signature = s.Proofs.Sign(m.Statement())
		up.Session.Send(m)
		s.askForLaptops(up, m)
	}
}

// AdmitsWord reports whether a server's word about some beacon is fresh, and within the link's allowance.
func (s *Manager) AdmitsWord(l *Link, term, count uint64) bool {
	b := s.Router.Beacon()
	if l.presences.beacon != b {
		l.presences = presenceCount{beacon: b}
	}
	l.presences.count++
	return l.presences.count <= presencesMax && b != nil && term == b.Term && count+1 >= b.Count
}

// HearPresence takes a server's word at a voter.
func (s *Manager) HearPresence(m wire.Presence) {
	signer, err := s.Proofs.Examine(bayou.NewCredentials(m.Stream, string(m.Credentials)))
	if err == nil && s.Disk.Space() == flush.Plenty && signer.Signed(m.Statement(), m.Signature) {
		s.hearFrom(signer.Author.Name, signer.Key, m.Relied)
	}
}

// Such a server learns its laptops by a question that goes up with its presence. It asks
// after each beacon until it has an answer, and again whenever its camp changes. The voter keeps nothing about questions.

// A laptopQuestion is the last that a server has asked.
type laptopQuestion struct {
	term, count uint64 // of the beacon
	news        uint64 // of the server's census then
	answered    bool
}

func (s *Manager) askForLaptops(up *Link, p wire.Presence) {
	if !s.isServer() || s.question.answered && s.question.news == s.Census.News() {
		return
	}
	s.question = laptopQuestion{term: p.Term, count: p.Count, news: s.Census.News()}
	linked := slices.DeleteFunc(s.Census.Reports(), func(e wire.Report) bool { return !e.Linked || e.Site != s.Self.Site })
	m := wire.Laptops{Stream: p.Stream, Term: p.Term, Count: p.Count, List: linked[:min(len(linked), census.ShareMax)], Credentials: p.Credentials}
	m.Signature = s.Proofs.Sign(m.Statement())
	up.Session.Send(m)
}

// signerOf returns who has signed a message, unless that is nobody or a revoked replica.
func (s *Manager) signerOf(m wire.Laptops) (key schema.KeyID, voter bool) {
	signer, err := s.Proofs.Examine(bayou.NewCredentials(m.Stream, string(m.Credentials)))
	if err != nil || !signer.Signed(m.Statement(), m.Signature) || s.Writes.Tables().ShutsOut(schema.Credential{ID: signer.Key, Issuer: signer.Author.Via.Issuer}) {
		return key, false
	}
	return signer.Key, signer.Voter
}

// AnswerLaptops believes only a server that keeps a hold, and only about that hold's site. It turns the question into
// its answer, and reports whether it has. If the question has brought news, the answer is left to the next one.
func (s *Manager) AnswerLaptops(m *wire.Laptops) bool {
	key, _ := s.signerOf(*m)
	for _, h := range s.Writes.Tables().Holds() {
		i := slices.IndexFunc(h.Keepers, func(k schema.Keeper) bool { return k.Server && k.Key.ID == key })
		if i < 0 || key == (schema.KeyID{}) {
			continue
		}
		for _, e := range m.List[:min(len(m.List), census.ShareMax)] {
			if old, known := s.Census.Of(e.Name); e.Role == wire.Laptop && e.Site == h.Site && (!known || old.Role == wire.Laptop) {
				s.Census.Note(h.Keepers[i].Name, e)
			}
		}
		if !s.Census.Saved() {
			return false
		}
		m.Answer, m.List, m.Credentials = true, namesFor(h.Site, s.liveLaptops()), []byte(s.Proofs.Vouch(m.Stream).Text)
		m.Signature = s.Proofs.Sign(m.Statement())
		return true
	}
	return false
}

// HearNamedLaptops takes the answer to a server's last question.
func (s *Manager) HearNamedLaptops(m wire.Laptops) {
	if q := &s.question; s.isServer() && !q.answered && m.Stream == s.signer.Stream() && m.Term == q.term && m.Count == q.count {
		if _, q.answered = s.signerOf(m); q.answered {
			s.HearLaptops(m.List)
		}
	}
}
