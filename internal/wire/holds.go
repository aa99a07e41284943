package wire

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"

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
	Stream      bayou.Stream    `cbor:"1,keyasint,omitempty"`
	Credentials []byte          `cbor:"2,keyasint,omitempty"` // of that stream, which name the server's key
	Term        uint64          `cbor:"3,keyasint,omitempty"`
	Count       uint64          `cbor:"4,keyasint,omitempty"`
	Relied      bayou.CSN       `cbor:"5,keyasint,omitempty"` // as in a Site
	Signature   bayou.Signature `cbor:"6,keyasint"`
	Hops        uint8           `cbor:"7,keyasint,omitempty"`
}

// Statement returns what the signature covers.
func (p *Presence) Statement() bayou.Digest {
	statement, _ := binary.Append([]byte("presence"), binary.BigEndian, [...]uint64{p.Term, p.Count, uint64(p.Relied)}) // numbers always encode
	return sha256.Sum256(statement)
}

const kindPresence = kindOptional + 12

func (Presence) kind() kind { return kindPresence }

// Laptops is a server's question about its camp's laptops, or a voter's answer, where the two have no link. The question
// lists those that are linked to the server, and the answer those that the voter has saved. Both are signed, so no relay can alter them.
type Laptops struct {
	Answer      bool            `cbor:"1,keyasint,omitempty"`
	Stream      bayou.Stream    `cbor:"2,keyasint,omitempty"` // the server's, which is new in each run
	Term        uint64          `cbor:"3,keyasint,omitempty"` // with Count, the server's last beacon
	Count       uint64          `cbor:"4,keyasint,omitempty"`
	List        Census          `cbor:"5,keyasint,omitempty"`
	Credentials []byte          `cbor:"6,keyasint,omitempty"` // which name the signer's key
	Signature   bayou.Signature `cbor:"7,keyasint"`
	Path        Path            `cbor:"8,keyasint,omitempty"`
}

// Statement returns what the signature covers.
func (m Laptops) Statement() bayou.Digest {
	m.Credentials, m.Signature, m.Path = nil, bayou.Signature{}, nil
	return sha256.Sum256(appendControl([]byte("laptops"), m))
}

const kindLaptops = kindOptional + 13

func (Laptops) kind() kind { return kindLaptops }

func decodeLaptops(body []byte) (m Laptops, err error) {
	if err = decodeControl(body, &m); err == nil && len(m.Path) > PathMax {
		err = errors.New("a path is too long")
	}
	return m, cmp.Or(err, m.List.check())
}
