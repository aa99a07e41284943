package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/release"
)

// A BaseID names a base, which stands in for the log up to an archive. Voters that make the same
// bytes give it the same name, so its parts may come from different peers. Zero names none.
type BaseID struct {
	Commit bayou.CSN `cbor:"1,keyasint,omitempty"`
	Sum    uint64    `cbor:"2,keyasint,omitempty"` // of its contents
}

// A Base is what every part says of the whole.
type Base struct {
	BaseID
	Digest bayou.Digest
	Level  release.Level // in force at that commit
	Parts  uint32
}

// A Part is about a segment's worth of a base, under a voter's signature. It has either rows of the
// state, or results of the writes that the base keeps. The rows come first.
type Part struct {
	PartHeader
	Contents []byte // from PackRows or PackReceipts
}

// A PartHeader has a fixed size.
type PartHeader struct {
	Base
	Index     uint32
	Through   bayou.CSN // the last commit among its results, or zero if it has rows
	Sealer    [8]byte
	Signature bayou.Signature
}

func (Part) kind() kind { return kindPart }

// Statement returns what the signature covers. No other statement has its length.
func (p Part) Statement() []byte {
	p.Sealer, p.Signature = [8]byte{}, bayou.Signature{}
	sum := sha256.Sum256(PackPart(p))
	return append([]byte("part of a base"), sum[:]...)
}

// PackPart encodes a part, for a link or a disk.
func PackPart(p Part) []byte {
	packed := must(binary.Append([]byte{Version}, binary.BigEndian, p.PartHeader))
	return append(binary.AppendUvarint(packed, uint64(len(p.Contents))), p.Contents...)
}

// UnpackPart is the inverse of PackPart.
func UnpackPart(packed []byte) (p Part, err error) {
	if packed, err = cutVersion(packed); err != nil {
		return p, err
	}
	n, err := binary.Decode(packed, binary.BigEndian, &p.PartHeader)
	size, m := binary.Uvarint(packed[n:])
	if err != nil || p.Index >= p.Parts || m <= 0 || size != uint64(len(packed)-n-m) {
		return Part{}, errors.New("a part of a base is malformed")
	}
	p.Contents = slices.Clone(packed[n+m:])
	return p, nil
}

// PackRows compresses rows of a base, each of which follows its length.
func PackRows(rows []byte) []byte {
	return pack(compressBytesMin, func(b []byte) []byte { return append(b, rows...) })
}

// UnpackRows is the inverse of PackRows.
func UnpackRows(packed []byte) (string, error) { return unpack(packed, requestRowsMax) }

// A BaseWish asks a peer for the parts of its base, from one of them on.
type BaseWish struct {
	Base BaseID `cbor:"1,keyasint,omitempty"`
	From uint32 `cbor:"2,keyasint,omitempty"`
}
