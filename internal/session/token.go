package session

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

// A token is unpadded base64url of
//
//	version (1) | cluster tag (4) | a body in CBOR | CRC-32 (4)
//
// It is not signed. A client that forges one can only delay its own reads and disorder its own edits, since a
// ticket has its own proof. The id of an event, which is a commit number in decimal, is a token too. The other
// form never begins with a digit. A client makes one token itself: a zero, and another for each call with edits that has gone unanswered.
const (
	version       = 2
	tagBytes      = 4
	checksumBytes = 4
	streamBytes   = 8

	// TokenMax is the most bytes that a token has. A stock nginx takes 4 KiB for all the headers of an answer.
	TokenMax = 3200
	bodyMax  = TokenMax*3/4 - 1 - tagBytes - checksumBytes
	// ordinaryMax is the body of a token of 1 KB, beyond which it keeps no plain tickets. Those of other kinds come on top.
	ordinaryMax = 730
	// namesMax is more names than a token has room for.
	namesMax = bodyMax / (streamBytes + 1)
	// tokensMax bounds the work that a header can cause. A real client holds one token for each request that it has open.
	tokensMax = 4096
)

// The errors for a token that can't be read.
var (
	ErrGarbled = errors.New("the session token is garbled")
	ErrVersion = errors.New("the session token is of an unknown version")
	ErrTooLong = errors.New("the session has too many tokens")
	ErrForeign = errors.New("the session token is from another cluster")
)

var encoding = base64.RawURLEncoding.Strict()

// body is a Session as it is encoded. Unknown keys are skipped, so a later release can add to it.
type body struct {
	Commit      bayou.CSN `cbor:"1,keyasint,omitempty"`
	Writes      []byte    `cbor:"2,keyasint,omitempty"` // see packNames
	EarlyCommit bayou.CSN `cbor:"3,keyasint,omitempty"`
	EarlyWrites []byte    `cbor:"4,keyasint,omitempty"`
	Overflowed  bool      `cbor:"5,keyasint,omitempty"`
	GivenUp     []byte    `cbor:"6,keyasint,omitempty"`
	Lines       []line    `cbor:"7,keyasint,omitempty"`
	Clock       uint64    `cbor:"8,keyasint,omitempty"`
	Tickets     []byte    `cbor:"9,keyasint,omitempty"`  // for each: its tag (2), how far its stamp is behind the clock (varint), its length (varint) and itself
	Edits       []byte    `cbor:"10,keyasint,omitempty"` // see packEdits
	Owed        bayou.CSN `cbor:"11,keyasint,omitempty"`
}

type line struct {
	_         struct{} `cbor:",toarray"`
	ID, Epoch uint64
	Client    uint32
}

// A Codec reads and writes the tokens of one cluster.
type Codec struct{ tag []byte }

// NewCodec returns the codec of the cluster with this name.
func NewCodec(cluster string) Codec {
	sum := sha256.Sum256([]byte(cluster))
	return Codec{tag: sum[:tagBytes]}
}

// Encode returns a session's token. If that would be too long, it stands for a session that asks more of a
// replica or spares less trouble, but never for one that lets a replica show less.
func (c Codec) Encode(s Session) string {
	encoded := s.encode()
	if excess := len(encoded) - min(ordinaryMax+s.beyondPlain(), bodyMax); excess > 0 {
		s.dropPlain(excess)
		encoded = s.encode()
	}
	for len(encoded) > bodyMax {
		s.shed(len(encoded) - bodyMax)
		encoded = s.encode()
	}
	b := slices.Concat([]byte{version}, c.tag, encoded, make([]byte, checksumBytes))
	end := len(b) - checksumBytes
	binary.BigEndian.PutUint32(b[end:], crc32.ChecksumIEEE(b[:end]))
	return encoding.EncodeToString(b)
}

// shed takes out what the session can best do without, to save about so many bytes. It changes no slice in place.
func (s *Session) shed(excess int) {
	switch {
	case len(s.Edits) > 0:
		s.Edits = nil
	case len(s.Writes) > namesMax:
		s.Writes, s.Overflowed = s.Writes[len(s.Writes)-namesMax:], true
	case len(s.Early.Writes) > earlyKept:
		s.Saw(s.Early.Commit) // so reads wait for the log
	case len(s.Tickets) > 0:
		s.Tickets = s.Tickets[1:]
	case len(s.Early.Writes) > 0:
		s.Saw(s.Early.Commit)
	case len(s.Lines) > linesKept:
		s.Lines = s.Lines[1:]
	default:
		s.Writes, s.Overflowed = s.Writes[min(1+excess/(streamBytes+binary.MaxVarintLen64), len(s.Writes)):], true
	}
}

// So many streams of early results are worth more than a ticket, and so many lines more than a write.
const earlyKept, linesKept = 64, 8

