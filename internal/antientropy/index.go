package antientropy

import (
	"cmp"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"emberline/internal/bayou"
	"emberline/internal/store"
)

// An index sorts the log by stream, a page at a time, so that a site's receipts cost only its own commits.
// It keeps the commits of the pages that are in use, and remembers of many more which streams they have.
type index struct {
	history  *store.History
	pageSize bayou.CSN
	pages    *lru.Cache[bayou.CSN, *page] // by the commit before their first
	tips     *lru.Cache[bayou.CSN, bayou.Vector]
}

// A page takes up to a megabyte, and its tips a few kilobytes.
const pagesMax, pageTipsMax = 16, 1024

type page struct {
	mu      sync.Mutex
	upTo    bayou.CSN // it has the commits from its start to here
	commits map[bayou.Stream][]bayou.Receipt
}

func newIndex(history *store.History, pageSize bayou.CSN) *index {
	x := &index{history: history, pageSize: pageSize}
	x.pages, _ = lru.New[bayou.CSN, *page](pagesMax) // only a size below one fails
	x.tips, _ = lru.New[bayou.CSN, bayou.Vector](pageTipsMax)
	return x
}

// find searches the page that follows a commit, up to upTo at most, and says how far that was. It returns
// the commits of some streams that come after the given writes, in their order.
func (x *index) find(after, upTo bayou.CSN, since bayou.Vector) (found []bayou.Receipt, end bayou.CSN, err error) {
	start := after - after%x.pageSize
	end = min(start+x.pageSize, upTo)
	if tips, ok := x.tips.Get(start); ok && !hasLater(tips, since) {
		return nil, end, nil
	}
	p, ok := x.pages.Get(start)
	if !ok {
		p = &page{upTo: start}
		if earlier, ok, _ := x.pages.PeekOrAdd(start, p); ok {
			p = earlier
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	whole := start + x.pageSize
	if was := p.upTo; p.fill(x.history, end) != nil { // the commits that matter may still be readable
		p = &page{upTo: after}
		err = p.fill(x.history, end)
	} else if was < whole && p.upTo == whole {
		x.tips.Add(start, p.tips())
	}
	for stream, seq := range since {
		list := p.commits[stream]
		from, _ := slices.BinarySearchFunc(list, seq+1, func(r bayou.Receipt, seq uint64) int { return cmp.Compare(r.Seq, seq) })
		for _, r := range list[from:] {
			if after < r.Commit && r.Commit <= end {
				found = append(found, r)
			}
		}
	}
	slices.SortFunc(found, func(a, b bayou.Receipt) int { return cmp.Compare(a.Commit, b.Commit) })
	return found, end, err
}

func hasLater(tips, since bayou.Vector) bool {
	for stream, seq := range since {
		if tips[stream] > seq {
			return true
		}
	}
	return false
}

func (p *page) fill(history *store.History, upTo bayou.CSN) error {
	if p.commits == nil {
		p.commits = map[bayou.Stream][]bayou.Receipt{}
	}
	for p.upTo < upTo {
		b, err := history.Read(p.upTo + 1)
		if err != nil {
			return err
		}
		for _, e := range b.Entries[p.upTo+1-b.First : min(b.Last(), upTo)+1-b.First] {
			p.upTo++
			p.commits[e.Stream] = append(p.commits[e.Stream], bayou.Receipt{Commit: p.upTo, Entry: e})
		}
	}
	return nil
}

func (p *page) tips() bayou.Vector {
	tips := make(bayou.Vector, len(p.commits))
	for stream, list := range p.commits {
		tips[stream] = list[len(list)-1].Seq
	}
	return tips
}
