package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A Notary makes and checks the signatures on commits. It must be safe for concurrent use.
type Notary interface {
	// Certificates returns this replica's own, for others to pass to Voter.
	Certificates() []byte
	Sign(statement []byte) [trust.SignatureSize]byte
	// Voter returns the key in a certificate, if that is of a voter of this cluster.
	Voter(certificates []byte) (trust.VoterKey, error)
}

// signers are the voters whose seals a replica can check. Each voter tells its peers of
// its own certificate, and they tell theirs, ahead of any block. So whoever holds a block
// holds its signer's certificate. None is ever dropped: ranges outlive their signers.
type signers struct {
	notary Notary
	own    trust.KeyID // at a voter
	list   []signer
	sum    uint64 // for a Hello
}

type signer struct {
	trust.VoterKey
	certificate []byte
}

func newSigners(notary Notary) signers { return signers{notary: notary} }

// learn returns the certificates that were news, also when a later one is in error.
func (s *signers) learn(certificates [][]byte) (news [][]byte, err error) {
	for _, certificate := range certificates {
		if slices.ContainsFunc(s.list, func(known signer) bool { return bytes.Equal(known.certificate, certificate) }) {
			continue
		}
		key, err := s.notary.Voter(certificate)
		switch {
		case err != nil:
			return news, fmt.Errorf("%w: %w", errForged, err)
		case s.find(key.ID) != nil:
			continue
		case len(s.list) == wire.SignersMax:
			return news, fmt.Errorf("the cluster has had more than %d voters", wire.SignersMax)
		}
		s.list, news = append(s.list, signer{key, certificate}), append(news, certificate)
		s.sum ^= binary.BigEndian.Uint64(key.ID[:])
	}
	return news, nil
}

func (s *signers) find(id trust.KeyID) *signer {
	if i := slices.IndexFunc(s.list, func(known signer) bool { return known.ID == id }); i >= 0 {
		return &s.list[i]
	}
	return nil
}

// check verifies a seal's signature.
func (s *signers) check(last bayou.CSN, digest bayou.Digest, seal bayou.Seal) error {
	switch by := s.find(seal.Signer); {
	case by == nil:
		return fmt.Errorf("%w: commit %d is sealed by key %x, which is no known voter's", errForged, last, seal.Signer)
	case !by.Signed(seal.Statement(last, digest), seal.Signature):
		return fmt.Errorf("%w: the seal on commit %d is not %s's", errForged, last, by.Name)
	}
	return nil
}

func (s *signers) certificates() (all wire.Signers) {
	for _, known := range s.list {
		all = append(all, known.certificate)
	}
	return all
}

// loadSigners starts from those that were saved with the history.
func (r *Replica) loadSigners() error {
	saved, err := r.history.LoadSigners()
	if err != nil {
		return err
	}
	r.signers = newSigners(r.cfg.Notary)
	if _, err := r.signers.learn(saved); err != nil {
		return asDamage(err)
	}
	if !r.isVoter() {
		return nil
	}
	certificate := r.cfg.Notary.Certificates()
	own, err := r.cfg.Notary.Voter(certificate)
	if err != nil {
		return err
	}
	r.signers.own = own.ID
	return r.learnSigners(nil, wire.Signers{certificate})
}

// learnSigners takes certificates, saves the new ones and passes them on.
func (r *Replica) learnSigners(from *Link, certificates wire.Signers) error {
	news, err := r.signers.learn(certificates)
	if len(news) == 0 {
		return err
	}
	r.history.AddSigners(news)
	for _, l := range r.links {
		if l.greeted && l != from {
			r.enqueue(l, wire.Signers(news), 0)
		}
	}
	return err
}
