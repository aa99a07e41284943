package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
)

// A whole segment is packed as numbers, which refer to a dictionary that is kept and sent beside it; see state.Numbered.
//
//	packed = Version, methodNumbers, how many bytes of definitions it needs, first, digest, seal, count,
//	         the rows as a text, and the packed texts
//	frame  = kind, a place for an edition, how many bytes of it the connection has carried,
//	         its further definitions packed and as a text, packed

// PackNumbered encodes a block whose Numbered is set. It reports false if the block is of no log.
func PackNumbered(b bayou.Block) ([]byte, bool) {
	buf := scratch.Get().(*[]byte)
	defer scratch.Put(buf)
	data := binary.AppendUvarint(append((*buf)[:0], Version, methodNumbers), uint64(len(b.Numbered.Dictionary().Definitions())))
	data, start := schema.BeginText(appendBlockHead(data, b))
	data, ok := b.Numbered.AppendRows(data)
	*buf = appendLightlyPacked(schema.EndText(data, start), b.Numbered.Texts())
	return slices.Clone(*buf), ok
}

// DictionaryNeeded returns how many bytes of definitions a packed block refers to, or zero if it stands alone.
func DictionaryNeeded(packed []byte) int {
	if len(packed) < 2 || packed[1] != methodNumbers {
		return 0
	}
	needed, _ := binary.Uvarint(packed[2:])
	return int(min(needed, numbered.DictionaryBytesMax+1))
}

// UnpackNumbered is the inverse of PackNumbered. The block's Packed is packed itself, and it has no Numbered.
func UnpackNumbered(packed []byte, g *numbered.Dictionary) (bayou.Block, error) {
	b, err := LendNumbered(packed, g)
	defer Release(Commits{b})
	return b.Kept(), err
}

// LendNumbered is UnpackNumbered for a caller that will apply the block, and may then Release it.
func LendNumbered(packed []byte, g *numbered.Dictionary) (bayou.Block, error) {
	into := loans.Get().(*bayou.Loan)
	b, err := readNumbered(packed, g, into)
	if err == nil {
		b.Entries, err = spell(into)
	}
	if err == nil {
		err = checkBounds(b)
	}
	if err != nil {
		return bayou.Block{}, fmt.Errorf("unpacking a segment: %w", err)
	}
	return b, nil
}

func readNumbered(packed []byte, g *numbered.Dictionary, into *bayou.Loan) (b bayou.Block, err error) {
	body, err := cutVersion(packed)
	if err != nil {
		return b, err
	}
	needed := DictionaryNeeded(packed)
	if needed == 0 || needed > len(g.Definitions()) || len(packed) > blockRowsMax {
		return b, fmt.Errorf("its %d bytes need %d of a dictionary that has %d", len(packed), needed, len(g.Definitions()))
	}
	r := rowReader{rest: asString(body[1:])}
	r.uvarint()
	b, count := r.blockHead()
	rows := len(r.text())
	if r.err != nil {
		return b, r.err
	}
	end := len(packed) - len(r.rest)
	texts, err := unpackInto(into.Numbered.Texts(), packed[end:], blockRowsMax)
	if err != nil {
		return b, err
	}
	b.Packed, b.Dictionary, b.Numbered, b.Lent = packed, g, &into.Numbered, into
	return b, b.Numbered.ReadRows(g, count, packed[end-rows:end], texts)
}

// spell makes the entries for the numbers in a loan.
func spell(loan *bayou.Loan) ([]bayou.Entry, error) {
	const usualBytes = 160 // of an entry
	n := &loan.Numbered
	entries, texts := slices.Grow(loan.Entries[:0], n.Len())[:n.Len()], slices.Grow(loan.Texts[:0], usualBytes*n.Len())
	n.FetchTerms()
	for i := range entries {
		from, at := len(texts), n.Position(i)
		texts = n.AppendID(texts, i)
		middle := len(texts)
		if texts = n.AppendResult(texts, i); len(texts) > bayou.BlockBytesMax {
			return nil, errors.New("it is too large for one block")
		}
		entries[i] = bayou.Entry{Name: bayou.Name{Stream: bayou.Stream(at.Stream), Seq: at.Seq}, ID: asString(texts[from:middle]), Result: asString(texts[middle:])}
	}
	loan.Entries, loan.Texts = entries, texts
	return entries, nil
}

// dictionaries are those that one direction of a connection has carried, the longest of each edition.
// A hub's log may go back and forth between its own edition and its server's.
type dictionaries struct {
	places [4]*numbered.Dictionary
	next   int // the place that the sender gives to its next edition
}

// head returns what comes before the block in its frame.
func (gs *dictionaries) head(b bayou.Block) []byte {
	place := slices.IndexFunc(gs.places[:], func(g *numbered.Dictionary) bool { return g.Edition() == b.Dictionary.Edition() })
	if place < 0 {
		place, gs.next = gs.next, (gs.next+1)%len(gs.places)
		gs.places[place] = nil
	}
	var news []byte
	carried := len(gs.places[place].Definitions())
	if all := b.Dictionary.Definitions(); len(all) > carried {
		news, gs.places[place] = PackRows(all[carried:]), b.Dictionary
	}
	head := binary.AppendUvarint([]byte{byte(kindNumberedCommits), byte(place)}, uint64(carried))
	return append(binary.AppendUvarint(head, uint64(len(news))), news...)
}

func (gs *dictionaries) commits(body []byte) (Commits, error) {
	r := rowReader{rest: asString(body)}
	place, carried, news := r.fixed(1), r.uvarint(), r.text()
	if r.err != nil || place >= uint64(len(gs.places)) {
		return Commits{}, errShort
	}
	g := &gs.places[place]
	if carried == 0 {
		*g = nil
	} else if carried != uint64(len((*g).Definitions())) {
		return Commits{}, errors.New("the dictionary is out of step with the sender's")
	}
	if news != "" {
		definitions, err := unpack([]byte(news), numbered.DictionaryBytesMax)
		if err == nil {
			*g, err = (*g).Extend(definitions)
		}
		if err != nil {
			return Commits{}, err
		}
	}
	b, err := LendNumbered(body[len(body)-len(r.rest):], *g)
	return Commits{b}, err
}
