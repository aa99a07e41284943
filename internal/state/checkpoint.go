package state

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"

	"emberline/internal/release"
	"emberline/internal/schema"
)

// checkpointVersion must rise with any change to what is written here, a record's bits included.
const checkpointVersion = 160

var errCheckpoint = errors.New("state: malformed checkpoint, or one of another version")

// checkpointPiece is about how much is written at a time. One buffer for it all would stall
// the whole process, since the runtime can't pause a goroutine while it clears that.
const checkpointPiece = 512 << 10

// WriteCheckpoint writes a copy of the state's memory and of its shelf, which only LoadCheckpoint can read.
func (t *Tables) WriteCheckpoint(w io.Writer) error {
	tape := &tape{out: bufio.NewWriterSize(w, checkpointPiece)}
	tape.state(t)
	tape.spill()
	return tape.out.Flush()
}

// LoadCheckpoint returns the state that WriteCheckpoint was given. It is bounded, but doesn't
// check that the parts fit together: the caller guards the bytes with a checksum.
func LoadCheckpoint(in *io.LimitedReader, shelving Shelving) (*Tables, error) {
	s, t := New(), &tape{in: in, loading: true}
	s.SetShelving(shelving)
	if t.state(s); t.failed || t.left() > 0 {
		return nil, errCheckpoint
	}
	s.names.owners.foldNew()
	s.ledger.beginSweep() // in case it was taken in a flood
	return s, nil
}

// A tape writes values or reads them, so that one description of the state serves both ways.
type tape struct {
	data            []byte
	loading, failed bool
	out             *bufio.Writer     // unless loading
	in              *io.LimitedReader // what follows data, if loading
	buffer          []byte
}

func (t *tape) left() int64 { return int64(len(t.data)) + t.in.N }

// take returns the next n bytes, which are good until the next call. It fails if there are fewer.
func (t *tape) take(n int) []byte {
	if len(t.data) < n && !t.failed {
		size := int(min(int64(max(n, checkpointPiece)), t.left()))
		t.buffer = slices.Grow(append(t.buffer[:0], t.data...), size-len(t.data))[:size]
		if _, err := io.ReadFull(t.in, t.buffer[len(t.data):]); err == nil {
			t.data = t.buffer
		}
	}
	if len(t.data) < n {
		t.fail()
		return nil
	}
	taken := t.data[:n]
	t.data = t.data[n:]
	return taken
}

// spill passes on what has been written so far. The writer keeps any error for its Flush.
func (t *tape) spill() {
	if !t.loading {
		_, _ = t.out.Write(t.data)
		t.data = t.data[:0]
	}
}

func (t *tape) state(s *Tables) {
	version := uint32(checkpointVersion)
	if word(t, &version); version != checkpointVersion {
		t.fail()
	}
	// A release with another highest level may have made something else of the same commits.
	known := release.LevelMax
	if word(t, &known); known != release.LevelMax {
		t.fail()
	}
	word(t, &s.level)
	t.season(s)
	t.ids(s.names.ids)
	t.ledger(&s.ledger)
	texts(t, &s.names.owners.names)
	t.revocations(&s.revoked)
	t.passed(s.passed)
	t.long(&s.head)
	t.sources(s.names.sources)
	t.byHash(s.clients)
	t.byHash(s.turnedAway)
	list(t, &s.deferred, t.bytes)
	t.bytes(&s.names.lines.lines)
	t.flag(&s.names.numbered)
	t.spool(&s.wants, s.ledger.Shelf)
	t.spool(&s.edits, s.ledger.Shelf)
	resources := uint32(len(s.fleet.members))
	word(t, &resources)
	for n := 0; n < int(min(resources, FleetMax)) && !t.failed; n++ {
		if t.resource(s, n); !t.failed {
			t.calendar(&s.calendars[n])
			word(t, &s.fleet.members[n].outage.hash)
			word(t, &s.fleet.members[n].outage.by)
		}
	}
	t.windows(s)
	t.holds(s)
	t.entries(s)
	t.long(&s.sum) // last, since loading those adds to it
}

func (t *tape) ids(ids *idTable) {
	list(t, &ids.pages, func(p *page) {
		word(t, &p.number)
		word(t, &p.client)
		word(t, &p.used)
	})
	list(t, &ids.clients, func(c *client) {
		word(t, &c.latest)
		word(t, &c.latestNumber)
		list(t, &c.pages, func(p *uint32) { word(t, p) })
	})
	word(t, &ids.loosePage)
	texts(t, &ids.clientNames)

	t.loose(&ids.loose)
}

// loose leaves out the index, which depends on this process's seed.
func (t *tape) loose(l *looseIDs) {
	var group uint32
	list(t, &l.groups, func(g *looseGroup) {
		whole, dropped := l.whole(g), g.dropped
		t.text(&whole)
		word(t, &g.first)
		if word(t, &dropped); t.loading {
			g.spellings = whole
			for _, spelling := range spellingsIn(whole, 0) {
				l.enter(spelling, hashText(spelling))
			}
			l.drop(group, dropped)
		}
		group++
		t.spill()
	})
}

