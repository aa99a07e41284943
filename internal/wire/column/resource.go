package column

import (
	"cmp"
	"math/bits"
	"os"
	"slices"
	"strconv"

	"emberline/internal/state"
)

type (
	resource     = term[string, resourceMemo]
	resourceMemo struct {
		circle *circle
		seat   int         // in the circle
		ties   int         // how firmly it sits there
		kind   *kind       // as last put, or else as last searched for in its stead
		at     state.Point // as last put; zero if it never was
		tags   []string    // likewise
	}

	kind     = term[string, kindMemo]
	kindMemo struct {
		fallbacks dictionary[fallbackShape, *term[string, kindMemo]] // of needs that want this kind
		tags      names
	}
)

const circleMax = 256

// A circle is resources that have stood in for each other, directly or through others.
// They are likely to do so again, and to be close together.
type circle struct {
	members []*term[string, resourceMemo]
	at      state.Point // about the middle of the places given for them
	by, to  *term[string, resourceMemo]
	n       int32
	strayed bool
	met     *circle // the last other one from which a resource stood in
}

func circleOf(r *resource) *circle {
	if r.memo.circle == nil {
		r.memo.circle = &circle{members: []*resource{r}}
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
		r.memo.circle, r.memo.seat = c, len(c.members)
		c.members = append(c.members, r)
	}
}

func (m *model) resource(col column, id string, guess *resource) *resource {
	return m.resources.code(m, col, id, guess, (*model).spellResource)
}

// spellResource sets apart the number that ends most names in a fleet.
func (m *model) spellResource(name string) string {
	stem, number := name, uint64(0) // counted from 1
	if id := parseID(name); id.form == idCounted && id.number+1 != 0 {
		stem, number = id.client, id.number+1
	}
	name = m.stems.code(m, colStem, stem, nil, (*model).spell).key
	if number = m.number(colResourceNumber, number); number > 0 {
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
		if r := m.resources.byKey[id]; r != nil && r.memo.circle == c {
			seat = r.memo.seat + 1
		}
	}
	if seat = m.count(col.by(int(bucketOf(uint64(len(c.members))))), seat, len(c.members)); seat > 0 {
		r := c.members[seat-1]
		r.memo.ties, wanted.memo.ties = min(r.memo.ties+1, tiesMax), min(wanted.memo.ties+1, tiesMax)
		return r
	}
	r := m.resource(colFoundResource, id, nil)
	switch {
	case m.full(): // circles must not keep what the dictionary has turned away
	case m.isOldFile():
		c.merge(circleOf(r))
	default:
		acquaint(wanted, r)
	}
	return r
}

var off = envInt("OFF")
var pl = envInt("PL")

func envInt(n string) int { v, _ := strconv.Atoi(os.Getenv(n)); return v }

var tiesMax, smallMax, meetings = envInt("TIES"), envInt("SMALL"), envInt("MEET")

// acquaint takes note that resources of two circles have stood in for each other. One that has been
// driven to another fire must not make the two fires' circles one, so it changes circles by itself.
func acquaint(a, b *resource) {
	ca, cb := circleOf(a), circleOf(b)
	if min(len(ca.members), len(cb.members)) <= smallMax || meetings == 1 && ca.met == cb && cb.met == ca && ca.by != a && cb.by != b || meetings == 2 && (ca.met == cb && ca.by != a && ca.to != b || cb.met == ca && cb.by != b && cb.to != a) {
		ca.merge(cb)
		return
	}
	ca.met, cb.met, ca.by, cb.by, ca.to, cb.to = cb, ca, a, b, b, a
	if a.memo.ties < b.memo.ties {
		a, b = b, a
	}
	if b.memo.ties--; b.memo.ties < 0 {
		a.memo.circle.adopt(b)
	}
}

func (c *circle) adopt(r *resource) {
	from := r.memo.circle
	last := from.members[len(from.members)-1]
	from.members[r.memo.seat], last.memo.seat = last, r.memo.seat
	from.members = from.members[:len(from.members)-1]
	r.memo.circle, r.memo.seat, r.memo.ties = c, len(c.members), 0
	c.members = append(c.members, r)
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

func (m *model) put(p *state.Resource) {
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
		p.Tags = resize(p.Tags, m.count(colRare, len(p.Tags), state.TagsMax))
		m.tags(r, p.Tags)
		r.memo.tags = slices.Clone(p.Tags)
		m.learned += stringBytes * len(p.Tags)
	}
	r.memo.at = m.place(r, p.At)
	*p = state.Resource{
		ID: r.key, Kind: r.memo.kind.key, At: r.memo.at,
		Tags: append(p.Tags[:0], r.memo.tags...), InService: flags&putInService != 0,
	}
}

// place codes p by its distance from the best guess at where r is. Devices seldom give
// the seventh decimal, so that has its own column.
func (m *model) place(r *resource, p state.Point) state.Point {
	c := circleOf(r)
	from := cmp.Or(r.memo.at, c.at, m.lastPlace)
	if pl > 0 {
		if pl >= 2 && m.isNear {
			from = cmp.Or(c.at, from)
		}
		p.Lat = from.Lat + int32(m.split(colDegrees, colLastDigit, 10, int64(p.Lat)-int64(from.Lat)))
		p.Lon = from.Lon + int32(m.split(colDegrees.when(pl == 3 && offBy(p.Lat, from.Lat) > 22), colLastDigit, 10, int64(p.Lon)-int64(from.Lon)))
		m.lastPlace = p
		if pl == 1 || c.at == (state.Point{}) {
			c.at = p
			return p
		}
		if offBy(p.Lat, c.at.Lat) > 22 || offBy(p.Lon, c.at.Lon) > 22 {
			if c.n /= 4; c.n > 0 {
				return p
			}
		}
		c.n = min(c.n+1, 15)
		c.at.Lat += (p.Lat - c.at.Lat) / c.n / 10 * 10
		c.at.Lon += (p.Lon - c.at.Lon) / c.n / 10 * 10
		return p
	}
	if m.roving > 0 && !m.isOldFile() {
		from = cmp.Or(c.at, from)
	}
	p.Lat = from.Lat + int32(m.split(colDegrees, colLastDigit, 10, int64(p.Lat)-int64(from.Lat)))
	p.Lon = from.Lon + int32(m.split(colDegrees.when(offBy(p.Lat, from.Lat) > 22), colLastDigit, 10, int64(p.Lon)-int64(from.Lon)))
	if r.memo.at != (state.Point{}) && c.at != (state.Point{}) {
		m.roving = min(max(m.roving+offBy(p.Lat, r.memo.at.Lat)-offBy(p.Lat, c.at.Lat), -64), 64)
	}
	if far := offBy(p.Lat, c.at.Lat) > 22 || offBy(p.Lon, c.at.Lon) > 22; far && c.strayed {
		c.at, c.strayed = p, true
	} else {
		c.strayed = far
	}
	if m.lastPlace = p; m.isOldFile() || c.at == (state.Point{}) {
		c.at = p
	}
	toward := func(at, to int32) int32 { // a resource that is sent far away hardly counts
		const inertia, pullMax = 8, 2_000_000
		return at + int32(min(max(int64(to)-int64(at), -pullMax), pullMax)/inertia/10*10)
	}
	c.at = state.Point{Lat: toward(c.at.Lat, p.Lat), Lon: toward(c.at.Lon, p.Lon)}
	return p
}
func offBy(a, b int32) int { return bits.Len32(uint32(max(a, b) - min(a, b))) }
