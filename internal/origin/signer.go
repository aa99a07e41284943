package origin

import (
	"errors"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

// warrantsMax bounds the credentials that a Signer has at hand. It makes the same ones again.
const warrantsMax = 4096

// A Signer proves the writes of a replica's own stream.
type Signer struct {
	notary      Notary
	own         Own
	voter       bool // then a Sender signs the writes as they leave
	credentials map[schema.Author]*bayou.Credentials

	chain bayou.Digest
	run   bayou.Run
}

// NewSigner begins a stream. The nonce must never have been used with this notary.
func NewSigner(notary Notary, nonce uint64, voter bool) *Signer {
	return &Signer{notary: notary, own: Own{notary.Stream(nonce), nonce}, voter: voter, credentials: map[schema.Author]*bayou.Credentials{}}
}

// Stream returns the stream that the signer signs.
func (s *Signer) Stream() bayou.Stream { return s.own.Stream }

// Credentials returns what Add needs for a body that was made under the token.
func (s *Signer) Credentials(body, token string) (*bayou.Credentials, error) {
	return s.CredentialsOf(booking.AuthorOf(body), booking.OpOf(body), token)
}

// CredentialsOf is Credentials for a request that has yet to be encoded.
func (s *Signer) CredentialsOf(author schema.Author, op booking.Op, token string) (*bayou.Credentials, error) {
	// A voter needs no warrant, but a write that has one outlasts the revocation of its word. Only its word raises the level.
	if s.voter && (token == "" || op == booking.Upgrade) {
		return nil, nil
	}
	return s.warranted(author, token)
}

// OwnCredentials returns those that show the replica's key and need no token, given its AuthorOf.
func (s *Signer) OwnCredentials(self schema.Author) (*bayou.Credentials, error) {
	return s.warranted(self, "")
}

func (s *Signer) warranted(author schema.Author, token string) (*bayou.Credentials, error) {
	if p := s.credentials[author]; p != nil {
		return p, nil
	}
	p, err := s.notary.Warrant(s.own, author, token)
	if err != nil {
		return nil, err
	}
	if len(s.credentials) >= warrantsMax {
		clear(s.credentials)
	}
	s.credentials[author] = p
	return p, nil
}

// Inherit is Credentials for the copy of a write that this replica has accepted in another stream. It needs no token.
func (s *Signer) Inherit(w *bayou.Write) (*bayou.Credentials, error) {
	author := booking.AuthorOf(w.Body)
	if p := s.credentials[author]; p != nil {
		return p, nil
	}
	if w.Proof != nil {
		m, err := s.notary.Examine(w.Proof.Credentials)
		if err == nil && !m.Voter && m.Author == author {
			s.credentials[author] = s.notary.Transfer(s.own, w.Proof.Credentials)
			return s.credentials[author], nil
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
func (s *Signer) Add(w *bayou.Write, credentials *bayou.Credentials) {
	if !s.voter {
		w.Proof = &bayou.Proof{Before: s.chain, Credentials: credentials}
		s.chain = extend(s.chain, w)
	} else if credentials != nil {
		w.Proof = bayou.Warranted(credentials)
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
