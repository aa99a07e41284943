package wire

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"emberline/internal/bayou"
)

// A Generation orders the machines that have run with one voter's key. The first has zero.
type Generation struct {
	// Restored rises when a machine starts from a backup or from an empty folder.
	Restored uint64 `cbor:"1,keyasint,omitempty"`
	// Moved rises when it starts at another address. It counts second, so that a machine which
	// has been replaced doesn't get its place back by moving.
	Moved uint64 `cbor:"2,keyasint,omitempty"`
}

// Before reports whether a machine of generation g has been replaced by one of o.
func (g Generation) Before(o Generation) bool {
	return cmp.Or(cmp.Compare(g.Restored, o.Restored), cmp.Compare(g.Moved, o.Moved)) < 0
}

// A Claim is a machine's word, signed with a voter's key, that it now holds that key.
type Claim struct {
	Certificate []byte          `cbor:"1,keyasint"`
	Generation  Generation      `cbor:"2,keyasint"`
	Addr        string          `cbor:"3,keyasint"`
	Signature   bayou.Signature `cbor:"4,keyasint"`
}

// Statement returns what a claim's signature covers. No other statement has its length.
func (c Claim) Statement() []byte {
	sum := sha256.Sum256(append(must(binary.Append(nil, binary.BigEndian, c.Generation)), c.Addr...))
	return append([]byte("claim to the key of a voter"), sum[:]...)
}

// Evidence shows a peer what the sender's log has at a commit, under a seal. It goes to one whose log may be another.
type Evidence struct {
	Before bayou.Digest `cbor:"1,keyasint"` // of the log before the block
	Block  []byte       `cbor:"2,keyasint"` // packed
	// Relayed is set if the block is not of the sender's log, but of another that the sender has met.
	Relayed bool `cbor:"3,keyasint,omitempty"`
}

func checkClaims(claims []Claim) error {
	if len(claims) > SealersMax {
		return fmt.Errorf("%d claims, of at most %d", len(claims), SealersMax)
	}
	for _, c := range claims {
		if err := checkText(c.Addr); err != nil {
			return err
		}
	}
	return nil
}
