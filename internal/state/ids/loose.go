package ids

import (
	"encoding/binary"
	"iter"
	"strings"

	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/state/intern"
	"emberline/internal/state/spill"
	"emberline/internal/state/tape"
)

// looseIDs is a map from id to key, and from number to id, without a pointer for each id
// that the garbage collector would have to follow. It reads the spill file only for an id that is
// there, or for the rare one with the same hash.
type looseIDs struct {
	groups []looseGroup // one for each PageSize ids, in order of arrival
	// The index has its entries in the order of their hashes, each at its home or as soon after that as there is room.
	// So a search for a new id ends long before the next vacancy, and growing is one pass in order.
	index     []looseEntry
	homes     int
	total     uint32
	text      []byte // the spellings of the group that is filling; its bytes never change
	spillFile spill.File
	// tops spares most new CLIENT:COUNTER ids a look at the index, which would miss the
	// cache. Clients share its places by hash, and each is above all their loose counters.
	tops [1024]uint64
	// One id that has overtaken many would make all of those look. So each loose one also sets a bit here.
	filter [1024]uint64
}

// A looseGroup has the spellings of its ids in memory until one of their records is spilled.
// From then in the spill file has them all, and memory only those that are still live.
type looseGroup struct {
	spellings string // of the ids that are not dropped, each after its length
	place     uint64 // in the spill file, or zero
	first     Key
	dropped   uint32 // a bit for each id
}

type looseEntry struct {
	hash   intern.Hash
	number uint32
}

// spellingsIn yields spellings with their numbers in the group, given those that are left out.
func spellingsIn(spellings string, dropped uint32) iter.Seq2[uint32, string] {
	return func(yield func(uint32, string) bool) {
		for i, in := uint32(0), schema.ReadRow(spellings); in.Rest() != ""; i++ {
			if dropped>>i&1 == 0 && !yield(i, in.Text()) {
				return
			}
		}
	}
}

func (l *looseIDs) spelling(number uint32) string {
	g, wanted := &l.groups[number/PageSize], number%PageSize
	spellings, dropped := g.spellings, g.dropped
	if dropped>>wanted&1 != 0 {
		spellings, dropped = l.spillFile.Get(g.place), 0
	}
	for i, spelling := range spellingsIn(spellings, dropped) {
		if i == wanted {
			return spelling
		}
	}
	panic("state: the text of an id is missing")
}

func (l *looseIDs) id(number uint32) string { return schema.UnpackID(l.spelling(number)) }

// whole returns all the spellings of a group.
func (l *looseIDs) whole(g *looseGroup) string {
	if g.place == 0 {
		return g.spellings
	}
	return l.spillFile.Get(g.place)
}

// drop leaves some of the ids of a group to the spill file. It does nothing while the group fills.
func (l *looseIDs) drop(group, which uint32) {
	g := &l.groups[group]
	if which&^g.dropped == 0 || group >= l.total/PageSize {
		return
	}
	if g.place == 0 {
		g.place = l.spillFile.Put([]byte(g.spellings))
	}
	var kept []byte
	for i, spelling := range spellingsIn(g.spellings, g.dropped) {
		if which>>i&1 == 0 {
			kept = schema.AppendText(kept, spelling)
		}
	}
	g.spellings, g.dropped = string(kept), g.dropped|which
}

func (l *looseIDs) top(client intern.Hash) *uint64 { return &l.tops[int(client)%len(l.tops)] }

func (l *looseIDs) filterBit(client intern.Hash, counter uint64) (word *uint64, bit uint64) {
	return &l.filter[(uint64(client)+counter/64)%uint64(len(l.filter))], 1 << ((uint64(client>>16) + counter) % 64)
}

// mayHave reports false only for a CLIENT:COUNTER that is not loose.
func (l *looseIDs) mayHave(client intern.Hash, counter uint64) bool {
	word, bit := l.filterBit(client, counter)
	return counter < *l.top(client) && *word&bit != 0
}

