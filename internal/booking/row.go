package booking

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

// The row of a request is By, Site, After as one text, the Op in one byte, the operation's
// fields as one text, and the attributes. So a reader can find its way round an operation
// that it doesn't know. Each operation lays out its own fields.

// ReplicaTagsFrom is the lowest tag of a hint, which the accepting replica adds or leaves out.
const ReplicaTagsFrom = 128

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

var (
	errBody = errors.New("booking: malformed body")
	// errEnvelope is for a fault outside the operation's fields, which every release can see.
	errEnvelope = fmt.Errorf("%w, or one that is too large", errBody)
)

// ErrUnknownOp is the error for a well-formed body whose operation is a later release's.
var ErrUnknownOp = errors.New("booking: the operation is unknown to this release")

// Encode returns the row of r, which is the body of a write.
func (r *Request) Encode() (body string) {
	r.withRow(func(row []byte) { body = string(row) })
	return body
}

var rowScratch = sync.Pool{New: func() any { return new([]byte) }}

// withRow lends the row of r to use.
func (r *Request) withRow(use func(row []byte)) {
	row := rowScratch.Get().(*[]byte)
	*row = r.Append((*row)[:0])
	use(*row)
	rowScratch.Put(row)
}

// Append appends the row of r to b.
func (r *Request) Append(b []byte) []byte {
	b = appendAccepted(schema.AppendAuthor(b, &r.By), r.Op, r.Site, r.After)
	b, start := schema.BeginText(append(b, byte(r.Op)))
	if op := operations[r.Op].operation; op != nil {
		b = op.append(b, r)
	}
	return r.appendAttributes(schema.EndText(b, start))
}

func appendAccepted(b []byte, op Op, site string, after []bayou.Name) []byte {
	b, start := schema.BeginText(schema.AppendText(b, site))
	if op.IsEdit() || op == Seen {
		b = appendNames(b, after)
	}
	return schema.EndText(b, start)
}

func appendNames(b []byte, names []bayou.Name) []byte {
	for _, name := range names {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(name.Stream)), name.Seq)
	}
	return b
}

// readAfter reads what appendNames wrote into r.After, and reports whether that could have made the row.
func (r *Request) readAfter(row string) bool {
	in := schema.ReadRow(row)
	for in.Rest() != "" && len(r.After) < AfterMax {
		r.After = append(r.After, bayou.Name{Stream: bayou.Stream(in.Uint64()), Seq: in.Uint64()})
	}
	return in.Done()
}

func appendNeeds(b []byte, needs []Need) []byte {
	b = binary.AppendUvarint(b, uint64(len(needs)))
	for i := range needs {
		n := &needs[i]
		b = schema.AppendText(b, n.Resource)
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
		has, b = has|hasResource, schema.AppendText(b, f.Resource)
	}
	if f.Kind != "" {
		has, b = has|hasKind, schema.AppendText(b, f.Kind)
	}
	if f.WithinM != 0 {
		has, b = has|hasWithin, binary.AppendUvarint(b, uint64(f.WithinM))
	}
	if f.Near != nil {
		has, b = has|hasNear, schema.AppendPoint(b, *f.Near)
	}
	if len(f.Tags) != 0 {
		has, b = has|hasTags, schema.AppendTags(b, f.Tags)
	}
	if f.Where != "" {
		has, b = has|hasWhere, schema.AppendText(b, f.Where)
	}
	if f.Shift != 0 {
		has, b = has|hasShift, binary.AppendVarint(b, int64(f.Shift))
	}
	b[head] = has
	return b
}

// Decode sets r from a row that Append made, and accepts no other. It reuses r's slices,
// and r's strings are parts of body. It bounds sizes but doesn't judge sense: see Check.
func (r *Request) Decode(body string) error { return r.DecodeAt(body, release.LevelMax) }

// DecodeAt is Decode that leaves the fields of higher levels in Attributes.
func (r *Request) DecodeAt(body string, level release.Level) error { return r.decodeAt(body, level, 0) }

// DecodePlacedAt is DecodeAt that reads the places of needs at any level.
func (r *Request) DecodePlacedAt(body string, level release.Level) error {
	return r.decodeAt(body, level, tagPlaces)
}

func (r *Request) decodeAt(body string, level release.Level, also uint8) error {
	if err := r.decode(body, nil); err != nil {
		return err
	}
	err := r.readAttributes(level, also)
	for i := range r.Steps {
		r.share(&r.Steps[i])
	}
	return err
}

// decode reads no attribute. It takes the points of fallbacks from spare while they last.
func (r *Request) decode(body string, spare []geo.Point) error {
	needs, lines, tags, shown := r.Needs[:0], r.Lines[:0], r.Resource.Tags[:0], r.Shown.Slots[:0]
	*r = Request{}
	r.Needs, r.Lines, r.Resource.Tags, r.Shown.Slots = needs, lines, tags, shown
	row := schema.ReadRow(body)
	row.Author(&r.By)
	r.Site = row.Text()
	after := row.Text()
	r.Op = Op(row.Byte())
	in := reader{schema.ReadRow(row.Text()), spare}
	r.Attributes = row.Attributes()
	if !r.readAfter(after) || !row.Done() || r.Op != Plan && !r.hasRoomFor(body) || len(r.Site) > NameMax {
		return errEnvelope
	}
	if operations[r.Op].operation == nil {
		return ErrUnknownOp
	}
	read := len(body) <= acceptedPlanMax && operations[r.Op].read(in, r)
	if r.Op == Plan && !r.hasRoomFor(body) {
		return errEnvelope
	} else if !read || len(r.After) > 0 && !r.Op.IsEdit() && r.Op != Seen {
		return errBody
	}
	return nil
}

