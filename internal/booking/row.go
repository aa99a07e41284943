package booking

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// The row of a request is By, the Op in one byte, and then:
//
//	Book    needs, crew, incident, note
//	Amend   booking, needs
//	Cancel  booking
//	Put     id, kind, point, tags, in service
//	Revoke  replica, token, name, before, issued, note
//
// Numbers are varints, and texts and lists follow their length. A request has exactly
// one row, so rows can be hashed, and can be rebuilt from another encoding on the wire.

// A fallback's row starts with a byte that says which of its fields are not zero.
const (
	hasResource = 1 << iota
	hasKind
	hasWithin
	hasNear
	hasTags
	hasWhere
	hasShift
	hasAll = 1<<iota - 1
)

var errBody = errors.New("booking: malformed body")

// Encode returns the row of r, which is the body of a write.
func (r *Request) Encode() string { return string(r.Append(make([]byte, 0, 256))) }

// Append appends the row of r to b.
func (r *Request) Append(b []byte) []byte {
	b = append(appendAuthor(b, &r.By), byte(r.Op))
	switch r.Op {
	case Book:
		b = appendNeeds(b, r.Needs)
		b = appendText(b, r.Crew)
		b = appendText(b, r.Incident)
		b = appendText(b, r.Note)
	case Amend:
		b = appendText(b, r.Booking)
		b = appendNeeds(b, r.Needs)
	case Cancel:
		b = appendText(b, r.Booking)
	case Put:
		b = appendResource(b, &r.Resource)
	case Revoke:
		b = appendText(appendRevocation(b, &r.Revocation), r.Note)
	}
	return b
}

func appendNeeds(b []byte, needs []Need) []byte {
	b = binary.AppendUvarint(b, uint64(len(needs)))
	for i := range needs {
		n := &needs[i]
		b = appendText(b, n.Resource)
		b = binary.AppendUvarint(b, uint64(n.Start))
		b = binary.AppendUvarint(b, uint64(n.End-n.Start))
		b = binary.AppendUvarint(b, uint64(len(n.Else)))
		for j := range n.Else {
			b = appendFallback(b, &n.Else[j])
		}
	}
	return b
}

func appendFallback(b []byte, f *Fallback) []byte {
	head := len(b)
	b = append(b, 0)
	var has byte
	if f.Resource != "" {
		has, b = has|hasResource, appendText(b, f.Resource)
	}
	if f.Kind != "" {
		has, b = has|hasKind, appendText(b, f.Kind)
	}
	if f.WithinM != 0 {
		has, b = has|hasWithin, binary.AppendUvarint(b, uint64(f.WithinM))
	}
	if f.Near != nil {
		has, b = has|hasNear, appendPoint(b, *f.Near)
	}
	if len(f.Tags) != 0 {
		has, b = has|hasTags, appendTags(b, f.Tags)
	}
	if f.Where != "" {
		has, b = has|hasWhere, appendText(b, f.Where)
	}
	if f.Shift != 0 {
		has, b = has|hasShift, binary.AppendVarint(b, int64(f.Shift))
	}
	b[head] = has
	return b
}

func appendResource(b []byte, r *Resource) []byte {
	b = appendText(b, r.ID)
	b = appendText(b, r.Kind)
	b = appendPoint(b, r.At)
	return appendFlag(appendTags(b, r.Tags), r.InService)
}

func appendFlag(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}

func appendPoint(b []byte, p Point) []byte {
	b = binary.AppendVarint(b, int64(p.Lat))
	return binary.AppendVarint(b, int64(p.Lon))
}

func appendTags(b []byte, tags []string) []byte {
	b = binary.AppendUvarint(b, uint64(len(tags)))
	for _, tag := range tags {
		b = appendText(b, tag)
	}
	return b
}

