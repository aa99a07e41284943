package wire

import (
	"crypto/sha256"
	"errors"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

// Revocations is a signed copy of some revocations, for the replicas that get no commits or no writes. Anybody may pass it on.
// A voter signs those that are final, and the replica that accepted them signs tentative ones, under their author's warrant.
type Revocations struct {
	Final       bool            `cbor:"1,keyasint,omitempty"`
	Rows        []byte          `cbor:"2,keyasint,omitempty"` // see AppendRevoked
	Stream      bayou.Stream    `cbor:"3,keyasint,omitempty"`
	Credentials []byte          `cbor:"4,keyasint,omitempty"` // of that stream, which name the signer's key
	Signature   bayou.Signature `cbor:"5,keyasint"`
}

// RevocationsMax is the most that one such message has.
const RevocationsMax = 256

const kindRevocations = kindOptional + 14

func (Revocations) kind() kind { return kindRevocations }

// A RevokedSum stands for the final revocations that a replica has had in such messages, in their order. It is zero only at
// release 0.4.0, which takes none.
type RevokedSum struct {
	_     struct{} `cbor:",toarray"`
	Count uint32
	Sum   uint64
}

// Statement returns what the signature covers.
func (m Revocations) Statement() bayou.Digest {
	return sha256.Sum256(append(schema.AppendFlag([]byte("revocations"), m.Final), m.Rows...))
}

// AppendRevoked appends one of the Rows.
func AppendRevoked(rows []byte, r schema.Revoked) []byte {
	return schema.AppendText(schema.AppendText(schema.AppendText(schema.AppendRevocation(rows, &r.Revocation), r.ID), r.By), r.Note)
}

// List reads the Rows.
func (m Revocations) List() (list []schema.Revoked, err error) {
	in := schema.ReadRow(string(m.Rows))
	for !in.Done() && !in.Failed() && len(list) < RevocationsMax {
		var r schema.Revoked
		in.Revocation(&r.Revocation)
		r.ID, r.By, r.Note = in.Text(), in.Text(), in.Text()
		list = append(list, r)
	}
	if !in.Done() {
		return nil, errors.New("the revocations are malformed, or too many")
	}
	return list, nil
}

// revokedBytesMax is more than one of the Rows can take.
const revokedBytesMax = 2 << 10

func decodeRevocations(body []byte) (m Revocations, err error) {
	if err = decodeControl(body, &m); err != nil {
		return m, err
	}
	list, err := m.List()
	if err == nil && (len(m.Rows) > len(list)*revokedBytesMax || len(m.Credentials) > CredentialsBytesMax) {
		err = errors.New("the revocations are too long")
	}
	return m, err
}