func (r *Request) hasRoomFor(body string) bool {
	return len(body) <= BodyMax || len(body) <= r.acceptedMax() && sentBytes(body) <= r.sentMax()
}

// sentMax and acceptedMax are the limits for this request's body. Each step adds to a plan's entry in
// the log too, so the bodies of a block's plans take no more room than those of other writes could.
func (r *Request) sentMax() int { return min(max(len(r.Steps), 1)*BodyMax, PlanBodyMax) }
func (r *Request) acceptedMax() int {
	return min(max(len(r.Steps), 1)*AcceptedBodyMax, acceptedPlanMax)
}

// parts are the pieces of a body that can be found without decoding it.
type parts struct {
	name, author string // the author's name, and its whole row
	site         string
	operation    string // from the Op to the end
}

func split(body string) (p parts) {
	in := schema.ReadRow(body)
	p.name, _ = in.Text(), in.Text()
	p.author = body[:len(body)-len(in.Rest())]
	p.site, _ = in.Text(), in.Text()
	p.operation = in.Rest()
	return p
}

// attributes returns what follows the operation's fields.
func (p parts) attributes() string {
	in := schema.ReadRow(p.operation)
	in.Byte()
	in.Text()
	return in.Rest()
}

// attributeOf returns the value of one attribute of a body, or nothing.
func attributeOf(body string, tag uint8) string {
	for in := schema.ReadRow(split(body).attributes()); in.Rest() != ""; {
		if found, value := in.Byte(), in.Text(); found == tag && value != "" {
			return value
		}
	}
	return ""
}

// sent returns what the client sent: the operation, less any attributes that a replica added.
func (p parts) sent() string {
	in := schema.ReadRow(p.operation)
	in.Byte()
	for in.Text(); in.Rest() != "" && in.Rest()[0] < ReplicaTagsFrom; in.Text() {
		in.Byte()
	}
	return p.operation[:len(p.operation)-len(in.Rest())]
}

// sentBytes returns the size of a body without all that its replica has added.
func sentBytes(body string) int {
	p := split(body)
	return len(p.author) + 2 + len(p.sent())
}

// OpOf returns the Op of a body, if it decodes, without reading on.
func OpOf(body string) Op {
	in := schema.ReadRow(split(body).operation)
	return Op(in.Byte())
}

// AuthorOf returns the author of a body that passes Check, without reading on.
func AuthorOf(body string) (a schema.Author) {
	in := schema.ReadRow(body)
	in.Author(&a)
	return a
}

// A scratchRequest decodes one body after another, in the usual case without allocating.
type scratchRequest struct {
	Request
	points [8]geo.Point
}

// load decodes a body and checks its form, as far as a level goes.
func (s *scratchRequest) load(body string, level release.Level) error {
	if err := s.decode(body, s.points[:]); err != nil {
		return err
	}
	if err := s.readAttributes(level, 0); err != nil {
		return err
	}
	if e := s.checkForm(); e != nil {
		return e
	}
	return nil
}

// A reader takes the fields of an operation apart.
type reader struct {
	schema.RowReader
	spare []geo.Point
}

func (in *reader) nonEmptyText() string {
	s := in.Text()
	in.Require(s != "")
	return s
}

func (in *reader) needs(needs []Need) []Need {
	needs = resize(needs, in.Count(NeedsMax))
	for i := range needs {
		n := &needs[i]
		n.Resource, n.Place = in.Text(), geo.Point{}
		n.Start = schema.Minute(in.Uint32())
		n.End = n.Start + schema.Minute(in.Uint32())
		n.Else = resize(n.Else, in.Count(FallbacksMax))
		for j := range n.Else {
			in.fallback(&n.Else[j])
		}
	}
	return needs
}

func (in *reader) fallback(f *Fallback) {
	*f = Fallback{Tags: f.Tags[:0]}
	has := in.Byte()
	in.Require(has <= hasAll)
	if has&hasResource != 0 {
		f.Resource = in.nonEmptyText()
	}
	if has&hasKind != 0 {
		f.Kind = in.nonEmptyText()
	}
	if has&hasWithin != 0 {
		f.WithinM = in.Uint32()
		in.Require(f.WithinM != 0)
	}
	if has&hasNear != 0 {
		if len(in.spare) == 0 {
			in.spare = make([]geo.Point, 1)
		}
		f.Near, in.spare = &in.spare[0], in.spare[1:]
		*f.Near = in.Point()
	}
	if has&hasTags != 0 {
		f.Tags = in.Tags(f.Tags)
		in.Require(len(f.Tags) != 0)
	}
	if has&hasWhere != 0 {
		f.Where = in.nonEmptyText()
	}
	if has&hasShift != 0 {
		f.Shift = in.Int32()
		in.Require(f.Shift != 0)
	}
}

// resize keeps the elements that s had, so that their own slices are reused too.
func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
