package antientropy

import (
	"fmt"
	"testing"

	"emberline/internal/antientropy/chain"
	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
	"emberline/internal/wire"
)

// A fedLog is a history with a feed.
type fedLog struct {
	*Feed
	entries []bayou.Entry
}

func newFedLog(t *testing.T) *fedLog {
	history, err := store.OpenHistory(new(storetest.Memory), 10)
	if err != nil {
		t.Fatal(err)
	}
	return &fedLog{Feed: NewFeed(history, bayou.BlockEntriesMax/2)}
}

func (l *fedLog) head() bayou.CSN { return bayou.CSN(len(l.entries)) }

// grow appends blocks of 20 commits by one stream. A segment has 200, as it would with long notes.
func (l *fedLog) grow(commits int, stream bayou.Stream) {
	result := (&schema.Result{Outcome: schema.Applied, By: "ana"}).Encode()
	for range commits / 20 {
		first := len(l.entries)
		for n := first; n < first+20; n++ {
			l.entries = append(l.entries, bayou.Entry{Name: bayou.Name{Stream: stream, Seq: uint64(n + 1)}, ID: fmt.Sprint("a:", n), Result: result})
		}
		l.history.Append(bayou.Block{First: bayou.CSN(first + 1), Entries: l.entries[first:], Seal: bayou.Seal{EndsSegment: len(l.entries)%200 == 0}})
	}
}

func TestEachSiteGetsAllItsReceiptsInOrder(t *testing.T) {
	l := newFedLog(t)
	excerpts := map[bayou.Stream]*Excerpt{}
	for site := bayou.Stream(0); site < 6; site += 2 {
		excerpts[site] = &Excerpt{index: l.index, sign: func(*wire.Receipts) {}, sent: bayou.Vector{site: 0, site + 1: 0}}
	}
	got := map[bayou.Stream]int{}
	for round := range 40 {
		for i := range 7 {
			l.grow(20*(1+round%9*round), bayou.Stream(i%6))
		}
		for site, e := range excerpts {
			for e.upTo, e.last = l.head(), (bayou.Vector{site: 1 << 30}); e.after < e.upTo; {
				last := e.after
				m, err := e.message()
				for _, r := range m.List {
					if err != nil || r.Commit <= last || r.Entry != l.entries[r.Commit-1] || r.Stream&^1 != site {
						t.Fatalf("site %d gets %v after commit %d: %v", site, r, last, err)
					}
					last = r.Commit
				}
				got[site] += len(m.List)
			}
		}
	}
	if got[0]+got[2]+got[4] != len(l.entries) {
		t.Errorf("the sites got %v of %d", got, len(l.entries))
	}
}

func TestReceiptsAreFoundBeyondPagesWithoutAny(t *testing.T) {
	l := newFedLog(t)
	for _, others := range []int{1020, 5000, 30_000} {
		l.grow(others, 1)
		l.grow(20, 2)
	}
	e := &Excerpt{index: l.index, sign: func(*wire.Receipts) {}, upTo: l.head(), sent: bayou.Vector{2: 0}, last: bayou.Vector{2: uint64(l.head())}}
	m, err := e.message()
	if err != nil || len(m.List) != 60 || m.List[0].Commit != 1021 || m.Last() != l.head() {
		t.Errorf("%d receipts were found: %v", len(m.List), err)
	}
}

// It lost power before the results of its last writes had come.
func TestTheReceiptsOfASiteThatWasAwayAreNotSoughtInAllThatItHasMissed(t *testing.T) {
	l := newFedLog(t)
	l.grow(20, 2)
	l.grow(2*searchedMax, 1)
	opened := opening{l.head(), bayou.Vector{2: 20}}
	l.grow(20, 2)
	e := &Excerpt{index: l.index, sign: func(*wire.Receipts) {}, upTo: l.head(), sent: bayou.Vector{2: 0}, last: bayou.Vector{2: uint64(l.head())}, opening: opened}
	if m, err := e.message(); err != nil || len(m.List) != 40 || l.index.pages.Len() > 3 {
		t.Errorf("%d receipts were found in %d pages: %v", len(m.List), l.index.pages.Len(), err)
	}
}

func TestALinkGoesOnUnaskedOnlyWhileItsPeerIsFarBehind(t *testing.T) {
	l := newFedLog(t)
	l.grow(20_000, 1)
	for _, kind := range []Kind{Near, Far} {
		out, last := Outgoing{Messages: []wire.Message{wire.Status{}}, Commits: &Commits{History: l.history, UpTo: l.head(), Kind: kind}}, bayou.CSN(0)
		for want := 2; out.Commits != nil; out, want = out.Rest(last), 1 {
			after := last
			messages, end, err := out.Read()
			if last = end; err != nil || len(messages) != want || out.Commits.After != after {
				t.Fatalf("%d messages follow commit %d, after %d: %v", len(messages), out.Commits.After, after, err)
			}
		}
		if last+chain.ShortMax < l.head() {
			t.Errorf("it has stopped at commit %d", last)
		}
	}
	if rest := (Outgoing{Commits: &Commits{UpTo: l.head(), Kind: Group}}).Rest(1); rest.Commits != nil {
		t.Error("a voter's heartbeats wait")
	}
}
