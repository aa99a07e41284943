package state

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/state/ledger"
)

// A tracker begins a line with every move, and an edit that one of those follows may be in a dark camp for any time.
// So a row forgets no entry. It holds its latest, and the rest go into trees by their hashes, so that an edit
// reads a few nodes however many there are. A node is a row of entries under an id that no write can have.

const (
	// nodeMax is how many entries a row or a node holds. Only one that is full has anything below it.
	nodeMax = 32

	// nodeIDRoom is enough for the ids of most nodes.
	nodeIDRoom = 128

	// firstEdits is the tree for the first edits of lines, which matter only to a retry that says it is older than
	// its line. A base leaves it out, since only a voter's result is final.
	firstEdits = "first/"
	otherEdits = "order/"
)

// nodes yields the ids on the way from a row towards a hash. It spells them in room, where they last until that is used again.
func nodes(room []byte, tree string, t schema.Target, hash uint32) iter.Seq[string] {
	return func(yield func(string) bool) {
		id := append(append(append(room, tree...), orderPrefixes[t.Table]...), t.ID...)
		for id = append(id, '/'); ; hash >>= 3 {
			if id = append(id, byte('0'+hash&7)); !yield(mem.Frozen(id)) {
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

// fileOutranked files the entries that have left a row under their CLIENTs, and under their lines.
func (v *view) fileOutranked(t schema.Target, left []schema.OrderEntry) {
	byClient := func(i int) schema.OrderEntry {
		return schema.OrderEntry{Parts: left[i].Parts, Client: left[i].Client, Counter: left[i].Counter}
	}
	for i, l := range left {
		// An edit has an entry for each of its lines. To file its CLIENT again only moves that to the end of its node.
		if l.Client != 0 && (i == 0 || i == len(left)-1 || byClient(i-1) != byClient(i) || byClient(i+1) != byClient(i)) {
			v.file(otherEdits, t, byClient(i))
		}
		if l.Counter = 0; l.Epoch == 1 {
			v.file(firstEdits, t, l)
		} else if l.Epoch > 1 {
			v.file(otherEdits, t, l)
		}
	}
}

func (v *view) file(tree string, t schema.Target, l schema.OrderEntry) {
	hash := l.Line
	if l.Epoch == 0 {
		hash = l.Client
	}
	for id := range nodes(v.spare.nodeID[:0], tree, t, hash) {
		k := v.names.ids.Intern(id)
		node := v.rows.extra(ledger.Orders, k)
		if hash != 0 && !mayHaveHash(node, hash) { // so there is nothing that l could take the place of
			if countEntries(node) >= nodeMax {
				continue
			}
			v.row = l.Append(append(v.row[:0], node...))
		} else if v.row = lessOutranked(raise(append(v.row[:0], node...), l), l); countEntries(mem.Frozen(v.row)) > nodeMax {
			continue
		}
		v.rows.setExtra(ledger.Orders, k, v.row)
		return
	}
}

// lessOutranked keeps two CLIENTs' entries for the line and the parts of l. Whatever precedes a third, lower one precedes one of those.
func lessOutranked(row []byte, l schema.OrderEntry) []byte {
	lowest, epoch, alike := 0, uint64(0), 0
	for at, end := 0, 0; at < len(row) && l.Epoch != 0; at = end {
		if end = entryEnd(mem.Frozen(row), at); end-at < 4 || binary.LittleEndian.Uint32(row[end-4:]) != l.Line {
			continue
		}
		if o := entryIn(row[at:end]); o.Epoch != 0 && o.Parts == l.Parts {
			if alike++; alike == 1 || o.Epoch < epoch {
				lowest, epoch = at, o.Epoch
			}
		}
	}
	if alike > 2 {
		return slices.Delete(row, lowest, entryEnd(mem.Frozen(row), lowest))
	}
	return row
}
