// Package ids gives each write's id a small dense number, its Key, so that rows can lie in arrays.
//
// A replica knows tens of millions of ids, and must know of each new one that it is new. Most have the form
// CLIENT:COUNTER and take no memory of their own (ids.go). Any other is "loose", and its text is kept (loose.go).
//
// Invariants:
//
//  1. An id keeps its key for good. Tables, their forks and their overlays share one Table, and any may add to it.
//  2. Keys differ from replica to replica. No result, sum or answer may depend on a key, or on which ids have one.
//  3. Finding that an id is new reads nothing from the spill file, unless another has the same 32-bit hash.
package ids

import (
	"cmp"
	"math"
	"slices"

	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/state/intern"
	"emberline/internal/state/spill"
	"emberline/internal/state/tape"
)

// A Key stands for a write's id. Keys are dense, so they index arrays. They differ from
// replica to replica, and so must never affect a result or a sum.
type Key uint32

// None stands for no id.
const None Key = math.MaxUint32

// A Table gives keys to ids, for good. Keys are handed out in pages.
//
// Ids of the form CLIENT:COUNTER get a page for each PageSize consecutive counters, and
// then take no space of their own. A page is opened only for an id that directly follows
// a known one, so that sparse counters and one-off clients don't waste a page each.
// All other ids are loose: their text is kept, and they fill pages in order of arrival.
type Table struct {
	pages       []page
	clients     []client
	clientNames intern.Table[uint32]

	loose     looseIDs
	loosePage uint32 // the one being filled
	shared    bool   // see SetShared
}

const (
	PageSize    = 32
	looseClient = math.MaxUint32
)

type client struct {
	pages []uint32 // by counter
	// Nearly every new id is in the last of those pages, so this spares a look at the list.
	latest, latestNumber uint32
}

type page struct {
	number uint32 // its first counter, or number of a loose id, over PageSize
	client uint32
	used   uint32 // a bit for each counter that has its key here; others may be loose
}

// New returns an empty table.
func New(spillFile spill.File) *Table {
	return &Table{loose: looseIDs{index: make([]looseEntry, 64), spillFile: spillFile}}
}

// Clone returns a copy that needs no lock in common with t.
func (t *Table) Clone() *Table {
	c := *t
	c.pages, c.clients, c.clientNames = slices.Clone(t.pages), slices.Clone(t.clients), t.clientNames.Clone()
	for i := range c.clients {
		c.clients[i].pages = slices.Clone(c.clients[i].pages)
	}
	c.loose.groups, c.loose.index, c.loose.text = slices.Clone(t.loose.groups), slices.Clone(t.loose.index), slices.Clip(t.loose.text)
	return &c
}

// SetShared says whether several goroutines are reading t. Meanwhile making a key panics with intern.ErrShared.
func (t *Table) SetShared(shared bool) { t.shared = shared }

// Count returns how many keys have been set aside.
func (t *Table) Count() int { return len(t.pages) * PageSize }

// A Lookup is the search for an id's key, in steps, so that the memory for many can be fetched together; see fetch.go.
type Lookup struct {
	id, client        string
	counter           uint64
	hash              intern.Hash // of the client, or without a counter of the spelling
	number            uint32      // of the client, if it has pages
	counted, hasPages bool
}

// Begin starts the search for an id.
func (l *Lookup) Begin(id string) {
	l.id = id
	if l.client, l.counter, l.counted = schema.SplitID(id); l.counted {
		l.hash = intern.HashOf(l.client)
	} else {
		l.hash = intern.HashOf(mem.Frozen(schema.AppendPackedID(make([]byte, 0, schema.PackedIDRoom), id)))
	}
}

// FindClient notes in a lookup whether its CLIENT has pages.
func (t *Table) FindClient(l *Lookup) {
	if l.hasPages = false; l.counted {
		l.number, l.hasPages = t.clientNames.FindHashed(l.client, l.hash)
	}
}

// paged returns the key that the counter has or would have in its page, or None if the
// page isn't open.
func (t *Table) paged(l *Lookup, counter uint64) (k Key, used bool) {
	if !l.hasPages {
		return None, false
	}
	return t.inPage(l.number, counter)
}

func (t *Table) inPage(client uint32, counter uint64) (k Key, used bool) {
	c, number, offset := &t.clients[client], uint32(counter/PageSize), counter%PageSize
	p := c.latest
	if number != c.latestNumber {
		i, ok := t.rank(c, number)
		if !ok {
			return None, false
		}
		p = c.pages[i]
	}
	return Key(p)*PageSize + Key(offset), t.pages[p].used&(1<<offset) != 0
}

// rank returns where the page with a number is, or would be, among a client's.
func (t *Table) rank(c *client, number uint32) (int, bool) {
	if number > c.latestNumber {
		return len(c.pages), false
	}
	// A client that counts without gaps has every page up to its latest.
	if behind := c.latestNumber - number; behind < uint32(len(c.pages)) {
		if i := len(c.pages) - 1 - int(behind); t.pages[c.pages[i]].number == number {
			return i, true
		}
	}
	return slices.BinarySearchFunc(c.pages, number, func(p, number uint32) int {
		return cmp.Compare(t.pages[p].number, number)
	})
}

// Find returns the key of id, or None.
func (t *Table) Find(id string) Key {
	if client, counter, ok := schema.SplitID(id); ok {
		l := Lookup{client: client, hash: intern.HashOf(client), counted: true}
		t.FindClient(&l)
		if k, used := t.paged(&l, counter); used {
			return k
		} else if !t.loose.mayHave(l.hash, counter) {
			return None
		}
	}
	return t.loose.find(id)
}

