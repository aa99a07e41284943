package state

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"emberline/internal/schema"
)

// A crowd has the notices of a key that has many, as a booking does that was handed on often. Otherwise they are one text, and each
// edit would copy them all. It is a tree that branches by the bits of each name's hash. It never changes, so forks and undo can share it.
type crowd struct {
	root  *crowdNode
	posts uint32 // so far
	count int    // of the names that have a notice
}

type crowdNode struct {
	name, row  string // the row is empty once it has been dropped
	hash, post uint32
	below      [2]*crowdNode
}

// crowdMin is how many notices make a crowd.
const crowdMin = 16

// crowded stands for a crowd in the ledger. It is two empty rows, so that nothing takes it for one owner's notice.
const crowded = "\x00\x00"

// with returns the crowd in which a name's notice is the latest, or has none if the row is empty.
func (c crowd) with(name, row string) *crowd {
	if c.rowOf(name) != "" {
		c.count--
	}
	if row != "" {
		c.count++
	}
	c.posts++
	hash := schema.NameHash(name)
	c.root = c.root.with(&crowdNode{name: strings.Clone(name), row: strings.Clone(row), hash: hash, post: c.posts}, hash)
	return &c
}

func (n *crowdNode) with(added *crowdNode, bits uint32) *crowdNode {
	if n == nil {
		return added
	} else if n.name == added.name {
		added.below = n.below
		return added
	}
	copied := *n
	copied.below[bits&1] = n.below[bits&1].with(added, bits>>1)
	return &copied
}

// withHash yields the names that have a hash.
func (c *crowd) withHash(hash uint32) iter.Seq[*crowdNode] {
	return func(yield func(*crowdNode) bool) {
		for n, bits := c.root, hash; n != nil && (n.hash != hash || yield(n)); bits >>= 1 {
			n = n.below[bits&1]
		}
	}
}

func (c *crowd) rowOf(name string) string {
	for n := range c.withHash(schema.NameHash(name)) {
		if n.name == name {
			return n.row
		}
	}
	return ""
}

// all yields every node, in no order that means anything.
func (c *crowd) all(yield func(*crowdNode) bool) { c.root.walk(yield) }

func (n *crowdNode) walk(yield func(*crowdNode) bool) bool {
	return n == nil || yield(n) && n.below[0].walk(yield) && n.below[1].walk(yield)
}

// textOf returns the rows of some nodes in the order in which they were posted, as they would be without a crowd.
func textOf(nodes iter.Seq[*crowdNode]) string {
	var text strings.Builder
	for _, n := range slices.SortedFunc(nodes, func(a, b *crowdNode) int { return cmp.Compare(a.post, b.post) }) {
		text.WriteString(n.row)
	}
	return text.String()
}
