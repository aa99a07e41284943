// Package auth answers two questions for a replica: whether a voter has signed a block or a
// beacon, and who has been revoked. Package origin answers who has signed a tentative write.
//
// It does no I/O, and is handed its cryptography.
package auth

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"emberline/internal/bayou"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// ErrForged marks what no voter is known to stand behind. It ends a link, but is no cause for
// alarm: any thief can bring it about.
var ErrForged = errors.New("unproven commits")

// A Notary makes and checks voters' signatures. It must be safe for concurrent use.
type Notary interface {
	// Certificates returns this replica's own, for others to pass to Voter.
	Certificates() []byte
	Sign(statement []byte) [trust.SignatureSize]byte
	// Voter returns the key in a certificate, if that is of a voter of this cluster.
	Voter(certificates []byte) (trust.VoterKey, error)
}

// Sealers are the voters whose signatures a replica can check.
//
// The primary seals each block before it proposes it. Only voters see a proposal, so a seal that
// has reached anybody else is that of a commit. Each voter tells its peers of its own certificate,
// and they tell theirs, ahead of any block. None is ever dropped: segments outlive their sealers.
type Sealers struct {
	notary Notary
	list   []sealer
	sum    uint64

	mu     sync.Mutex        // guards the rest, and changes to list
	proven []wire.SealedHead // by CheckAhead, the latest last
}

// provenMax is twice as many blocks as a link decodes ahead.
const provenMax = 16

type sealer struct {
	trust.VoterKey
	certificate []byte
}

// NewSealers returns an empty list.
func NewSealers(notary Notary) *Sealers { return &Sealers{notary: notary} }

// Learn returns the certificates that were news, also when a later one is in error.
func (s *Sealers) Learn(certificates [][]byte) (news [][]byte, err error) {
	for _, certificate := range certificates {
		if slices.ContainsFunc(s.list, func(known sealer) bool { return bytes.Equal(known.certificate, certificate) }) {
			continue
		}
		key, err := s.notary.Voter(certificate)
		switch {
		case err != nil:
			return news, fmt.Errorf("%w: %w", ErrForged, err)
		case s.find(key.ID) != nil:
			continue
		case len(s.list) == wire.SealersMax:
			return news, fmt.Errorf("the cluster has had more than %d voters", wire.SealersMax)
		}
		s.mu.Lock()
		s.list, news = append(s.list, sealer{key, certificate}), append(news, certificate)
		s.mu.Unlock()
		s.sum ^= binary.BigEndian.Uint64(key.ID[:])
	}
	return news, nil
}

// Certificates returns them all.
func (s *Sealers) Certificates() (all [][]byte) {
	for _, known := range s.list {
		all = append(all, known.certificate)
	}
	return all
}

// Sum lets two replicas see at a glance whether they know the same sealers.
func (s *Sealers) Sum() uint64 { return s.sum }

func (s *Sealers) find(id trust.KeyID) *sealer {
	if i := slices.IndexFunc(s.list, func(known sealer) bool { return known.ID == id }); i >= 0 {
		return &s.list[i]
	}
	return nil
}

// CheckBlock verifies a block's seal. Whether the entries lead to its digest is for the log to say.
func (s *Sealers) CheckBlock(b bayou.Block) error {
	s.mu.Lock()
	proven := slices.Contains(s.proven, headOf(b))
	s.mu.Unlock()
	if proven {
		return nil
	}
	if err := s.check(b.Seal.Sealer, b.Statement(), b.Seal.Signature); err != nil {
		return fmt.Errorf("%w: the seal on commit %d %w", ErrForged, b.Last(), err)
	}
	return nil
}

// CheckAhead spares a later CheckBlock its work, if the seal is good. It alone may be called alongside the other methods.
func (s *Sealers) CheckAhead(b bayou.Block) {
	s.mu.Lock()
	by := s.find(b.Seal.Sealer)
	s.mu.Unlock()
	if by != nil && by.Signed(b.Statement(), b.Seal.Signature) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.proven = append(s.proven[max(len(s.proven)+1-provenMax, 0):], headOf(b))
	}
}

func headOf(b bayou.Block) wire.SealedHead {
	return wire.SealedHead{Commit: b.Last(), Digest: b.Digest, Seal: b.Seal}
}

// CheckHead verifies the seal on the end of a block.
func (s *Sealers) CheckHead(h wire.SealedHead) error {
	return s.check(h.Seal.Sealer, h.Seal.Statement(bayou.Point{Commit: h.Commit, Digest: h.Digest}), h.Seal.Signature)
}

// CheckReceipts verifies the signature on receipts.
func (s *Sealers) CheckReceipts(m wire.Receipts) error {
	if err := s.check(m.Sealer, m.Statement(), m.Signature); err != nil {
		return fmt.Errorf("%w: the signature on the receipt of commit %d %w", ErrForged, m.Last(), err)
	}
	return nil
}

// CheckPart verifies the signature on a part of a base.
func (s *Sealers) CheckPart(p wire.Part) error {
	if err := s.check(p.Sealer, p.Statement(), p.Signature); err != nil {
		return fmt.Errorf("%w: the signature on the base at commit %d %w", ErrForged, p.Commit, err)
	}
	return nil
}

// CheckBeacon verifies a beacon's signature.
func (s *Sealers) CheckBeacon(b *wire.Beacon) error {
	if err := s.check(b.Sealer, b.Statement(), b.Signature); err != nil {
		return fmt.Errorf("%w: the beacon at commit %d %w", ErrForged, b.Commit, err)
	}
	return nil
}

// CheckFetched fails unless a voter has signed the block with its requests.
func (s *Sealers) CheckFetched(m wire.Fetched) error {
	if err := s.check(m.Sealer, m.Statement(), m.Signature); err != nil {
		return fmt.Errorf("%w: a block with its requests %w", ErrForged, err)
	}
	return nil
}

func (s *Sealers) check(key trust.KeyID, statement []byte, signature bayou.Signature) error {
	switch by := s.find(key); {
	case by == nil:
		return fmt.Errorf("is by key %s, which is no known voter's", key)
	case !by.Signed(statement, signature):
		return fmt.Errorf("is not %s's", by.Name)
	}
	return nil
}

// CheckBlockAfter is CheckBlock for a history that comes from elsewhere. The block must lead on from a point.
func (s *Sealers) CheckBlockAfter(before bayou.Point, b bayou.Block) error {
	if err := s.CheckBlock(b); err != nil {
		return err
	}
	if next := before.Commit + 1; next < b.First || next > b.Last() || !b.From(next).Continues(before.Digest) {
		return fmt.Errorf("%w: %d to %d don't match their seal", ErrForged, b.First, b.Last())
	}
	return nil
}