// Intern returns the key of id, which it makes if there is none.
func (t *Table) Intern(id string) Key {
	if t.shared {
		if k := t.Find(id); k != None {
			return k
		}
		panic(intern.ErrShared)
	}
	var l Lookup
	l.Begin(id)
	return t.finish(&l)
}

func (t *Table) finish(l *Lookup) Key {
	if !l.counted {
		return t.internLoose(l.id)
	} else if !l.hasPages { // it may have got its first meanwhile
		t.FindClient(l)
	}
	k, used := t.paged(l, l.counter)
	if used {
		return k
	}
	if k == None && !t.seemsToFollow(l) {
		return t.internLoose(l.id)
	}
	if t.loose.mayHave(l.hash, l.counter) {
		if loose := t.loose.find(l.id); loose != None {
			return loose
		}
	}
	if k == None {
		k = t.openPage(l.client, l.counter)
	}
	return t.use(k)
}

func (t *Table) use(k Key) Key {
	t.pages[k/PageSize].used |= 1 << (k % PageSize)
	return k
}

// A KnownClient is what a caller keeps about one CLIENT, so that its ids need not be spelled out. The zero value knows nothing.
type KnownClient struct {
	number uint32 // plus one
	hash   intern.Hash
}

// InternCounter is Intern for the id of a client with a counter. It reports false if it needs the id's text, as for the first of a page.
func (t *Table) InternCounter(c KnownClient, counter uint64) (Key, bool) {
	if c.number != 0 {
		if k, used := t.inPage(c.number-1, counter); used {
			return k, true
		} else if k != None && !t.loose.mayHave(c.hash, counter) {
			return t.use(k), true
		}
	}
	return None, false
}

// InternOf is Intern for an id of a client, and updates what the caller knows of that.
func (t *Table) InternOf(c *KnownClient, id string) Key {
	var l Lookup
	l.Begin(id)
	l.number, l.hasPages = c.number-1, c.number != 0
	k := t.finish(&l)
	if l.hasPages {
		*c = KnownClient{l.number + 1, l.hash}
	}
	return k
}

// seemsToFollow reports whether the id before a counted one probably has a key, without a look at the spill file.
func (t *Table) seemsToFollow(l *Lookup) bool {
	if l.counter == 0 {
		return false
	} else if _, used := t.paged(l, l.counter-1); used {
		return true
	}
	for range t.loose.candidates(intern.HashOf(schema.PackedText + schema.JoinID(l.client, l.counter-1))) {
		return true
	}
	return false
}

func (t *Table) openPage(name string, counter uint64) Key {
	n := t.clientNames.Intern(name)
	if int(n) == len(t.clients) {
		t.clients = append(t.clients, client{})
	}
	c, number := &t.clients[n], uint32(counter/PageSize)
	i, _ := t.rank(c, number)
	p := t.addPage(page{number: number, client: n})
	if c.pages = slices.Insert(mem.WithRoom(c.pages), i, p); i == len(c.pages)-1 {
		c.latest, c.latestNumber = p, number
	}
	return Key(p)*PageSize + Key(counter%PageSize)
}

func (t *Table) internLoose(id string) Key {
	spelling := mem.Frozen(schema.AppendPackedID(make([]byte, 0, schema.PackedIDRoom), id))
	return t.InternPacked(spelling, intern.HashOf(spelling))
}

// InternPacked is Intern for a packed id that has no counter, or no page for it. It takes the intern.HashOf that.
func (t *Table) InternPacked(spelling string, hash intern.Hash) Key {
	if k := t.loose.findSpelled(spelling, hash); k != None {
		return k
	}
	number := t.loose.total
	if number%PageSize == 0 {
		t.loosePage = t.addPage(page{number: number / PageSize, client: looseClient})
	}
	k := Key(t.loosePage)*PageSize + Key(number%PageSize)
	t.loose.add(spelling, hash, k)
	return k
}

func (t *Table) addPage(p page) uint32 {
	if len(t.pages) == int(None/PageSize) {
		panic("state: out of keys") // after some 4 billion ids
	}
	t.pages = append(mem.WithRoom(t.pages), p)
	return uint32(len(t.pages) - 1)
}

// DropSpilled lets go of the text of those ids of a page whose records are spilled.
func (t *Table) DropSpilled(page int, spilled uint32) {
	if p := t.pages[page]; p.client == looseClient {
		t.loose.drop(p.number, spilled)
	}
}

// ID is the inverse of intern.
func (t *Table) ID(k Key) string {
	p := t.pages[k/PageSize]
	n := uint64(p.number)*PageSize + uint64(k%PageSize)
	if p.client == looseClient {
		return t.loose.id(uint32(n))
	}
	return schema.JoinID(t.clientNames.Text(p.client), n)
}

// Transfer passes a table through a tape. One that loads must be new.
func Transfer(t *tape.Tape, idTable *Table) {
	tape.List(t, &idTable.pages, func(p *page) {
		tape.Word(t, &p.number)
		tape.Word(t, &p.client)
		tape.Word(t, &p.used)
	})
	tape.List(t, &idTable.clients, func(c *client) {
		tape.Word(t, &c.latest)
		tape.Word(t, &c.latestNumber)
		tape.List(t, &c.pages, func(p *uint32) { tape.Word(t, p) })
	})
	tape.Word(t, &idTable.loosePage)
	intern.Transfer(t, &idTable.clientNames)

	transferLoose(t, &idTable.loose)
}
