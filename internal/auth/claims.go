package auth

import (
	"encoding/binary"
	"fmt"
	"slices"

	"emberline/internal/trust"
	"emberline/internal/wire"
)

// Claims are the latest known claim to each voter's key. Only the holder of a key can make one, so
// anybody may pass it on.
type Claims struct {
	notary Notary
	list   []Claim
}

// A Claim has had its signature checked.
type Claim struct {
	wire.Claim
	Key trust.KeyID
}

// NewClaims returns an empty list.
func NewClaims(notary Notary) *Claims { return &Claims{notary: notary} }

// Learn returns the claims that were news, also when a later one is in error.
func (cs *Claims) Learn(claims []wire.Claim) (news []wire.Claim, err error) {
	for _, c := range claims {
		if slices.ContainsFunc(cs.list, func(known Claim) bool { return known.Signature == c.Signature }) {
			continue
		}
		key, err := cs.notary.Voter(c.Certificate)
		if err != nil || !key.Signed(c.Statement(), c.Signature) {
			return news, fmt.Errorf("%w: no voter has signed the claim of the machine at %q", ErrForged, c.Addr)
		}
		if !cs.Of(key.ID).Generation.Before(c.Generation) {
			continue
		}
		cs.list = slices.DeleteFunc(cs.list, func(known Claim) bool { return known.Key == key.ID })
		if len(cs.list) == wire.SealersMax {
			return news, fmt.Errorf("the cluster has had more than %d voters", wire.SealersMax)
		}
		cs.list, news = append(cs.list, Claim{c, key.ID}), append(news, c)
	}
	return news, nil
}

// Of returns the latest claim to a key. It is zero while the key is known on its first machine only.
func (cs *Claims) Of(key trust.KeyID) wire.Claim {
	if i := slices.IndexFunc(cs.list, func(known Claim) bool { return known.Key == key }); i >= 0 {
		return cs.list[i].Claim
	}
	return wire.Claim{}
}

// All returns one claim for each key that has any.
func (cs *Claims) All() (all []wire.Claim) {
	for _, known := range cs.list {
		all = append(all, known.Claim)
	}
	return all
}

// Sum lets two replicas see at a glance whether they know the same claims.
func (cs *Claims) Sum() (sum uint64) {
	for _, known := range cs.list {
		sum ^= binary.BigEndian.Uint64(known.Signature[:])
	}
	return sum
}
