package origin

import (
	"errors"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
)

// warrantsMax bounds the papers that a Signer has at hand. It makes the same ones again.
const warrantsMax = 4096

// A Signer proves the writes of a replica's own stream.
type Signer struct {
	notary Notary
	own    Own
	voter  bool // then a Sender signs the writes as they leave
	papers map[state.Author]*bayou.Papers

	chain bayou.Digest
	run   bayou.Run
}

// NewSigner begins a stream. The nonce must never have been used with this notary.
func NewSigner(notary Notary, nonce uint64, voter bool) *Signer {
	return &Signer{notary: notary, own: Own{notary.Stream(nonce), nonce}, voter: voter, papers: map[state.Author]*bayou.Papers{}}
}

// Stream returns the stream that the signer signs.
func (s *Signer) Stream() bayou.Stream { return s.own.Stream }

// Papers returns what Add needs for a body that was made under the token.
func (s *Signer) Papers(body, token string) (*bayou.Papers, error) {
	return s.PapersOf(booking.AuthorOf(body), booking.OpOf(body), token)
}

// PapersOf is Papers for a request that has yet to be encoded.
func (s *Signer) PapersOf(author state.Author, op booking.Op, token string) (*bayou.Papers, error) {
	// A voter needs no warrant, but a write that has one outlasts the revocation of its word. Only its word raises the level.
	if s.voter && (token == "" || op == booking.Upgrade) {
		return nil, nil
	}
	return s.warranted(author, token)
}

// OwnPapers returns those that show the replica's key and need no token, given its AuthorOf.
func (s *Signer) OwnPapers(self state.Author) (*bayou.Papers, error) { return s.warranted(self, "") }

func (s *Signer) warranted(author state.Author, token string) (*bayou.Papers, error) {
	if p := s.papers[author]; p != nil {
		return p, nil
	}
	p, err := s.notary.Warrant(s.own, author, token)
	if err != nil {
		return nil, err
	}
	if len(s.papers) >= warrantsMax {
		clear(s.papers)
	}
	s.papers[author] = p
	return p, nil
}

// Inherit is Papers for the copy of a write that this replica has accepted in another stream. It needs no token.
func (s *Signer) Inherit(w *bayou.Write) (*bayou.Papers, error) {
	author := booking.AuthorOf(w.Body)
	if p := s.papers[author]; p != nil {
		return p, nil
	}
	if w.Proof != nil {
		m, err := s.notary.Examine(w.Proof.Papers)
		if err == nil && !m.Voter && m.Author == author {
			s.papers[author] = s.notary.Transfer(s.own, w.Proof.Papers)
			return s.papers[author], nil
		}
	}
	if !s.voter {
		return nil, errors.New("the write has come back without its author's warrant")
	}
	return nil, nil
}

// InRun reports whether the next write must have the stamp of the last.
func (s *Signer) InRun() bool { return s.run.Last != nil }

// Add gives the stream's next write its proof. Nobody may see the write until its run has ended.
func (s *Signer) Add(w *bayou.Write, papers *bayou.Papers) {
	if !s.voter {
		w.Proof = &bayou.Proof{Before: s.chain, Papers: papers}
		s.chain = extend(s.chain, w)
	} else if papers != nil {
		w.Proof = bayou.Warranted(papers)
	}
	if s.run.Add(w); s.run.Full() {
		s.EndRun()
	}
}

// EndRun signs the writes that are not signed yet.
func (s *Signer) EndRun() {
	if s.InRun() && !s.voter {
		s.run.Last.Proof.Signature, s.run.Last.Proof.Checked = s.notary.Sign(s.chain), true
	}
	s.run = bayou.Run{}
}