func (s *Session) encode() []byte {
	b := body{
		Commit: s.Commit, Writes: packNames(s.Writes), EarlyCommit: s.Early.Commit, EarlyWrites: packNames(s.Early.Writes),
		Overflowed: s.Overflowed, GivenUp: packNames(s.GivenUp), Clock: s.Clock, Edits: s.packEdits(), Owed: s.Owed,
	}
	for _, l := range s.Lines {
		b.Lines = append(b.Lines, line{ID: l.ID, Epoch: l.Epoch, Client: l.Client})
	}
	if len(s.Tickets) > 0 {
		b.Tickets = make([]byte, 0, len(s.Tickets)*(len(s.Tickets[0].Ticket)+ticketOverhead))
	}
	for _, t := range s.Tickets {
		b.Tickets = schema.AppendText(binary.AppendUvarint(binary.BigEndian.AppendUint16(b.Tickets, t.Tag), s.Clock-t.Stamp), string(t.Ticket))
	}
	encoded, err := cbor.Marshal(&b)
	if err != nil {
		panic("session: " + err.Error()) // it has only numbers and bytes
	}
	return encoded
}

// packNames gives a stream (8) and a seq (varint) for each name, which is a quarter less than CBOR would take.
func packNames(names []bayou.Name) (b []byte) {
	for _, n := range names {
		b = binary.AppendUvarint(binary.BigEndian.AppendUint64(b, uint64(n.Stream)), n.Seq)
	}
	return b
}

func unpackNames(b []byte) (names []bayou.Name, err error) {
	for len(b) > streamBytes {
		seq, n := binary.Uvarint(b[streamBytes:])
		if n <= 0 || seq == 0 {
			break
		}
		names, b = append(names, bayou.Name{Stream: bayou.Stream(binary.BigEndian.Uint64(b)), Seq: seq}), b[streamBytes+n:]
	}
	if len(b) > 0 {
		return nil, ErrGarbled
	}
	return names, nil
}

// Decode returns the union of the comma-separated tokens in a header. A client whose requests overlap holds several,
// and can't join them itself. If one of them can't be read, Decode returns the union of the others beside the error.
func (c Codec) Decode(header string) (s Session, unread error) {
	if strings.Count(header, ",") >= tokensMax {
		return s, ErrTooLong
	}
	all := make([]Session, 0, min(strings.Count(header, ",")+1, 16))
	losses := 0
	for token := range strings.SplitSeq(header, ",") {
		if token = strings.TrimSpace(token); token == "" {
			continue
		}
		if strings.Trim(token, "0") == "" {
			losses = max(losses, len(token)-1)
		} else if commit, ok := commitIn(token); ok {
			s.Saw(commit)
		} else if one, err := c.decodeOne(token); err != nil {
			unread = err
		} else {
			all = append(all, one)
		}
	}
	s.Join(all...)
	s.passLost(losses)
	return s, unread
}

// commitIn reads the id of an event.
func commitIn(token string) (bayou.CSN, bool) {
	if token[0] > '9' { // spares an error, which would copy the token
		return 0, false
	}
	commit, err := strconv.ParseUint(token, 10, 63)
	return bayou.CSN(commit), err == nil
}

func (c Codec) decodeOne(token string) (Session, error) {
	b, err := encoding.DecodeString(token)
	if err != nil || len(b) < 1+tagBytes+checksumBytes {
		return Session{}, ErrGarbled
	}
	b, checksum := b[:len(b)-checksumBytes], b[len(b)-checksumBytes:]
	rest, ours := bytes.CutPrefix(b[1:], c.tag)
	switch {
	case crc32.ChecksumIEEE(b) != binary.BigEndian.Uint32(checksum):
		return Session{}, ErrGarbled
	case b[0] != version && b[0]&^firstExtended != firstVersion:
		return Session{}, ErrVersion
	case !ours:
		return Session{}, ErrForeign
	case b[0] != version:
		return decodeFirst(rest, b[0]&firstExtended != 0)
	}
	return decodeBody(rest)
}

func decodeBody(encoded []byte) (Session, error) {
	var b body
	badBody := cbor.Unmarshal(encoded, &b)
	writes, badWrites := unpackNames(b.Writes)
	early, badEarly := unpackNames(b.EarlyWrites)
	givenUp, badGivenUp := unpackNames(b.GivenUp)
	if errors.Join(badBody, badWrites, badEarly, badGivenUp) != nil || b.Clock >= epochMax {
		return Session{}, ErrGarbled
	}
	s := Session{Commit: b.Commit, Writes: writes, Early: Early{b.EarlyCommit, early}, Overflowed: b.Overflowed, GivenUp: givenUp, Clock: b.Clock, Owed: b.Owed}
	for _, l := range b.Lines {
		s.Lines = append(s.Lines, Line{schema.Line{ID: l.ID, Epoch: l.Epoch}, l.Client})
	}
	in := schema.ReadRow(string(b.Tickets))
	for s.Tickets = slices.Grow(s.Tickets, len(b.Tickets)/ticketBytesMin); in.Rest() != ""; {
		tag, age, ticket := uint16(in.Byte())<<8|uint16(in.Byte()), in.Uint64(), in.Text()
		in.Require(age <= b.Clock && ticket != "")
		s.Tickets = append(s.Tickets, Ticket{booking.Ticket(ticket), tag, b.Clock - age})
	}
	if !in.Done() || !s.unpackEdits(b.Edits) {
		return Session{}, ErrGarbled
	}
	return s, nil
}
