package state

import (
	"cmp"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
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
	pages    []page
	clients  []client
	clientAt map[string]uint32

	loose     looseIDs
	loosePage uint32 // the one being filled
}

const (
	pageSize         = 32
	counterDigitsMax = 11 // so that a page's number has 32 bits
	looseClient      = math.MaxUint32
)

type client struct {
	name  string
	pages []uint32 // by counter
}

type page struct {
	number uint32 // its first counter, or number of a loose id, over pageSize
	client uint32
	used   uint32 // a bit for each counter that has its key here; others may be loose
}

func newIDTable(shelf Shelf) *idTable {
	return &idTable{
		clientAt: make(map[string]uint32),
		loose:    looseIDs{seed: maphash.MakeSeed(), index: make([]looseEntry, 64), shelf: shelf},
	}
}

func (t *idTable) clone() *idTable {
	c := *t
	c.pages, c.clients, c.clientAt = slices.Clone(t.pages), slices.Clone(t.clients), maps.Clone(t.clientAt)
	for i := range c.clients {
		c.clients[i].pages = slices.Clone(c.clients[i].pages)
	}
	c.loose.groups, c.loose.index = slices.Clone(t.loose.groups), slices.Clone(t.loose.index)
	return &c
}

// splitID takes apart CLIENT:COUNTER, if the counter is written as strconv would write it.
func splitID(id string) (client string, counter uint64, ok bool) {
	colon := strings.LastIndexByte(id, ':')
	digits := id[colon+1:]
	if colon < 0 || digits == "" || len(digits) > counterDigitsMax || (digits[0] == '0' && digits != "0") {
		return "", 0, false
	}
	for _, c := range []byte(digits) {
		if c < '0' || c > '9' {
			return "", 0, false
		}
		counter = counter*10 + uint64(c-'0')
	}
	return id[:colon], counter, true
}

func joinID(client string, counter uint64) string {
	var digits [counterDigitsMax]byte
	return client + ":" + string(strconv.AppendUint(digits[:0], counter, 10))
}

// paged returns the key that the counter has or would have in its page, or noKey if the
// page isn't open.
func (t *idTable) paged(client string, counter uint64) (k key, used bool) {
	c, ok := t.clientAt[client]
	if !ok {
		return noKey, false
	}
	return t.pagedAmong(t.clients[c].pages, counter)
}

func (t *idTable) pagedAmong(pages []uint32, counter uint64) (k key, used bool) {
	offset := counter % pageSize
	i, ok := t.rank(pages, uint32(counter/pageSize))
	if !ok {
		return noKey, false
	}
	return key(pages[i])*pageSize + key(offset), t.pages[pages[i]].used&(1<<offset) != 0
}

// rank returns where the page with a number is, or would be, among a client's.
func (t *idTable) rank(pages []uint32, number uint32) (int, bool) {
	if len(pages) == 0 {
		return 0, false
	}
	// A client that counts without gaps has every page up to its latest.
	latest := len(pages) - 1
	if behind := t.pages[pages[latest]].number - number; behind <= uint32(latest) {
		if i := latest - int(behind); t.pages[pages[i]].number == number {
			return i, true
		}
	}
	return slices.BinarySearchFunc(pages, number, func(p, number uint32) int {
		return cmp.Compare(t.pages[p].number, number)
	})
}

// find returns the key of id, or noKey.
func (t *idTable) find(id string) key {
	if client, counter, ok := splitID(id); ok {
		if k, used := t.paged(client, counter); used {
			return k
		}
	}
	return t.loose.find(id)
}

// intern returns the key of id, which it makes if there is none.
func (t *idTable) intern(id string) key {
	k, used := noKey, false
	client, counter, counted := splitID(id)
	if counted {
		if k, used = t.paged(client, counter); used {
			return k
		}
	}
	if !counted || counter < *t.loose.top(client) {
		if loose := t.loose.find(id); loose != noKey {
			return loose
		}
	}
	if k == noKey {
		if !counted || counter == 0 || !t.seems(client, counter-1) {
			return t.addLoose(id)
		}
		k = t.openPage(client, counter)
	}
	t.pages[k/pageSize].used |= 1 << (k % pageSize)
	return k
}

// seems reports whether an id probably has a key, without a look at the shelf.
func (t *idTable) seems(client string, counter uint64) bool {
	if _, used := t.paged(client, counter); used {
		return true
	}
	for range t.loose.candidates(appendSpelling(nil, joinID(client, counter))) {
		return true
	}
	return false
}

func (t *idTable) openPage(name string, counter uint64) key {
	c, ok := t.clientAt[name]
	if !ok {
		c, name = uint32(len(t.clients)), strings.Clone(name)
		t.clients = append(t.clients, client{name: name})
		t.clientAt[name] = c
	}
	number := uint32(counter / pageSize)
	i, _ := t.rank(t.clients[c].pages, number)
	p := t.addPage(page{number: number, client: c})
	t.clients[c].pages = slices.Insert(withRoom(t.clients[c].pages), i, p)
	return key(p)*pageSize + key(counter%pageSize)
}

func (t *idTable) addLoose(id string) key {
	number := t.loose.total
	if number%pageSize == 0 {
		t.loosePage = t.addPage(page{number: number / pageSize, client: looseClient})
	}
	k := key(t.loosePage)*pageSize + key(number%pageSize)
	t.loose.add(id, k)
	return k
}

func (t *idTable) addPage(p page) uint32 {
	if len(t.pages) == int(noKey/pageSize) {
		panic("state: out of keys") // after some 4 billion ids
	}
	t.pages = append(withRoom(t.pages), p)
	return uint32(len(t.pages) - 1)
}

// withRoom makes room for one more in a list that grows with every write, live or dead. It leaves
// less to spare than append would.
func withRoom[T any](list []T) []T {
	if len(list) < cap(list) {
		return list
	}
	return append(make([]T, 0, len(list)+len(list)/32+2), list...)
}

// dropShelved lets go of the text of those ids of a chunk whose records are shelved.
func (t *idTable) dropShelved(chunk int, shelved *keySet) {
	const pagesPerChunk = chunkSize / pageSize
	pages := t.pages[chunk*pagesPerChunk:]
	for i, p := range pages[:min(pagesPerChunk, len(pages))] {
		if p.client == looseClient {
			t.loose.drop(p.number, uint32(shelved[i*pageSize/64]>>(i*pageSize%64)))
		}
	}
}

// id is the inverse of intern.
func (t *idTable) id(k key) string {
	p := t.pages[k/pageSize]
	n := uint64(p.number)*pageSize + uint64(k%pageSize)
	if p.client == looseClient {
		return t.loose.id(uint32(n))
	}
	return joinID(t.clients[p.client].name, n)
}