// candidates yields the numbers of the ids whose spellings have a hash.
func (l *looseIDs) candidates(hash intern.Hash) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i := l.home(hash); i < len(l.index) && l.index[i].hash-1 < hash; i++ {
			if l.index[i].hash == hash && !yield(l.index[i].number) {
				return
			}
		}
	}
}

func (l *looseIDs) find(id string) Key {
	spelling := mem.Frozen(schema.AppendPackedID(make([]byte, 0, schema.PackedIDRoom), id))
	return l.findSpelled(spelling, intern.HashOf(spelling))
}

func (l *looseIDs) findSpelled(spelling string, hash intern.Hash) Key {
	for n := range l.candidates(hash) {
		if l.spelling(n) == spelling {
			return l.groups[n/PageSize].first + Key(n%PageSize)
		}
	}
	return None
}

// add takes keys that are consecutive within each group.
func (l *looseIDs) add(spelling string, hash intern.Hash, k Key) {
	if l.total%PageSize == 0 {
		l.groups, l.text = append(mem.WithRoom(l.groups), looseGroup{first: k}), nil
	}
	g := &l.groups[len(l.groups)-1]
	if l.text == nil {
		l.text = append(make([]byte, 0, PageSize*(2+len(schema.UUID{}))), g.spellings...)
	}
	l.text = append(binary.AppendUvarint(l.text, uint64(len(spelling))), spelling...)
	g.spellings = mem.Frozen(l.text)
	if l.enter(g.spellings[len(l.text)-len(spelling):], hash); l.total%PageSize == 0 && len(l.text) < cap(l.text) {
		g.spellings = string(l.text)
	}
}

// enter gives the next number to an id that is already in its group.
func (l *looseIDs) enter(spelling string, hash intern.Hash) {
	if other, ok := strings.CutPrefix(spelling, schema.PackedText); ok {
		if client, counter, ok := schema.SplitID(other); ok {
			hash := intern.HashOf(client)
			word, bit := l.filterBit(hash, counter)
			*l.top(hash), *word = max(*l.top(hash), counter+1), *word|bit
		}
	}
	// The index is most of what a dead id costs, so it grows in small steps.
	if int(l.total) >= l.homes/6*5 {
		l.grow()
	}
	l.insert(looseEntry{hash, l.total})
	l.total++
}

func (l *looseIDs) grow() {
	const homesMin, overflow = 64, 64
	old, next := l.index, 0
	l.homes = max(l.homes+l.homes/5, homesMin)
	l.index = make([]looseEntry, l.homes+overflow)
	for _, e := range old {
		if e.hash != 0 {
			if next = max(next, l.home(e.hash)) + 1; next > len(l.index) {
				l.index = append(l.index, e)
			}
			l.index[next-1] = e
		}
	}
}

func (l *looseIDs) insert(e looseEntry) {
	at := l.home(e.hash)
	for at < len(l.index) && l.index[at].hash-1 < e.hash {
		at++
	}
	end := at
	for end < len(l.index) && l.index[end].hash != 0 {
		end++
	}
	if end == len(l.index) {
		l.index = append(mem.WithRoom(l.index), looseEntry{})
	}
	copy(l.index[at+1:end+1], l.index[at:end])
	l.index[at] = e
}

func (l *looseIDs) home(hash intern.Hash) int { return int(uint64(hash) * uint64(l.homes) >> 32) }

// transferLoose leaves out the index, which depends on this process's seed.
func transferLoose(t *tape.Tape, l *looseIDs) {
	var group uint32
	tape.List(t, &l.groups, func(g *looseGroup) {
		whole, dropped := l.whole(g), g.dropped
		t.Text(&whole)
		tape.Word(t, &g.first)
		if tape.Word(t, &dropped); t.Loading() {
			g.spellings = whole
			for _, spelling := range spellingsIn(whole, 0) {
				l.enter(spelling, intern.HashOf(spelling))
			}
			l.drop(group, dropped)
		}
		group++
		t.Flush()
	})
}
