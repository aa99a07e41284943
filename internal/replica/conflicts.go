package replica

import (
	"emberline/internal/bayou"
	"emberline/internal/state"
)

// The state lists only the first conflicts of an ID, but any write that loses its ID must
// be told so. Calls therefore follow the conflicts as they commit.

// conflictFeed is one block's conflicts, in a list that runs from older blocks to newer. The
// replica holds only the newest, so the others last as long as the oldest call does.
type conflictFeed struct {
	commits map[bayou.Name]bayou.CSN
	next    *conflictFeed
}

// extend returns the end of the list, after adding a block's conflicts if it has any.
func (f *conflictFeed) extend(b bayou.Block) *conflictFeed {
	end := f
	for i := range b.Entries {
		if state.OutcomeOf(b.Entries[i].Result) != state.Conflict {
			continue
		}
		if end == f {
			end = &conflictFeed{commits: map[bayou.Name]bayou.CSN{}}
			f.next = end
		}
		end.commits[b.Entries[i].Name] = b.First + bayou.CSN(i)
	}
	return end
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