func (t *tape) ledger(l *ledger) {
	t.arena(&l.arena)
	word(t, &l.unmoved)
	list(t, &l.pages, func(p *ledgerPage) {
		word(t, &p.rows)
		word(t, &p.shelved)
		word(t, &p.noticed)
	})
	list(t, &l.chunks, func(c *chunk) {
		word(t, &c.order)
		word(t, &c.start)
		word(t, &c.earliest)
		word(t, &c.latest)
		word(t, &c.dead)
		word(t, &c.shelved)
		word(t, &c.wide)
		t.batches(c, l.Shelf)
	})
	long := slices.SortedFunc(maps.Keys(l.apart), func(a, b partKey) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.kind, b.kind)) })
	list(t, &long, func(at *partKey) {
		part := l.apart[*at]
		word(t, &at.key)
		word(t, &at.kind)
		if t.text(&part); t.loading {
			l.keepApart(*at, &part)
		}
	})
}

// batches passes what a chunk has on the shelf, the oldest first. Loading gives it new places.
func (t *tape) batches(c *chunk, shelf Shelf) {
	var batches []string
	for place := c.lastBatch; place != 0; {
		var records string
		place, records = getBatch(shelf, place)
		batches = slices.Insert(batches, 0, records)
	}
	list(t, &batches, func(records *string) {
		if t.text(records); t.loading && !t.failed {
			c.lastBatch = putBatch(shelf, c.lastBatch, []byte(*records))
		}
	})
}

func (t *tape) revocations(rs *schema.Revocations) {
	all := rs.All()
	list(t, &all, func(r *schema.Revoked) {
		row := string(schema.AppendRevocation(nil, &r.Revocation))
		for _, text := range [...]*string{&row, &r.ID, &r.By, &r.Note} {
			t.text(text)
		}
		if in := schema.ReadRow(row); t.loading {
			in.Revocation(&r.Revocation)
			rs.Add(*r)
		}
	})
}

func (t *tape) passed(passed map[uint64]uint64) {
	streams := slices.Sorted(maps.Keys(passed))
	list(t, &streams, func(stream *uint64) {
		seq := passed[*stream]
		t.long(stream)
		if t.long(&seq); t.loading {
			passed[*stream] = seq
		}
	})
}

func (t *tape) resource(s *Tables, n int) {
	f := s.fleet
	if !t.loading {
		t.text(new(string(schema.AppendResource(nil, &f.members[n].Resource))))
		return
	}
	var row string
	var r schema.Resource
	t.text(&row)
	in := schema.ReadRow(row)
	in.Resource(&r)
	if _, twice := f.numbers.find(r.ID); in.Failed() || twice {
		t.fail()
		return
	}
	s.putMember(newMember(&r, &member{}, s.names.tagLists))
}

func (t *tape) calendar(c *calendar) {
	word(t, &c.base)
	word(t, &c.endShift)
	word(t, &c.lengthShift)
	if word(t, &c.extraWords); t.loading {
		c.owned = true
	}
	list(t, &c.leaves, func(b *branch) {
		if word(t, &b.bound); t.loading {
			b.leaf = new(emptyLeaf)
		}
		l := b.leaf
		for i := range min(t.count(l.rank(vacant, c.words()), 8), leafWords) {
			t.long(&l[i])
		}
	})
}

func (t *tape) bytes(b *[]byte) {
	if n := t.count(len(*b), 1); !t.loading {
		t.data = append(t.data, *b...)
	} else if n > 0 {
		*b = bytes.Clone(t.take(n))
	}
}

func (t *tape) fail() { t.data, t.failed = nil, true }

func word[T ~uint8 | ~uint16 | ~int32 | ~int | ~uint32](t *tape, v *T) {
	if !t.loading {
		t.data = binary.LittleEndian.AppendUint32(t.data, uint32(*v))
	} else if b := t.take(4); b != nil {
		*v = T(binary.LittleEndian.Uint32(b))
	}
}

func (t *tape) flag(set *bool) {
	var b byte
	if *set {
		b = 1
	}
	if word(t, &b); t.loading {
		*set = b != 0
	}
}

func (t *tape) long(v *uint64) {
	if !t.loading {
		t.data = binary.LittleEndian.AppendUint64(t.data, *v)
	} else if b := t.take(8); b != nil {
		*v = binary.LittleEndian.Uint64(b)
	}
}

// count passes a length, which when loading can't be more than the bytes that are left.
func (t *tape) count(n, bytesEach int) int {
	count := uint32(n)
	if word(t, &count); t.loading && (t.failed || int64(count) > t.left()/int64(bytesEach)) {
		t.fail()
		return 0
	}
	return int(count)
}

func (t *tape) text(s *string) {
	if n := t.count(len(*s), 1); t.loading {
		*s = string(t.take(n))
	} else {
		t.data = append(t.data, *s...)
	}
}

func list[S ~[]T, T any](t *tape, items *S, each func(*T)) {
	if n := t.count(len(*items), 4); t.loading && n > 0 {
		*items = make(S, n)
	}
	for i := range *items {
		if each(&(*items)[i]); len(t.data) >= checkpointPiece {
			t.spill()
		}
	}
	t.spill()
}
