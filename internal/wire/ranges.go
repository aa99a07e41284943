package wire

import (
	"crypto/sha256"
	"errors"

	"emberline/internal/bayou"
)

// A Path names the keys of the links by which a question has come up, so that its answer can go back. The asker is first.
type Path [][8]byte

// PathMax is more hops than any way to the primary has.
const PathMax = 16

// A Span is consecutive writes of one stream.
type Span struct {
	_            struct{} `cbor:",toarray"`
	Stream       bayou.Stream
	First, Count uint64
}

// Last names its last write.
func (s Span) Last() bayou.Name { return bayou.Name{Stream: s.Stream, Seq: s.First + s.Count - 1} }

// An Offer names a range of a backlog that the sender is about to send, unless another peer is sending it.
type Offer struct {
	_     struct{} `cbor:",toarray"`
	Path  Path
	Range uint64
	Spans []Span
}

// A RangeRequest answers an Offer.
type RangeRequest struct {
	_     struct{} `cbor:",toarray"`
	Path  Path
	Range uint64
	Skip  []uint64 // for each span, how many of its first writes have come, or are coming from others
	Held  Names    // how far the answerer has got since its last RangeRequest, in the streams that it has been offered
}

// After says that the next Writes are a range sent out of turn, which must wait for the named writes.
type After struct {
	_     struct{} `cbor:",toarray"`
	Path  Path
	Names Names
}

// Fetch asks for commits on behalf of a voter that reaches other voters only through a camp.
type Fetch struct {
	_     struct{} `cbor:",toarray"`
	Path  Path
	After bayou.CSN
}

// Fetched answers a Fetch. It is signed, since a block's seal doesn't cover its requests.
type Fetched struct {
	_         struct{} `cbor:",toarray"`
	Path      Path
	Block     []byte // from AppendWithRequests
	Sealer    [8]byte
	Signature bayou.Signature
}

// Statement returns what the signature covers.
func (m Fetched) Statement() []byte {
	sum := sha256.Sum256(m.Block)
	return append([]byte("commits with their requests"), sum[:]...)
}

// Names are encoded as pairs.
type Names []bayou.Name

// MarshalCBOR implements cbor.Marshaler.
func (n Names) MarshalCBOR() ([]byte, error) { return appendControl(nil, pairsOf(n)), nil }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (n *Names) UnmarshalCBOR(data []byte) error {
	have, err := decodeHave(data)
	*n = have.Names
	return err
}

func (m Offer) inBounds() bool {
	room := uint64(bayou.BlockEntriesMax)
	for _, s := range m.Spans {
		if s.Count == 0 || s.Count > room || s.First == 0 || s.Last().Seq < s.First {
			return false
		}
		room -= s.Count
	}
	return len(m.Path) <= PathMax
}

func (m RangeRequest) inBounds() bool {
	return len(m.Path) <= PathMax && len(m.Skip) <= bayou.BlockEntriesMax
}
func (m After) inBounds() bool   { return len(m.Path) <= PathMax }
func (m Fetch) inBounds() bool   { return len(m.Path) <= PathMax }
func (m Fetched) inBounds() bool { return len(m.Path) <= PathMax }

func decodeBounded[M interface{ inBounds() bool }](body []byte) (m M, err error) {
	if err = decodeControl(body, &m); err == nil && !m.inBounds() {
		err = errors.New("a count is out of bounds")
	}
	return m, err
}

// decodeFetched has no limit but the frame's, since a block can't be cut short of its seal, however long its requests are.
func decodeFetched(body []byte) (m Fetched, err error) {
	if err = controlDecoder.Unmarshal(body, &m); err == nil && !m.inBounds() {
		err = errors.New("its path is too long")
	}
	return m, err
}

func (Offer) kind() kind        { return kindOffer }
func (RangeRequest) kind() kind { return kindRangeRequest }
func (After) kind() kind        { return kindAfter }
func (Fetch) kind() kind        { return kindFetch }
func (Fetched) kind() kind      { return kindFetched }