func appendText(b []byte, s string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// Decode sets r from a row that Append made, and accepts no other. It reuses r's slices,
// and r's strings are parts of body. It bounds sizes but doesn't judge sense: see Check.
func (r *Request) Decode(body string) error { return r.decode(body, nil) }

// decode takes the points of fallbacks from spare while they last.
func (r *Request) decode(body string, spare []Point) error {
	in := reader{rest: body, spare: spare}
	in.require(len(body) <= BodyMax)
	*r = Request{Needs: r.Needs[:0], Resource: Resource{Tags: r.Resource.Tags[:0]}}
	in.author(&r.By)
	r.Op = Op(in.byte())
	switch r.Op {
	case Book:
		r.Needs = in.needs(r.Needs)
		r.Crew, r.Incident, r.Note = in.text(), in.text(), in.text()
	case Amend:
		r.Booking = in.text()
		r.Needs = in.needs(r.Needs)
	case Cancel:
		r.Booking = in.text()
	case Put:
		in.resource(&r.Resource)
	case Revoke:
		in.revocation(&r.Revocation)
		r.Note = in.text()
	default:
		return errBody
	}
	if in.failed || in.rest != "" {
		return errBody
	}
	return nil
}

// OpOf returns the Op of a body, if it decodes, without reading on.
func OpOf(body string) Op {
	in := reader{rest: anonymous(body)}
	return Op(in.byte())
}

// A scratchRequest decodes one body after another, in the usual case without allocating.
type scratchRequest struct {
	Request
	points [8]Point
}

func (s *scratchRequest) load(body string) error { return s.decode(body, s.points[:]) }

// Fingerprint tells a retry from a different request under the same id. It ignores who
// sent the request, and is never zero.
func Fingerprint(body string) uint32 {
	return max(uint32(xxhash.Sum64String(anonymous(body))), 1)
}

// A reader takes a row apart. After a failure it yields zeros, so callers check once.
type reader struct {
	rest   string
	failed bool
	spare  []Point
}

func (in *reader) require(ok bool) {
	if !ok {
		in.rest, in.failed = "", true
	}
}

func (in *reader) byte() byte {
	if in.rest == "" {
		in.failed = true
		return 0
	}
	b := in.rest[0]
	in.rest = in.rest[1:]
	return b
}

// uint32 reads a varint in its shortest form.
func (in *reader) uint32() uint32 {
	var v uint64
	for i := range min(len(in.rest), binary.MaxVarintLen32) {
		b := in.rest[i]
		v |= uint64(b&0x7f) << (7 * i)
		if b >= 0x80 {
			continue
		}
		if (b == 0 && i > 0) || v > math.MaxUint32 {
			break
		}
		in.rest = in.rest[i+1:]
		return uint32(v)
	}
	in.require(false)
	return 0
}

func (in *reader) int32() int32 {
	zigzag := in.uint32()
	return int32(zigzag>>1) ^ -int32(zigzag&1)
}

func (in *reader) count(limit int) int {
	n := in.uint32()
	if uint64(n) > uint64(limit) {
		in.require(false)
		return 0
	}
	return int(n)
}

func (in *reader) text() string {
	n := in.uint32()
	if uint64(n) > uint64(len(in.rest)) {
		in.require(false)
		return ""
	}
	s := in.rest[:n]
	in.rest = in.rest[n:]
	return s
}

func (in *reader) nonEmptyText() string {
	s := in.text()
	in.require(s != "")
	return s
}

func (in *reader) point() Point { return Point{in.int32(), in.int32()} }

func (in *reader) tags(tags []string) []string {
	tags = resize(tags, in.count(TagsMax))
	for i := range tags {
		tags[i] = in.text()
	}
	return tags
}

func (in *reader) resource(r *Resource) {
	r.ID, r.Kind, r.At = in.text(), in.text(), in.point()
	r.Tags = in.tags(r.Tags)
	r.InService = in.count(1) == 1
}

func (in *reader) needs(needs []Need) []Need {
	needs = resize(needs, in.count(NeedsMax))
	for i := range needs {
		n := &needs[i]
		n.Resource = in.text()
		n.Start = Minute(in.uint32())
		n.End = n.Start + Minute(in.uint32())
		n.Else = resize(n.Else, in.count(FallbacksMax))
		for j := range n.Else {
			in.fallback(&n.Else[j])
		}
	}
	return needs
}

func (in *reader) fallback(f *Fallback) {
	*f = Fallback{Tags: f.Tags[:0]}
	has := in.byte()
	in.require(has <= hasAll)
	if has&hasResource != 0 {
		f.Resource = in.nonEmptyText()
	}
	if has&hasKind != 0 {
		f.Kind = in.nonEmptyText()
	}
	if has&hasWithin != 0 {
		f.WithinM = in.uint32()
		in.require(f.WithinM != 0)
	}
	if has&hasNear != 0 {
		if len(in.spare) == 0 {
			in.spare = make([]Point, 1)
		}
		f.Near, in.spare = &in.spare[0], in.spare[1:]
		*f.Near = in.point()
	}
	if has&hasTags != 0 {
		f.Tags = in.tags(f.Tags)
		in.require(len(f.Tags) != 0)
	}
	if has&hasWhere != 0 {
		f.Where = in.nonEmptyText()
	}
	if has&hasShift != 0 {
		f.Shift = in.int32()
		in.require(f.Shift != 0)
	}
}

// resize keeps the elements that s had, so that their own slices are reused too.
func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
