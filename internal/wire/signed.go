package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"emberline/internal/bayou"
)

// Signed is Writes with the evidence of who made them. Package origin turns one
// into the other. The writes' own Proof fields are not sent.
type Signed struct {
	Writes []*bayou.Write
	Proofs []ProofPart // one for each write

	Afresh      bool                 // the sender has forgotten the link's earlier credentials and chains
	Credentials []*bayou.Credentials // those that are new on the link
}

// A ProofPart is what travels of a write's proof. Most are empty.
type ProofPart struct {
	// Before is set unless the write continues the chain of its stream's last on the link.
	Before *bayou.Digest
	// Signature is of the chain after the write, by the key in the credentials with the hash Signer.
	Signature *bayou.Signature
	Signer    uint64
}

// The layout. Only parts that aren't empty are sent, and credentials are a packed form, since
// those of one camp have much in common. Between sites they go as columns, which remember those parts.
//
//	signed = count of parts and flags, [size, credentials], part..., a frame of Writes
//	credentials = count, (stream, text)...
//	part   = writes since the last part and flags, [before], [signer, signature]

const (
	// CredentialsBytesMax holds two certificates, a token with a third, and a warrant.
	CredentialsBytesMax = 4 << 10
	credentialsRowsMax  = bayou.BlockEntriesMax * (CredentialsBytesMax + 16)

	flagBits = 2

	flagAfresh, flagCredentials = 1, 2 // of a message
	flagBefore, flagSignature   = 1, 2 // of a part
)

func flag(bit uint64, set bool) uint64 {
	if set {
		return bit
	}
	return 0
}

func (e *Encoder) appendSigned(frame []byte, m Signed) []byte {
	var parts []byte
	count, next := uint64(0), 0
	for i, part := range m.Proofs {
		flags := flag(flagBefore, part.Before != nil) | flag(flagSignature, part.Signature != nil)
		if flags == 0 {
			continue
		}
		parts = binary.AppendUvarint(parts, uint64(i-next)<<flagBits|flags)
		if part.Before != nil {
			parts = append(parts, part.Before[:]...)
		}
		if part.Signature != nil {
			parts = append(binary.BigEndian.AppendUint64(parts, part.Signer), part.Signature[:]...)
		}
		count, next = count+1, i+1
	}
	frame = binary.AppendUvarint(frame, count<<flagBits|flag(flagAfresh, m.Afresh)|flag(flagCredentials, len(m.Credentials) > 0))
	if len(m.Credentials) > 0 {
		frame = appendText(frame, string(e.credentials(m.Credentials)))
	}
	frame = append(frame, parts...)
	return append(frame, e.Encode(Writes(m.Writes))...)
}

func (d *Decoder) signed(body []byte) (m Signed, err error) {
	r := rowReader{rest: string(body)}
	head := r.uvarint()
	if m.Afresh = head&flagAfresh != 0; head&flagCredentials != 0 {
		if m.Credentials, err = d.credentials([]byte(r.text())); err != nil {
			return Signed{}, fmt.Errorf("credentials: %w", err)
		}
	}
	for count := head >> flagBits; count > 0 && r.err == nil; count-- {
		m.Proofs = r.appendProofPart(m.Proofs)
	}
	if r.err != nil {
		return Signed{}, r.err
	}
	if m.Writes, err = d.signedWrites(body[len(body)-len(r.rest):]); err != nil {
		return Signed{}, err
	}
	if len(m.Proofs) > len(m.Writes) {
		return Signed{}, errors.New("a part beyond the last write")
	}
	m.Proofs = append(m.Proofs, make([]ProofPart, len(m.Writes)-len(m.Proofs))...)
	return m, nil
}

// appendProofPart reads a part, and appends it after the empty ones that were left out.
func (r *rowReader) appendProofPart(parts []ProofPart) []ProofPart {
	head := r.uvarint()
	empty := head >> flagBits
	if empty+uint64(len(parts)) >= bayou.BlockEntriesMax {
		r.fail(errors.New("too many parts"))
		return nil
	}
	var part ProofPart
	if head&flagBefore != 0 {
		part.Before = new(bayou.Digest)
		copy(part.Before[:], r.take(uint64(len(part.Before))))
	}
	if head&flagSignature != 0 {
		part.Signer, part.Signature = r.fixed(8), new(bayou.Signature)
		copy(part.Signature[:], r.take(uint64(len(part.Signature))))
	}
	return append(append(parts, make([]ProofPart, empty)...), part)
}

func (d *Decoder) signedWrites(frame []byte) ([]*bayou.Write, error) {
	if len(frame) == 0 {
		return nil, errShort
	}
	switch kind(frame[0]) {
	case kindWrites:
		return UnpackWrites(frame[1:])
	case kindColumnWrites:
		return d.columnWrites(frame[1:])
	}
	return nil, errors.New("only writes are signed")
}

func (e *Encoder) credentials(credentials []*bayou.Credentials) []byte {
	if e.columns.Link = e.Link; e.Far {
		if packed, ok := e.columns.AppendCredentials([]byte{Version, methodColumns}, credentials); ok {
			return packed
		}
	}
	return packCredentials(credentials)
}

func (d *Decoder) credentials(packed []byte) ([]*bayou.Credentials, error) {
	if columns, ok := bytes.CutPrefix(packed, []byte{Version, methodColumns}); ok {
		return d.columns.Credentials(columns)
	}
	return unpackCredentials(packed)
}

func packCredentials(credentials []*bayou.Credentials) []byte {
	return pack(compressBytesMin, func(rows []byte) []byte {
		rows = binary.AppendUvarint(rows, uint64(len(credentials)))
		for _, p := range credentials {
			rows = appendText(binary.BigEndian.AppendUint64(rows, uint64(p.ID.Stream)), p.Text)
		}
		return rows
	})
}

func unpackCredentials(packed []byte) ([]*bayou.Credentials, error) {
	rows, err := unpack(packed, credentialsRowsMax)
	if err != nil {
		return nil, err
	}
	r := rowReader{rest: rows}
	credentials := make([]*bayou.Credentials, r.count())
	for i := range credentials {
		stream, text := bayou.Stream(r.fixed(8)), r.text()
		if len(text) > CredentialsBytesMax {
			return nil, fmt.Errorf("%d bytes, of at most %d", len(text), CredentialsBytesMax)
		}
		credentials[i] = bayou.NewCredentials(stream, strings.Clone(text)) // they outlive their neighbours
	}
	return credentials, r.end()
}
