package state

import (
	"cmp"
	"math"
	"slices"

	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/state/intern"
	"emberline/internal/state/spill"
)

// A key stands for a write's id. Keys are dense, so they index arrays. They differ from
// replica to replica, and so must never affect a result or a sum.
type key uint32

// noKey stands for no id.
const noKey key = math.MaxUint32

// An idTable gives keys to ids, for good. Keys are handed out in pages.
//
// Ids of the form CLIENT:COUNTER get a page for each pageSize consecutive counters, and
// then take no space of their own. A page is opened only for an id that directly follows
// a known one, so that sparse counters and one-off clients don't waste a page each.
// All other ids are loose: their text is kept, and they fill pages in order of arrival.
type idTable struct {
	pages       []page
	clients     []client
	clientNames intern.Table[uint32]

	loose     looseIDs
	loosePage uint32 // the one being filled
	shared    bool   // see names
}

const (
	pageSize    = 32
	looseClient = math.MaxUint32
)

type client struct {
	pages []uint32 // by counter
	// Nearly every new id is in the last of those pages, so this spares a look at the list.
	latest, latestNumber uint32
}

type page struct {
	number uint32 // its first counter, or number of a loose id, over pageSize
	client uint32
	used   uint32 // a bit for each counter that has its key here; others may be loose
}

func newIDTable(spillFile spill.File) *idTable {
	return &idTable{loose: looseIDs{index: make([]looseEntry, 64), spillFile: spillFile}}
}

func (t *idTable) clone() *idTable {
	c := *t
	c.pages, c.clients, c.clientNames = slices.Clone(t.pages), slices.Clone(t.clients), t.clientNames.Clone()
	for i := range c.clients {
		c.clients[i].pages = slices.Clone(c.clients[i].pages)
	}
	c.loose.groups, c.loose.index, c.loose.text = slices.Clone(t.loose.groups), slices.Clone(t.loose.index), slices.Clip(t.loose.text)
	return &c
}

// count returns how many keys have been set aside.
func (t *idTable) count() int { return len(t.pages) * pageSize }

// An idLookup is the search for an id's key, which takes begin, findClient and finish.
type idLookup struct {
	id, client        string
	counter           uint64
	hash              intern.Hash // of the client, or without a counter of the spelling
	number            uint32      // of the client, if it has pages
	counted, hasPages bool
}

func (l *idLookup) begin(id string) {
	l.id = id
	if l.client, l.counter, l.counted = schema.SplitID(id); l.counted {
		l.hash = intern.HashOf(l.client)
	} else {
		l.hash = intern.HashOf(mem.Frozen(schema.AppendPackedID(make([]byte, 0, schema.PackedIDRoom), id)))
	}
}

func (t *idTable) findClient(l *idLookup) {
	if l.hasPages = false; l.counted {
		l.number, l.hasPages = t.clientNames.FindHashed(l.client, l.hash)
	}
}

// paged returns the key that the counter has or would have in its page, or noKey if the
// page isn't open.
func (t *idTable) paged(l *idLookup, counter uint64) (k key, used bool) {
	if !l.hasPages {
		return noKey, false
	}
	return t.inPage(l.number, counter)
}

func (t *idTable) inPage(client uint32, counter uint64) (k key, used bool) {
	c, number, offset := &t.clients[client], uint32(counter/pageSize), counter%pageSize
	p := c.latest
	if number != c.latestNumber {
		i, ok := t.rank(c, number)
		if !ok {
			return noKey, false
		}
		p = c.pages[i]
	}
	return key(p)*pageSize + key(offset), t.pages[p].used&(1<<offset) != 0
}

// rank returns where the page with a number is, or would be, among a client's.
func (t *idTable) rank(c *client, number uint32) (int, bool) {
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

// find returns the key of id, or noKey.
func (t *idTable) find(id string) key {
	if client, counter, ok := schema.SplitID(id); ok {
		l := idLookup{client: client, hash: intern.HashOf(client), counted: true}
		t.findClient(&l)
		if k, used := t.paged(&l, counter); used {
			return k
		} else if !t.loose.mayHave(l.hash, counter) {
			return noKey
		}
	}
	return t.loose.find(id)
}

// intern returns the key of id, which it makes if there is none.
func (t *idTable) intern(id string) key {
	if t.shared {
		if k := t.find(id); k != noKey {
			return k
		}
		panic(intern.ErrShared)
	}
	var l idLookup
	l.begin(id)
	return t.finish(&l)
}

func (t *idTable) finish(l *idLookup) key {
	if !l.counted {
		return t.internLoose(l.id)
	} else if !l.hasPages { // it may have got its first meanwhile
		t.findClient(l)
	}
	k, used := t.paged(l, l.counter)
	if used {
		return k
	}
	if k == noKey && !t.seemsToFollow(l) {
		return t.internLoose(l.id)
	}
	if t.loose.mayHave(l.hash, l.counter) {
		if loose := t.loose.find(l.id); loose != noKey {
			return loose
		}
	}
	if k == noKey {
		k = t.openPage(l.client, l.counter)
	}
	return t.use(k)
}

func (t *idTable) use(k key) key {
	t.pages[k/pageSize].used |= 1 << (k % pageSize)
	return k
}

// seemsToFollow reports whether the id before a counted one probably has a key, without a look at the spill file.
func (t *idTable) seemsToFollow(l *idLookup) bool {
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

func (t *idTable) openPage(name string, counter uint64) key {
	n := t.clientNames.Intern(name)
	if int(n) == len(t.clients) {
		t.clients = append(t.clients, client{})
	}
	c, number := &t.clients[n], uint32(counter/pageSize)
	i, _ := t.rank(c, number)
	p := t.addPage(page{number: number, client: n})
	if c.pages = slices.Insert(mem.WithRoom(c.pages), i, p); i == len(c.pages)-1 {
		c.latest, c.latestNumber = p, number
	}
	return key(p)*pageSize + key(counter%pageSize)
}

func (t *idTable) internLoose(id string) key {
	spelling := mem.Frozen(schema.AppendPackedID(make([]byte, 0, schema.PackedIDRoom), id))
	return t.internSpelled(spelling, intern.HashOf(spelling))
}

// internSpelled is for an id that has no counter, or no page for it.
func (t *idTable) internSpelled(spelling string, hash intern.Hash) key {
	if k := t.loose.findSpelled(spelling, hash); k != noKey {
		return k
	}
	number := t.loose.total
	if number%pageSize == 0 {
		t.loosePage = t.addPage(page{number: number / pageSize, client: looseClient})
	}
	k := key(t.loosePage)*pageSize + key(number%pageSize)
	t.loose.add(spelling, hash, k)
	return k
}

func (t *idTable) addPage(p page) uint32 {
	if len(t.pages) == int(noKey/pageSize) {
		panic("state: out of keys") // after some 4 billion ids
	}
	t.pages = append(mem.WithRoom(t.pages), p)
	return uint32(len(t.pages) - 1)
}

// dropSpilled lets go of the text of those ids of a page whose records are spilled.
func (t *idTable) dropSpilled(page int, spilled uint32) {
	if p := t.pages[page]; p.client == looseClient {
		t.loose.drop(p.number, spilled)
	}
}

// id is the inverse of intern.
func (t *idTable) id(k key) string {
	p := t.pages[k/pageSize]
	n := uint64(p.number)*pageSize + uint64(k%pageSize)
	if p.client == looseClient {
		return t.loose.id(uint32(n))
	}
	return schema.JoinID(t.clientNames.Text(p.client), n)
}
