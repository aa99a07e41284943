package state

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"strings"
)

// A tracker begins a line with every move, and an edit that one of those follows may be in a dark camp for any time.
// So a row forgets no entry. It holds its latest, and the rest go into trees by their hashes, so that an edit
// reads a few nodes however many there are. A node is a row of entries under an id that no write can have.

const (
	// nodeMax is how many entries a row or a node holds. Only one that is full has anything below it.
	nodeMax = 32

	// firstEdits is the tree for the first edits of lines, which matter only to a retry that says it is older than
	// its line. A base leaves it out, since only a voter's result is final.
	firstEdits = "first/"
	otherEdits = "order/"
)

// nodes yields the ids on the way from a row towards a hash.
func nodes(tree string, t Target, hash uint32) iter.Seq[string] {
	return func(yield func(string) bool) {
		for id := tree + t.spelling() + "/"; ; hash >>= 3 {
			if id += string(rune('0' + hash&7)); !yield(id) {
				return
			}
		}
	}
}

// rowOfNode returns the id of the row that a base must have for it to keep an id's entries, or "" if it never does.
func rowOfNode(id string) string {
	if node, ok := strings.CutPrefix(id, otherEdits); ok {
		return node[:strings.LastIndexByte(node, '/')]
	} else if strings.HasPrefix(id, firstEdits) {
		return ""
	}
	return id
}

// spill files an entry that has left its row under its CLIENT, and under its line.
func (v *view) spill(t Target, l latest) {
	if l.client != 0 {
		v.file(nodes(otherEdits, t, l.client), latest{parts: l.parts, client: l.client, counter: l.counter})
	}
	if l.counter = 0; l.epoch == 1 {
		v.file(nodes(firstEdits, t, l.line), l)
	} else if l.epoch > 1 {
		v.file(nodes(otherEdits, t, l.line), l)
	}
}

func (v *view) file(path iter.Seq[string], l latest) {
	hash := frozen(binary.LittleEndian.AppendUint32(make([]byte, 0, 4), cmp.Or(l.line, l.client)))
	for id := range path {
		k := v.names.ids.intern(id)
		if node := v.rows.extra(orders, k); (l.line != 0 || l.epoch == 0) && !strings.Contains(node, hash) && isFull([]byte(node)) {
			continue // as most on the way are, with nothing that l could take the place of
		}
		row, count := raise(append(v.row[:0], v.rows.extra(orders, k)...), l)
		if v.row = lessOutranked(row, l); len(v.row) < len(row) {
			count--
		}
		if count <= nodeMax {
			v.rows.setExtra(orders, k, v.row)
			return
		}
	}
}

func isFull(node []byte) bool {
	at := 0
	for range nodeMax - 1 {
		at = entryEnd(node, at)
	}
	return at < len(node)
}

// lessOutranked keeps two CLIENTs' entries for the line and the parts of l. Whatever precedes a third, lower one precedes one of those.
func lessOutranked(row []byte, l latest) []byte {
	lowest, epoch, alike := 0, uint64(0), 0
	for at, end := 0, 0; at < len(row) && l.epoch != 0; at = end {
		if end = entryEnd(row, at); end-at < 4 || binary.LittleEndian.Uint32(row[end-4:]) != l.line {
			continue
		}
		if o := entryIn(row[at:end]); o.epoch != 0 && o.parts == l.parts {
			if alike++; alike == 1 || o.epoch < epoch {
				lowest, epoch = at, o.epoch
			}
		}
	}
	if alike > 2 {
		return slices.Delete(row, lowest, entryEnd(row, lowest))
	}
	return row
}
