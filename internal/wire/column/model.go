package column

import (
	"unsafe"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/state"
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
	keys      dictionary[state.KeyID, struct{}]
	resources dictionary[string, resourceMemo]
	kinds     dictionary[string, kindMemo]
	lengths   dictionary[state.Minute, struct{}]
	labels    names // names, sites, crews, incidents, kinds and tags
	stems     names // resources' names, less the numbers that end them
	words     names
	people    names

	papersParts names

	dictionaries []interface{ warm() byte } // all that have any term
	touched      byte                       // by warm, so that the compiler keeps its reads

	lastStream   *stream
	lastAuthor   *author
	lastPlace    state.Point
	lastUUIDTime uint64
	usualStart   int64    // a slow average, in minutes
	noKind       kindMemo // for resources whose kind is not known
	recentIDs    recentIDs
	bookings     bookings

	edit int // what the head at hand says that bears on whose booking it names

	// Room to build the row of the write or entry at hand.
	repeated int // bytes of its tags and words, which a few symbols can multiply
	row      []byte
}

func newModel(link uint16) *model {
	m := &model{link: link}
	m.writes.model, m.entries.model = m, m
	if m.bookings.limit = bookingsMax; m.isOldFile() {
		m.old, m.bookings.limit = new(oldColumns), oldBookingsMax
	}
	return m
}

// level returns the highest rules level that has columns at this link version. The fields of
// higher levels go as text.
func (m *model) level() release.Level { return release.Level(min(m.link, 3)) }

// isOldFile reports whether the messages are those of an earlier release's carried file. Those are only ever read.
func (m *model) isOldFile() bool { return m.link == oldFileLink }

func (m *model) full() bool { return m.learned >= learnedBytesMax }

// spell codes a text that a dictionary is about to keep.
func (m *model) spell(v string) string {
	v = m.text(v, parsedBytesMax)
	m.learned += len(v)
	return v
}

// label codes a string that is new to some small dictionary, but perhaps not to the model.
func (m *model) label(v string) string {
	return m.labels.code(m, colRare, v, nil, (*model).spell).key
}

// small codes a field of a head.
func small[T ~uint8](m *model, v, limit T) T { return T(m.count(colRare, int(v), int(limit))) }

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
	return m.repeat(m.people.code(m, colPerson, name, nil, (*model).label).key)
}

// finish ends the write or entry at hand.
func (m *model) finish(id, row string) {
	m.carried, m.repeated = m.carried+len(id)+len(row), 0
	m.require(m.carried <= messageBytesMax && len(row) <= rowBytesMax, "too large")
}

// name codes its name, once its stream is known. An old carried file has that last.
func (m *model) name(name bayou.Name) bayou.Name {
	s := m.lastStream
	s.memo.seq = m.near(colSeq, s.memo.seq+1, name.Seq)
	return bayou.Name{Stream: s.key, Seq: s.memo.seq}
}

// keepRow returns m.row as a string, and moves it on to the room that follows.
func (m *model) keepRow() string {
	const chunkBytes, roomMin = 8 << 10, 256
	row := unsafe.String(unsafe.SliceData(m.row), len(m.row))
	if m.row, m.kept = m.row[len(row):], m.kept+len(row); cap(m.row) < roomMin {
		m.row = make([]byte, 0, chunkBytes)
	}
	return row
}
