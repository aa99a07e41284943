package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"emberline/internal/bayou"
)

// Asked is what the log asks a keeper of a hold to answer.
type Asked struct {
	Hold    string `cbor:"1,keyasint,omitempty"`
	Version string `cbor:"2,keyasint,omitempty"`
	Since   uint64 `cbor:"3,keyasint,omitempty"`
}

// Presence is a server's signed word that it has got a beacon. It travels toward the primary, as far as the first voter.
type Presence struct {
	Stream    bayou.Stream    `cbor:"1,keyasint,omitempty"`
	Papers    []byte          `cbor:"2,keyasint,omitempty"` // of that stream, which name the server's key
	Term      uint64          `cbor:"3,keyasint,omitempty"`
	Count     uint64          `cbor:"4,keyasint,omitempty"`
	Relied    bayou.CSN       `cbor:"5,keyasint,omitempty"` // as in a Site
	Signature bayou.Signature `cbor:"6,keyasint"`
	Hops      uint8           `cbor:"7,keyasint,omitempty"`
}

// Statement returns what the signature covers.
func (p *Presence) Statement() bayou.Digest {
	statement, _ := binary.Append([]byte("presence"), binary.BigEndian, [...]uint64{p.Term, p.Count, uint64(p.Relied)}) // numbers always encode
	return sha256.Sum256(statement)
}

const kindPresence = kindOptional + 12

func (Presence) kind() kind { return kindPresence }
