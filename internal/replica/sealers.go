package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/state"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// sealers are the voters whose seals a replica can check. Each voter tells its peers of
// its own certificate, and they tell theirs, ahead of any block. So whoever holds a block
// holds its sealer's certificate. None is ever dropped: segments outlive their sealers.
type sealers struct {
	notary Notary
	own    trust.KeyID // at a voter
	list   []knownSealer
	sum    uint64 // for a Hello
}

type knownSealer struct {
	trust.VoterKey
	certificate []byte
}

func newSealers(notary Notary) sealers { return sealers{notary: notary} }

// learn returns the certificates that were news, also when a later one is in error.
func (s *sealers) learn(certificates [][]byte) (news [][]byte, err error) {
	for _, certificate := range certificates {
		if slices.ContainsFunc(s.list, func(known knownSealer) bool { return bytes.Equal(known.certificate, certificate) }) {
			continue
		}
		key, err := s.notary.Voter(certificate)
		switch {
		case err != nil:
			return news, fmt.Errorf("%w: %w", errForged, err)
		case s.find(key.ID) != nil:
			continue
		case len(s.list) == wire.SealersMax:
			return news, fmt.Errorf("the cluster has had more than %d voters", wire.SealersMax)
		}
		s.list, news = append(s.list, knownSealer{key, certificate}), append(news, certificate)
		s.sum ^= binary.BigEndian.Uint64(key.ID[:])
	}
	return news, nil
}

func (s *sealers) find(id trust.KeyID) *knownSealer {
	if i := slices.IndexFunc(s.list, func(known knownSealer) bool { return known.ID == id }); i >= 0 {
		return &s.list[i]
	}
	return nil
}

// check verifies a seal's signature.
func (s *sealers) check(b bayou.Block) error {
	last, seal := b.Last(), b.Seal
	switch by := s.find(seal.Sealer); {
	case by == nil:
		return fmt.Errorf("%w: commit %d is sealed by key %x, which is no known voter's", errForged, last, seal.Sealer)
	case !by.Signed(b.Statement(), seal.Signature):
		return fmt.Errorf("%w: the seal on commit %d is not %s's", errForged, last, by.Name)
	}
	return nil
}

func (s *sealers) certificates() (all wire.Sealers) {
	for _, known := range s.list {
		all = append(all, known.certificate)
	}
	return all
}

// loadSealers starts from those that were saved with the history.
func (r *Replica) loadSealers() error {
	saved, err := r.history.LoadSealers()
	if err != nil {
		return err
	}
	r.sealers = newSealers(r.cfg.Seals)
	if _, err := r.sealers.learn(saved); err != nil {
		return asDamage(err)
	}
	if !r.isVoter() {
		return nil
	}
	certificate := r.cfg.Seals.Certificates()
	own, err := r.cfg.Seals.Voter(certificate)
	if err != nil {
		return err
	}
	r.sealers.own = own.ID
	return r.learnSealers(nil, wire.Sealers{certificate})
}

// learnSealers takes certificates, saves the new ones and passes them on.
func (r *Replica) learnSealers(from *Link, certificates wire.Sealers) error {
	news, err := r.sealers.learn(certificates)
	if len(news) == 0 {
		return err
	}
	r.history.AddSealers(news)
	for _, l := range r.links {
		if l.greeted && l != from {
			r.enqueue(l, wire.Sealers(news), 0)
		}
	}
	return err
}

// disowns reports whether a voter's key has been removed, and revoked at or before the head.
// It has then sealed no later commit, unless it was revoked first and was still the primary.
// For that case its seals stay good when a server passes them on.
func (r *Replica) disowns(key trust.KeyID) bool {
	if !r.Roster().HasRemoved(key) {
		return false
	}
	revoked := r.log.Tables().Revocations()
	return revoked.Bars(&state.Author{Via: state.Credential{ID: key}}) != state.CauseNone
}
