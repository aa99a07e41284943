package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/wire/column"
	"emberline/internal/wire/pattern"
)

// Version leads every packed form and every frame of columns, and says how the rest is laid out.
// Those bytes are stored and passed on as they are, so every later release must read this
// number. It is neither the link version nor the folder format; see package release.
const Version = 5

// FrameMax is the size of the largest frame.
const FrameMax = blockRowsMax + requestRowsMax + 1<<10

// ErrVersion marks input from a build with another Version.
var ErrVersion = errors.New("format version mismatch")

// ErrFrame marks every error of a Decoder.
var ErrFrame = errors.New("bad frame")

// cutVersion checks and removes the version that leads data.
func cutVersion(data []byte) ([]byte, error) {
	if len(data) == 0 {
		return nil, errShort
	}
	if data[0] != Version {
		return nil, fmt.Errorf("%w: got version %d, but this build reads %d; upgrade the older of the two",
			ErrVersion, data[0], Version)
	}
	return data[1:], nil
}

// An Encoder makes the frames for one direction of one connection.
type Encoder struct {
	// Far spends time and memory to save bytes: writes and commits go as columns. It may
	// change between frames.
	Far bool
	// Link is the link version that the reader speaks, or zero for the highest.
	Link uint16

	columns      column.Encoder
	patterns     pattern.Encoder
	dictionaries dictionaries
	ahead        sentAhead
}

// NewEncoder returns an Encoder for a new connection.
func NewEncoder() *Encoder { return &Encoder{} }

// Encode returns m as a new frame, without a length prefix. Commits whose Packed is set
// go out as those bytes.
func (e *Encoder) Encode(m Message) []byte {
	if e.Far {
		if frame, ok := e.asColumns(m); ok {
			return frame
		}
	}
	head := []byte{byte(m.kind())}
	switch m := m.(type) {
	case Hello:
		return appendControl(head, helloBody{m, pairsOf(m.Tips)})
	case Status, Config, Sites, Census, Clocks, Hashes, Evidence:
		return appendControl(head, m)
	case Offer, RangeRequest, After, Fetch, Fetched, Presence, Laptops, Revocations:
		return appendControl(head, m)
	case Have:
		return appendControl(head, pairsOf(m.Names))
	case Ask:
		return appendControl(head, pairsOf(m.Names))
	case Receipts:
		if m.Packed == nil {
			m.Packed = PackReceipts(m)
		}
		return slices.Concat(head, m.Packed)
	case Shared:
		return slices.Clone(e.pass(m))
	case Part:
		return slices.Concat(head, PackPart(m))
	case Revoked, Optional, Garbled:
		return head
	case Arbitration:
		return slices.Concat(head, m)
	case Group:
		return slices.Concat(head, m)
	case Writes:
		return slices.Concat(head, PackWrites(m))
	case Signed:
		return e.appendSigned(head, m)
	case Commits:
		if m.Requests != nil {
			return AppendWithRequests([]byte{byte(kindVoterCommits)}, m.Block)
		}
		if m.Packed == nil {
			m.Packed = PackBlock(m.Block)
		} else if m.Dictionary != nil {
			return append(e.dictionaries.head(m.Block), m.Packed...)
		}
		return slices.Concat(head, m.Packed)
	}
	panic(fmt.Sprintf("wire: cannot encode a %T; messages go by value", m))
}

// AppendFrame appends the length of m's frame, and the frame. Commits that many links are sent are copied only once.
func (e *Encoder) AppendFrame(b []byte, m Message) []byte {
	var head, rest []byte
	if c, ok := m.(Commits); ok && c.Requests == nil && c.Packed != nil && c.Dictionary != nil {
		head, rest = e.dictionaries.head(c.Block), c.Packed
	} else if s, ok := m.(Shared); ok {
		rest = e.pass(s)
	} else {
		head = e.Encode(m)
	}
	return append(append(binary.AppendUvarint(b, uint64(len(head)+len(rest))), head...), rest...)
}

// A Decoder reads the frames of one Encoder, in order.
type Decoder struct {
	columns      column.Decoder
	dictionaries dictionaries
	patterns     pattern.Decoder
	segmentAt    bayou.CSN      // where a segment begins, if the last frame of columns has ended one
	shared       column.Decoder // for the columns of a SharedEncoder
	ahead        sentAhead
}

// NewDecoder returns a Decoder for a new connection.
func NewDecoder() *Decoder { return &Decoder{} }

// Decode returns the message in frame. It shares no memory with frame, except for the
// Packed fields of Commits and Receipts. Commits may be Lent, and are then good until they are released.
func (d *Decoder) Decode(frame []byte) (Message, error) {
	if len(frame) == 0 || len(frame) > FrameMax {
		return nil, fmt.Errorf("%w: %d bytes", ErrFrame, len(frame))
	}
	m, err := d.decode(kind(frame[0]), frame[1:])
	if err != nil {
		return nil, fmt.Errorf("%w of kind %d: %w", ErrFrame, frame[0], err)
	}
	return m, nil
}

func (d *Decoder) decode(k kind, body []byte) (Message, error) {
	switch k {
	case kindHello:
		return decodeHello(body)
	case kindStatus:
		return decodeStatus(body)
	case kindHave:
		return decodeHave(body)
	case kindOffer:
		return decodeBounded[Offer](body)
	case kindRangeRequest:
		return decodeBounded[RangeRequest](body)
	case kindAfter:
		return decodeBounded[After](body)
	case kindFetch:
		return decodeBounded[Fetch](body)
	case kindFetched:
		return decodeFetched(body)
	case kindConfig:
		return decodeConfig(body)
	case kindSites:
		return decodeSites(body)
	case kindClocks:
		return decodeClocks(body)
	case kindCensus:
		return decodeCensus(body)
	case kindHashes:
		return decodeHashes(body)
	case kindLaptops:
		return decodeLaptops(body)
	case kindRevocations:
		return decodeRevocations(body)
	case kindPresence:
		var m Presence
		err := decodeControl(body, &m)
		return m, err
	case kindEvidence:
		var m Evidence
		err := decodeControl(body, &m)
		return m, err
	case kindRevoked:
		if len(body) > 0 {
			return nil, errors.New("it should be empty")
		}
		return Revoked{}, nil
	case kindGarbled:
		return Garbled{}, nil
	case kindArbitration:
		return Arbitration(bytes.Clone(body)), nil
	case kindGroup:
		return Group(bytes.Clone(body)), nil
	case kindWrites:
		ws, err := UnpackWrites(body)
		return Writes(ws), err
	case kindSigned:
		return d.signed(body)
	case kindCommits:
		b, err := lendBlock(body)
		return Commits{b}, err
	case kindNumberedCommits:
		return d.dictionaries.commits(body)
	case kindVoterCommits:
		b, err := UnpackWithRequests(body)
		return Commits{b}, err
	case kindColumnWrites:
		return d.columnWrites(body)
	case kindColumnCommits, kindColumnCommitsLess:
		d.shared = column.Decoder{} // no more will come for that model
		return d.columnCommits(&d.columns, body, k == kindColumnCommitsLess)
	case kindSharedCommits:
		return d.columnCommits(&d.shared, body, false)
	case kindPatternCommits:
		return d.patternCommits(body)
	case kindAsk:
		have, err := decodeHave(body)
		return Ask(have), err
	case kindPart:
		return UnpackPart(body)
	case kindReceipts:
		return UnpackReceipts(body)
	case kindColumnReceipts:
		return d.columnReceipts(body)
	}
	if kindOptional <= k && k <= kindOptionalLast {
		return Optional{}, nil
	}
	return nil, errors.New("unknown kind")
}
