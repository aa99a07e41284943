package replica

import (
	"cmp"
	"slices"
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

// The state lists only the first conflicts of an ID, but any write that loses its ID must
// be told so. Calls therefore follow the conflicts as they commit.

// conflictFeed is one block's conflicts, in a list that runs from older blocks to newer. The
// replica holds only the newest, so the others last as long as the oldest call does.
type conflictFeed struct {
	commits map[bayou.Name]bayou.CSN
	own     []Logged // at a voter, the commits of its clients' writes; in a flood the history keeps no block decoded
	next    *conflictFeed
}

// extend returns the end of the list, after adding a block's conflicts and its commits of one stream, if it has any.
func (f *conflictFeed) extend(b bayou.Block, own bayou.Stream) *conflictFeed {
	var next conflictFeed
	for i := range b.Entries {
		switch e, c := &b.Entries[i], b.First+bayou.CSN(i); {
		case schema.OutcomeOf(e.Result) == schema.Conflict:
			if next.commits == nil {
				next.commits = map[bayou.Name]bayou.CSN{}
			}
			next.commits[e.Name] = c
		case e.Stream == own:
			next.own = append(next.own, Logged{Commit: c, Entry: bayou.Entry{Name: e.Name, ID: strings.Clone(e.ID), Result: strings.Clone(e.Result)}})
		}
	}
	if next.commits == nil && next.own == nil {
		return f
	}
	f.next = new(next)
	return f.next
}

// entryOf returns the entry of a commit, if it is among the own ones of this block or a later one.
func (f *conflictFeed) entryOf(c bayou.CSN) (e bayou.Entry, found bool) {
	for ; f != nil; f = f.next {
		if i, found := slices.BinarySearchFunc(f.own, c, func(l Logged, c bayou.CSN) int { return cmp.Compare(l.Commit, c) }); found {
			return f.own[i].Entry, true
		} else if i < len(f.own) {
			break
		}
	}
	return e, false
}

// find returns the CSN at which a write was a conflict, in this block or a later one, or zero.
func (f *conflictFeed) find(n bayou.Name) bayou.CSN {
	for ; f != nil; f = f.next {
		if c, ok := f.commits[n]; ok {
			return c
		}
	}
	return 0
}

// lost returns a function that reports whether the acceptance's ith write has committed as a conflict. It
// may be called at every commit, so it looks at no block twice.
func (a *acceptance) lost(i int) func() bool {
	f := a.conflicts
	return func() bool {
		for ; f.commits[a.writes[i].copy] == 0 && f.commits[a.express] == 0; f = f.next {
			if f.next == nil {
				return false
			}
		}
		return true
	}
}
