package session

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

// An Edit names the answer to one of the session's waiting edits of a booking. A replica that lacks that edit can then
// let a stale answer replace it, as if it had it. Each name is exact: to replace all that precedes the session's place
// in a stream would let one made-up token hide every later answer there.
type Edit struct {
	About uint32 // a hash of the author and the booking
	bayou.Name
}

// editsMax take about 100 bytes. To forget one can only list more.
const editsMax = 16

func about(author, booking string) uint32 {
	return uint32(xxhash.Sum64String(booking) * (xxhash.Sum64String(author) | 1) >> 32)
}

// Answered adds the copy that records the answer to an edit.
func (s *Session) Answered(author, booking string, name bayou.Name) {
	s.joinEdit(Edit{about(author, booking), name})
}

// AnswersAbout returns the names that Answered has been given for an author's booking.
func (s *Session) AnswersAbout(author, booking string) (names []bayou.Name) {
	for _, e := range s.Edits {
		if e.About == about(author, booking) {
			names = append(names, e.Name)
		}
	}
	return names
}

func (s *Session) joinEdit(e Edit) {
	if !slices.Contains(s.Edits, e) {
		s.Edits = append(s.Edits[max(len(s.Edits)+1-editsMax, 0):], e)
	}
}

// packEdits gives for each its hash (4), the index of its stream in Writes (varint), and how far it lies
// before that write (varint). So an edit leaves the token when the session has nothing waiting in its stream.
func (s *Session) packEdits() (b []byte) {
	for _, e := range s.Edits {
		if i := slices.IndexFunc(s.Writes, func(n bayou.Name) bool { return n.Stream == e.Stream && n.Seq >= e.Seq }); i >= 0 {
			b = binary.AppendUvarint(binary.AppendUvarint(binary.BigEndian.AppendUint32(b, e.About), uint64(i)), s.Writes[i].Seq-e.Seq)
		}
	}
	return b
}

func (s *Session) unpackEdits(b []byte) bool {
	in := schema.ReadRow(string(b))
	s.Edits = slices.Grow(s.Edits, min(len(b)/6, editsMax))
	for in.Rest() != "" && len(s.Writes) > 0 && len(s.Edits) < editsMax {
		e := Edit{About: binary.BigEndian.Uint32([]byte{in.Byte(), in.Byte(), in.Byte(), in.Byte()})}
		e.Name = s.Writes[in.Count(len(s.Writes)-1)]
		before := in.Uint64()
		in.Require(before < e.Seq)
		e.Seq -= before
		s.Edits = append(s.Edits, e)
	}
	return in.Done()
}
