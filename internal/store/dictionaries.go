package store

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
	"emberline/internal/wire"
)

// A segment is stored as it came, which mostly is as numbers that refer to a dictionary. So the History also stores each
// edition of a dictionary, in the pieces by which it has grown. It names the edition by the first commit that used it.
// A stored segment that has one begins with a zero, which no packed form does, and that name.

const (
	// editionSpan is for how many commits a stored edition is used, so that an archive knows which ones to drop.
	editionSpan = 1 << 20
	// editionsMax are kept in memory.
	editionsMax = 4
	// A neighbour's definitions are stored for as long as they take no more than so many bytes for each commit,
	// beyond one whole dictionary. No seal covers them, so otherwise a thief could fill the disk.
	definitionBytesEach = 4
)

// An edition is a dictionary as far as the History has it.
type edition struct {
	name bayou.CSN
	*numbered.Dictionary
	through bayou.CSN // if it was read from the disk, the last commit that was there
}

// dictionaries keeps a History's editions.
type dictionaries struct {
	numbering sync.Mutex // guards the numberer, which NumberAhead uses without the History's lock
	numberer  numbered.Numberer
	own       atomic.Pointer[numbered.Edition]
	inHand    *numbered.Commits // of the last segment that was numbered here and has had its turn
	spare     sync.Pool         // of those before it

	inUse   []edition // those that segments may still be added to, the most recent first
	spent   int       // bytes of neighbours' definitions that commits have yet to pay for
	pieces  []Edit    // buffered
	loading sync.Mutex
	loaded  []edition // under loading, and not under the History's lock
}

// Number makes a whole segment ready for the log and for Append, so that its names are looked up only once.
// The numbers are good until the next call, or the next Append.
func (h *History) Number(b bayou.Block) bayou.Block {
	h.mu.Lock()
	defer h.mu.Unlock()
	gs, whole := &h.dictionaries, b.Seal.EndsSegment && b.First == h.now.segmented+1 && len(h.open) == 0
	switch ahead := b.Numbered != nil && b.Lent == nil && b.Dictionary.Edition() == gs.own.Load(); {
	case !whole && b.Lent == nil && b.Numbered != nil:
		b.Numbered, b.Dictionary, b.Packed = nil, nil, nil
	case ahead:
		gs.takeInHand(b.Numbered)
	case whole && b.Dictionary == nil:
		b = gs.number(b)
	}
	return b
}

// NumberAhead does the work of Number for a block that looks like a whole segment, before its turn has come.
// It waits for no other method. The block may never be appended.
func (h *History) NumberAhead(b bayou.Block) bayou.Block {
	if !b.Seal.EndsSegment || !(bayou.Size{}).Plus(b.Entries...).FillsSegment() {
		return b
	}
	return h.dictionaries.numbered(b)
}

func (gs *dictionaries) takeInHand(n *numbered.Commits) {
	if gs.inHand != nil && gs.inHand != n {
		gs.spare.Put(gs.inHand)
	}
	gs.inHand = n
}

// number is numbered for a block whose turn has come.
func (gs *dictionaries) number(b bayou.Block) bayou.Block {
	b.Numbered = nil
	b = gs.numbered(b)
	gs.takeInHand(b.Numbered)
	return b
}

// numbered leaves a block as it is if few of its results can be taken apart, as none of an earlier release can.
func (gs *dictionaries) numbered(b bayou.Block) bayou.Block {
	packed := b
	if b.Dictionary != nil {
		b.Dictionary, b.Packed = nil, nil
	}
	if schema.IsOld(b.Entries[len(b.Entries)/2].Result) {
		return b
	}
	n, ok := gs.spare.Get().(*numbered.Commits)
	if !ok {
		n = new(numbered.Commits)
	}
	gs.numbering.Lock()
	gs.numberer.Number(n, len(b.Entries), b.Entry)
	gs.own.Store(n.Dictionary().Edition())
	gs.numbering.Unlock()
	packed.Numbered, packed.Dictionary = n, n.Dictionary()
	if packed.Packed, ok = wire.PackNumbered(packed); !ok {
		return b
	}
	return packed
}

