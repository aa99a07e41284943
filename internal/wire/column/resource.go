package column

import (
	"cmp"
	"slices"
	"strconv"

	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

type (
	resource     = term[string, resourceMemo]
	resourceMemo struct{ *unit } // so that a term takes one line of the cache; most entries need no more

	// A unit is what is known of a resource.
	unit struct {
		tags   []string  // as last put
		at     geo.Point // likewise; zero if it never was
		was    geo.Point // before that
		asked  geo.Point // the last other place at which a crew has wanted it
		stem   *term[string, stemMemo]
		area   *area
		kind   *kind // as last put, or else as last searched for in its stead
		circle *circle
		seat   int32 // in the circle
		ties   int32 // how firmly it sits there
	}

	// A stem is the name of a resource, less the number that ends it.
	stemMemo struct {
		kind *term[string, kindMemo] // that one with this stem was last searched for
	}

	kind     = term[string, kindMemo]
	kindMemo struct {
		fallbacks dictionary[fallbackShape, *term[string, kindMemo]] // of needs that want this kind
		tags      names
	}
)

const (
	circleMax = 256
	// A circle of up to looseMax members joins any other that it meets.
	looseMax = 8
	tiesMax  = 2
)

// A circle is resources that have stood in for each other, directly or through others.
// They are likely to do so again, and to be close together.
type circle struct {
	members []*term[string, resourceMemo]
	at      geo.Point // about the middle of the places given for them
	area    *area     // of the last that was located
	places  int32     // on how many that rests

	few [3]*term[string, resourceMemo] // room for the first members
}

func circleOf(r *resource) *circle {
	if r.memo.circle == nil {
		c := new(circle)
		c.members = c.few[:0]
		c.add(r)
	}
	return r.memo.circle
}

func (c *circle) merge(other *circle) {
	if len(c.members) < len(other.members) {
		c, other = other, c
	}
	if c == other || len(c.members)+len(other.members) > circleMax {
		return
	}
	for _, r := range other.members {
		c.add(r)
	}
}

func (c *circle) add(r *resource) {
	r.memo.circle, r.memo.seat, c.members = c, int32(len(c.members)), append(c.members, r)
}

func (c *circle) remove(r *resource) {
	last := c.members[len(c.members)-1]
	c.members[r.memo.seat], last.memo.seat = last, r.memo.seat
	c.members = c.members[:len(c.members)-1]
}

// acquaint takes note that resources of two circles have stood in for each other. One that has been driven
// to another fire must not make the two fires' circles one, so it changes circles by itself.
func (m *model) acquaint(a, b *resource) {
	if ca, cb := circleOf(a), circleOf(b); min(len(ca.members), len(cb.members)) <= looseMax || m.isOldFile() {
		ca.merge(cb)
		return
	}
	if a.memo.ties < b.memo.ties {
		a, b = b, a
	}
	if b.memo.ties > 0 {
		b.memo.ties--
	} else if to := a.memo.circle; len(to.members) < circleMax {
		b.memo.circle.remove(b)
		to.add(b)
	}
}

// notePlace moves the circle's middle toward a place. Far ones count only when they keep coming.
func (c *circle) notePlace(p geo.Point) {
	const far, placesMax = 4_000_000, 15 // 0.4 degrees
	north, east := int64(p.Lat)-int64(c.at.Lat), int64(p.Lon)-int64(c.at.Lon)
	if max(north, -north, east, -east) > far {
		if c.places /= 4; c.places == 0 {
			c.at, c.places = p, 1
		}
		return
	}
	c.places = min(c.places+1, placesMax)
	c.at.Lat += int32(north) / c.places / 10 * 10 // which keeps the last digit
	c.at.Lon += int32(east) / c.places / 10 * 10
}

func (m *model) resource(col column, id string, guess *resource) *resource {
	r := m.resources.code(m, col, id, guess, (*model).spellResource)
	if r.memo.unit == nil {
		r.memo.unit = &unit{stem: m.newStem}
	}
	return r
}

// spellResource sets apart the number that ends most names in a fleet.
func (m *model) spellResource(name string) string {
	stem, number := name, uint64(0) // counted from 1
	if id := parseID(name); id.form == idCounted && id.number+1 != 0 {
		stem, number = id.client, id.number+1
	}
	t := m.stems.code(m, colStem, stem, nil, (*model).spell)
	name, m.newStem = t.key, t
	if number = m.number(m.since4(colResourceNumber.by(min(int(t.rank), 3)), colResourceNumber), number); number > 0 {
		name += strconv.FormatUint(number-1, 10)
	}
	m.learned += len(name)
	return name
}

// alternative codes a resource that is named beside wanted.
func (m *model) alternative(wanted *resource, id string) *resource {
	return m.seated(colSeat, wanted, id)
}

func (m *model) seated(col column, wanted *resource, id string) *resource {
	c, seat := circleOf(wanted), 0 // counted from 1
	if !m.decoding {
		if r := m.resources.find(id); r != nil && r.memo.circle == c {
			seat = int(r.memo.seat) + 1
		}
	}
	if seat = m.count(col.by(int(bucketOf(uint64(len(c.members))))), seat, len(c.members)); seat > 0 {
		r := c.members[seat-1]
		r.memo.ties, wanted.memo.ties = min(r.memo.ties+1, tiesMax), min(wanted.memo.ties+1, tiesMax)
		return r
	}
	r := m.resource(colFoundResource, id, nil)
	if !m.full() { // or else circles would keep what the dictionary has turned away
		m.acquaint(wanted, r)
	}
	return r
}

func (m *model) kindOf(r *resource) *kindMemo {
	if r.memo.kind == nil {
		return &m.noKind
	}
	return &r.memo.kind.memo
}

func (m *model) kind(v string) *kind { return m.kinds.code(m, colRare, v, nil, (*model).label) }

func (m *model) tags(r *resource, tags []string) {
	known := &m.kindOf(r).tags
	for i, tag := range tags {
		tags[i] = m.repeat(known.code(m, colTag.by(len(known.ranked)), tag, nil, (*model).label).key)
	}
}

// What a put says of a resource, apart from its place.
const (
	putInService = 1 << iota
	putAltered   // its kind and tags follow
)

func (m *model) put(p *schema.Resource) {
	r := m.resource(colResource, p.ID, nil)
	var flags byte
	if p.InService {
		flags |= putInService
	}
	if r.memo.kind == nil || r.memo.kind.key != p.Kind || !slices.Equal(r.memo.tags, p.Tags) {
		flags |= putAltered
	}
	if flags = m.symbol(colPut, flags); flags&putAltered != 0 || r.memo.kind == nil {
		const stringBytes = 16
		r.memo.kind = m.kind(p.Kind)
		p.Tags = resize(p.Tags, m.count(m.since4(colPut.by(1), colRare), len(p.Tags), schema.TagsMax))
		m.tags(r, p.Tags)
		r.memo.tags = slices.Clone(p.Tags)
		m.learned += stringBytes * len(p.Tags)
	}
	*p = schema.Resource{
		ID: r.key, Kind: r.memo.kind.key, At: m.move(r, p.At),
		Tags: append(p.Tags[:0], r.memo.tags...), InService: flags&putInService != 0,
	}
}

// place is for link versions up to 3. It codes p by its distance from a like one, or if that is zero from r's circle. Devices seldom give
// the seventh decimal, so that has its own column.
func (m *model) place(r *resource, like, p geo.Point) geo.Point {
	c := circleOf(r)
	from := cmp.Or(like, c.at, m.lastPlace)
	p.Lat = from.Lat + int32(m.split(colDegrees, colLastDigit, 10, int64(p.Lat)-int64(from.Lat)))
	p.Lon = from.Lon + int32(m.split(colDegrees, colLastDigit, 10, int64(p.Lon)-int64(from.Lon)))
	if m.lastPlace = p; m.isOldFile() {
		c.at = p
	} else {
		c.notePlace(p)
	}
	return p
}
