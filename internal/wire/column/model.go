package column

import (
	"unsafe"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

// A model is what one end of a connection has learned from the messages so far. Its own methods
// code the fields that writes and entries have in common, so that each sort learns from the other.
type model struct {
	sheet          // the message at hand
	link    uint16 // the link version, which says what has columns of its own
	terms   int    // in all dictionaries
	learned int    // bytes in dictionaries

	writes  writeModel
	entries entryModel

	streams   dictionary[bayou.Stream, streamMemo]
	clients   dictionary[string, clientMemo]
	authors   dictionary[authorKey, trail]
	keys      dictionary[schema.KeyID, struct{}]
	resources dictionary[string, resourceMemo]
	kinds     dictionary[string, kindMemo]
	shifts    dictionary[[2]int32, struct{}] // of fallbacks, with their limits
	lengths   dictionary[schema.Minute, struct{}]
	labels    names // names, sites, crews, incidents, kinds and tags
	stems     dictionary[string, stemMemo]
	words     names
	people    names

	areas dictionary[int32, areaMemo]
	crews map[string]*labels // by incident

	credentialsParts names

	dictionaries []interface{ warm(searched bool) byte } // all that have any term
	touched      byte                                    // by warm, so that the compiler keeps its reads

	lastStream   *stream
	lastAuthor   *author
	newStem      *term[string, stemMemo] // of the resource that has just been spelled
	lastPlace    geo.Point
	lastUUIDTime uint64
	usualStart   int64    // a slow average, in minutes
	noKind       kindMemo // for resources whose kind is not known
	recentIDs    recentIDs
	bookings     bookings

	spelling   column    // that of the last field of the new term at hand, or zero
	named      [2]string // the id of the entry at hand, and the last that it has named
	lastPerson *name     // that it has named
	run        int       // entries or writes of lastStream in a row
	likened    []claim   // the last that slotsLike has coded
	edit       int       // what the head at hand says that bears on whose booking it names

	// Room to build the row of the write or entry at hand.
	repeated int // bytes of its tags and words, which a few symbols can multiply
	row      []byte
}

func newModel(link uint16) *model {
	m := &model{sheet: sheet{v4: link > release.LinkStored}, link: link, crews: map[string]*labels{}}
	m.writes.model, m.entries.model = m, m
	m.entries.heads.exact, m.entries.reply.heads.exact, m.entries.noticeHeads.exact, m.writes.heads.exact, m.lengths.exact, m.shifts.exact = m.v4, m.v4, m.v4, m.v4, m.v4, m.v4
	if m.bookings.limit = bookingsMax; m.isOldFile() {
		m.old, m.bookings.limit = new(oldColumns), oldBookingsMax
	}
	return m
}

// readRequest takes a body apart as far as this link version has columns. Its other fields go as text.
func (m *model) readRequest(r *booking.Request, body string) error {
	if m.v4 {
		return r.DecodePlacedAt(body, 3)
	}
	return r.DecodeAt(body, release.Level(m.link))
}

// isOldFile reports whether the messages are those of an earlier release's carried file. Those are only ever read.
func (m *model) isOldFile() bool { return m.link == oldFileLink }

func (m *model) full() bool { return m.learned >= learnedBytesMax }

// spell codes a text that a dictionary is about to keep.
func (m *model) spell(v string) string {
	if m.v4 {
		v = m.word(v)
	} else {
		v = m.text(v, parsedBytesMax)
	}
	m.learned += len(v)
	return v
}

// label codes a string that is new to some small dictionary, but perhaps not to the model.
func (m *model) label(v string) string {
	return m.labels.code(m, m.rare(), v, nil, (*model).spell).key
}

// small codes a field of a head.
func small[T ~uint8](m *model, v, limit T) T { return T(m.count(m.rare(), int(v), int(limit))) }

// rare returns the column for a field that seldom occurs. From link version 4 on, each field of a dictionary's new terms has one of its own.
func (m *model) rare() column {
	const fieldsMax = 192
	if m.spelling == 0 {
		return colRare
	} else if m.spelling>>columnBits < variantMax+fieldsMax {
		m.spelling += 1 << columnBits
	}
	return m.spelling
}

// since4 returns the first column from link version 4 on, and before that the second.
func (m *model) since4(col, before column) column {
	if m.v4 {
		return col
	}
	return before
}

// bit codes a flag that seldom occurs.
func (m *model) bit(v bool) bool {
	if m.spelling != 0 {
		return m.flag(m.rare(), v)
	}
	return m.bits(uint64(oneIf(v)), 1) != 0
}

// attributes codes the fields of later releases, which the model doesn't look into.
func (m *model) attributes(present bool, v string) string {
	if !present {
		return ""
	}
	if release.Next && m.link == release.LinkMax {
		return m.nextAttributes(v)
	}
	return m.text(v, parsedBytesMax)
}

// repeat counts a text that came from a dictionary, so that a hostile message fails before
// it has made a huge row.
func (m *model) repeat(v string) string {
	m.expand(len(v))
	return v
}

func (m *model) expand(bytes int) {
	m.repeated += bytes
	m.require(m.repeated <= parsedBytesMax, "too large a row")
}

// person codes a name that a row has besides its author's.
func (m *model) person(present bool, name string) string {
	if !present {
		return ""
	}
	t := m.people.code(m, colPerson.when(m.lastPerson != nil), name, m.lastPerson, (*model).label)
	if m.v4 {
		m.lastPerson = t
	}
	return m.repeat(t.key)
}

// finish ends the write or entry at hand.
func (m *model) finish(id, row string) {
	m.carried += len(id) + len(row)
	m.named, m.lastPerson = [2]string{}, nil
	m.require(m.carried <= messageBytesMax && len(row) <= rowBytesMax, "too large")
}

// name codes its name, once its stream is known. An old carried file has that last.
func (m *model) name(name bayou.Name) bayou.Name {
	s := m.lastStream
	s.memo.seq = m.near(colSeq, s.memo.seq+1, name.Seq)
	return bayou.Name{Stream: s.key, Seq: s.memo.seq}
}

func frozen(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// keepRow returns m.row as a string, and moves it on to the room that follows.
func (m *model) keepRow() string {
	const chunkBytes, roomMin = 8 << 10, 256
	row := frozen(m.row)
	if m.row, m.kept = m.row[len(row):], m.kept+len(row); cap(m.row) < roomMin {
		m.row = make([]byte, 0, chunkBytes)
	}
	return row
}