// admit returns a whole segment as it is to be stored, and the name of its edition if it has one.
func (gs *dictionaries) admit(b bayou.Block) (bayou.Block, bayou.CSN) {
	gs.spent = max(gs.spent-definitionBytesEach*len(b.Entries), 0)
	gs.inUse = slices.DeleteFunc(gs.inUse, func(e edition) bool { return e.name+editionSpan <= b.Last() })
	if more := len(b.Dictionary.Definitions()) - len(gs.find(b).Definitions()); b.Dictionary == nil {
		b = gs.number(b)
	} else if b.Dictionary.Edition() != gs.own.Load() && more > 0 {
		if gs.spent+more > numbered.DictionaryBytesMax {
			b = gs.number(b)
		} else {
			gs.spent += more
		}
	}
	if b.Dictionary == nil {
		return b, 0
	}
	e := gs.find(b)
	if had, all := len(e.Definitions()), b.Dictionary.Definitions(); len(all) > had {
		gs.pieces, e.Dictionary = append(gs.pieces, put(key(dictionaryPrefix, uint64(e.name), uint64(had)), wire.PackRows(all[had:]))), b.Dictionary
	}
	gs.inUse = withFirst(gs.inUse, e)
	return b, e.name
}

// find returns the edition of a segment's dictionary, or a new and empty one.
func (gs *dictionaries) find(b bayou.Block) edition {
	if i := slices.IndexFunc(gs.inUse, func(e edition) bool { return e.Edition() == b.Dictionary.Edition() }); i >= 0 {
		return gs.inUse[i]
	}
	return edition{name: b.First}
}

func withFirst(editions []edition, e edition) []edition {
	editions = slices.DeleteFunc(editions, func(other edition) bool { return other.name == e.name })
	return slices.Insert(editions[:min(len(editions), editionsMax-1)], 0, e)
}

func named(editions []edition, name bayou.CSN) *numbered.Dictionary {
	if i := slices.IndexFunc(editions, func(e edition) bool { return e.name == name }); i >= 0 {
		return editions[i].Dictionary
	}
	return nil
}

func editionMark(name bayou.CSN) []byte {
	if name == 0 {
		return nil
	}
	return appendNumbers([]byte{0}, uint64(name))
}

// withDictionary takes a stored block, and gives it the dictionary that it names, if any.
func (h *History) withDictionary(r record) (_ bayou.Block, err error) {
	const markBytes = 9
	if len(r.packed) < markBytes || r.packed[0] != 0 {
		return bayou.Block{Packed: r.packed}, nil
	}
	gs, name := &h.dictionaries, bayou.CSN(binary.BigEndian.Uint64(r.packed[1:]))
	h.mu.Lock()
	b, durable := bayou.Block{Packed: r.packed[markBytes:], Dictionary: named(gs.inUse, name)}, h.durable.segmented
	h.mu.Unlock()
	if b.Dictionary != nil {
		return b, nil
	}
	gs.loading.Lock()
	defer gs.loading.Unlock()
	i := slices.IndexFunc(gs.loaded, func(e edition) bool { return e.name == name && e.through >= r.last })
	e := edition{name: name, through: durable}
	if i >= 0 {
		e = gs.loaded[i]
	} else if e.Dictionary, err = loadDictionary(h.kv, name); err != nil {
		return b, err
	}
	gs.loaded, b.Dictionary = withFirst(gs.loaded, e), e.Dictionary
	return b, nil
}

func loadDictionary(kv KV, name bayou.CSN) (g *numbered.Dictionary, err error) {
	for p, err := range scan(kv, key(dictionaryPrefix, uint64(name)), key(dictionaryPrefix, uint64(name), math.MaxUint64)) {
		if err != nil {
			return nil, err
		}
		definitions, err := wire.UnpackRows(p.Value)
		if err == nil && p.Key == key(dictionaryPrefix, uint64(name), uint64(len(g.Definitions()))) {
			if g, err = g.Extend(definitions); err == nil {
				continue
			}
		}
		return nil, corruptf("the dictionary from commit %d can't be read", name)
	}
	if g == nil {
		return nil, corruptf("the dictionary from commit %d is missing", name)
	}
	return g, nil
}

// dropEditions deletes those that no segment after a commit can refer to.
func dropEditions(upTo bayou.CSN) Edit {
	return Edit{Key: key(dictionaryPrefix), End: key(dictionaryPrefix, uint64(upTo-min(upTo, editionSpan)))}
}
