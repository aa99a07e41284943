package session

import (
	"encoding/binary"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

// Clients have saved tokens of the first version, which releases before 0.3.0 gave. After the cluster tag, such a token has
//
//	commit (varint) | its writes, as in packNames
//
// If the top bit of its version is set, a length (varint) and these sections come before that. Each is optional.
//
//	{ 'h' | length (varint) | a voucher, which begins with the tag of its id }…
//	'g' | length (varint) | 0 | the writes given up on
//	'c' | the id of its numbering (8) | count (varint) | length (varint) | a bit for each stream that this covers
//	'u' | count (1) | { the checksum (4) of an id that was pending }…
//	's' | a stamp (varint) for each voucher and each checksum, and one more
//	'e' | the commit seen in the log (varint) | the writes whose results came early
//
// With 'e', the commit in the rest is the last of those results.
const (
	firstVersion  = 1
	firstExtended = 0x80
	// firstSessionSeq was added to a numbering's count to make a position of it.
	firstSessionSeq = 1 << 52
)

// decodeFirst reads such a token. The edits of those releases are ordered by their streams and
// numbers, or by their place in a numbering. So each of those becomes a line.
func decodeFirst(b []byte, extended bool) (s Session, err error) {
	in, sections := schema.ReadRow(string(b)), schema.ReadRow("")
	if extended {
		sections = schema.ReadRow(in.Text())
	}
	if sections.Rest() == "o" { // it only repeats writes that another token has given up on
		return s, nil
	}
	has := func(mark byte) bool {
		return sections.Rest() != "" && sections.Rest()[0] == mark && sections.Byte() == mark
	}
	progress := func(row string) (bayou.CSN, []bayou.Name) {
		commit, n := binary.Uvarint([]byte(row))
		names, garbled := unpackNames([]byte(row[max(n, 0):]))
		if n <= 0 || garbled != nil {
			err = ErrGarbled
		}
		return bayou.CSN(commit), names
	}
	s.Commit, s.Writes = progress(in.Rest())

	stamps := 1
	for ; has('h'); stamps++ {
		voucher := sections.Text()
		if ticket := booking.TicketOfVoucher(voucher); len(voucher) > 2 && ticket != "" {
			s.Clock++
			s.Tickets = append(s.Tickets, Ticket{ticket, binary.BigEndian.Uint16([]byte(voucher)), s.Clock})
		}
	}
	if has('g') {
		_, s.GivenUp = progress(sections.Text())
	}
	for _, n := range slices.Concat(s.GivenUp, s.Writes) {
		s.Lines = append(s.Lines, Line{Line: booking.AfterOld(n)})
	}
	if has('c') {
		var id uint64
		for range streamBytes {
			id = id<<8 | uint64(sections.Byte())
		}
		// The streams that came before the count are not covered by it, and so need their lines most.
		count, covered := sections.Uint64(), []byte(sections.Text())
		slices.Reverse(covered)
		i := -1
		s.Lines = slices.DeleteFunc(s.Lines, func(Line) bool { i++; return i/8 < len(covered) && covered[i/8]>>(i%8)&1 == 1 })
		s.Lines = append(s.Lines, Line{Line: booking.AfterOld(bayou.Name{Stream: bayou.Stream(id), Seq: firstSessionSeq + count})})
	}
	if has('u') {
		count := int(sections.Byte())
		for range count * checksumBytes {
			sections.Byte()
		}
		stamps += count
	}
	if has('s') {
		for range stamps {
			sections.Uint64()
		}
	}
	if has('e') {
		s.Early.Commit = s.Commit
		s.Commit, s.Early.Writes = progress(sections.Rest())
	} else if !sections.Done() {
		err = ErrGarbled
	}
	return s, err
}
