package state

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/fold"
	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
)

// A wantIndex orders the wants in the batches of a spill.List, and finds those of one request. Tables share it with their
// forks. Only readers add to it, so it costs commits nothing.
type wantIndex struct {
	batches []uint64
	from    schema.Minute // it may lack the wants that were over by then
	wants   []indexedWant
	byRank  []int32 // the first so many wants, in the order of the list
	buckets []int32 // by request, one more than the latest want; a power of two of them
	byOwner []int32 // by labels, likewise

	kinds    map[string]kindSet
	kindKeys []string // of the resources, as they were when their wants were summarized
}

// A wantSummary is enough to pass over a want without reading it.
type wantSummary struct {
	rank    uint64
	request uint64        // a hash of its name, which is never zero
	end     schema.Minute // zero for a withdrawal
	kinds   kindSet
	owner   names.Owner
	book    ids.Key
	// sibling is a committed booking of the request: at first the want's own, and then the last that was seen to fill it.
	sibling ids.Key
	// replacedIn is not zero if it is replaced or withdrawn in tables that have so many batches.
	replacedIn int32
}

// A kindSet has a bit for each kind that a want may be for. Kinds share bits if there are many.
type kindSet uint32

type indexedWant struct {
	wantSummary
	batch      int32
	earlier    int32 // one more than the previous want in its bucket
	ownersLast int32 // the same among those with its labels
}

const (
	// unrankedMax is how many of the latest wants a list looks at one by one.
	unrankedMax = 4096
	// wantIndexLife is how long wants that are over stay in the index, in minutes.
	wantIndexLife = 7 * 24 * 60
)

// IndexWants implements Reader.
func (o *Overlay) IndexWants(now schema.Minute) bool { return o.base.IndexWants(now) }

// IndexWants implements Reader.
func (t *Tables) IndexWants(now schema.Minute) bool {
	const batchesAtOnce = 4
	return len(t.wantIndex(max(now, t.season.Before), batchesAtOnce).batches) >= len(t.wants.Places())
}

// wantIndex returns the index, with up to so many more batches in it.
func (t *Tables) wantIndex(now schema.Minute, more int) *wantIndex {
	x := t.names.wants
	if x == nil || now < x.from || now > x.from+wantIndexLife || !t.wants.Agrees(x.batches) || !x.knowsKinds(t.fleet) {
		const slack = 60 // so that a clock which is set back a little costs no new index
		x = &wantIndex{from: max(now, slack) - slack, buckets: make([]int32, 1), kinds: map[string]kindSet{}}
		t.names.wants = x
	}
	for n := len(x.kindKeys); n < t.fleet.Len(); n++ {
		x.kindKeys = append(x.kindKeys, t.fleet.Members()[n].KindKey)
	}
	var scratch schema.Want
	for ; len(x.batches) < len(t.wants.Places()) && more > 0; more-- {
		n := len(x.batches)
		x.batches = append(x.batches, t.wants.Places()[n])
		for w := range wantRows(t.ledger.File.Get(x.batches[n])) {
			// One that is over or withdrawn matters only for what it says of earlier ones.
			if s := t.summarize(x, &w, &scratch); s.end > x.from || x.latest(s.request) >= 0 {
				if scratch.Booking == "" {
					x.replace(s.request, func(o names.Owner) bool { return t.names.owners.Name(o) == t.names.owners.Name(w.owner) })
				}
				x.add(indexedWant{wantSummary: s, batch: int32(n)})
			}
		}
		t.spend(workPerBatch)
	}
	if len(x.wants)-len(x.byRank) > unrankedMax || t.ledger.Eager {
		x.rank()
	}
	return x
}

// knowsKinds reports whether no resource has changed its kind.
func (x *wantIndex) knowsKinds(f *fleet.Fleet) bool {
	n := min(len(x.kindKeys), f.Len())
	return slices.EqualFunc(x.kindKeys[:n], f.Members()[:n], func(kind string, m *fleet.Member) bool { return kind == m.KindKey })
}

func (x *wantIndex) kindSet(kindKey string) kindSet {
	if x.kinds[kindKey] == 0 {
		x.kinds[string([]byte(kindKey))] = 1 << (len(x.kinds) % 32)
	}
	return x.kinds[kindKey]
}

func (v *view) summarize(x *wantIndex, row *wantRow, w *schema.Want) wantSummary {
	in := schema.ReadRow(row.fields)
	in.Want(w)
	s := wantSummary{rank: wantRank(w), request: v.requestOf(row), end: schema.EndOf(w.Asked), owner: row.owner, book: row.booking, sibling: row.booking}
	for _, slot := range w.Asked {
		if kind, known := v.kindAsked(slot); known {
			s.kinds |= x.kindSet(kind)
		} else {
			s.kinds = math.MaxUint32 // it may yet join the fleet
		}
	}
	return s
}

func (v *view) requestOf(row *wantRow) uint64 {
	return xxhash.Sum64(schema.AppendRequestName(make([]byte, 0, 128), v.names.owners.Labels(row.owner).Incident, v.numberOf(row.booking))) | 1<<63
}

// numberOf returns the number of a booking's request. It is good until the next change.
func (v *view) numberOf(k ids.Key) string {
	if given := v.rows.extra(ledger.Requests, k); given != "" {
		return given
	}
	return v.names.ids.ID(k)
}

// kindAsked returns the fold.Key of the kind that a first choice is for.
func (v *view) kindAsked(s schema.Slot) (kind string, known bool) {
	if s.Choice != 0 {
		return fold.Key(s.Resource), true
	}
	id, _ := v.Spelling(s.Resource)
	if n, ok := v.fleet.Find(id); ok {
		return v.fleet.Member(n).KindKey, true
	}
	return "", false
}

func (x *wantIndex) bucket(request uint64) *int32 {
	return &x.buckets[request&uint64(len(x.buckets)-1)]
}

func (x *wantIndex) add(w indexedWant) {
	first := len(x.wants)
	x.byOwner = append(x.byOwner, make([]int32, max(int(w.owner)+1-len(x.byOwner), 0))...)
	w.ownersLast, x.byOwner[w.owner] = x.byOwner[w.owner], int32(first+1)
	if x.wants = append(mem.WithRoom(x.wants), w); len(x.wants) > len(x.buckets) {
		x.buckets, first = make([]int32, 2*len(x.buckets)), 0
	}
	for i := first; i < len(x.wants); i++ {
		latest := x.bucket(x.wants[i].request)
		x.wants[i].earlier, *latest = *latest, int32(i+1)
	}
}

// replace marks one owner's last want of a request.
func (x *wantIndex) replace(request uint64, owns func(names.Owner) bool) {
	for i := x.latest(request); i >= 0; i = x.previous(i) {
		if w := &x.wants[i]; owns(w.owner) {
			w.replacedIn = int32(len(x.batches))
			return
		}
	}
}

// latest returns the last want of a request, or -1.
func (x *wantIndex) latest(request uint64) int32 { return x.seek(*x.bucket(request)-1, request) }

// previous returns the want before one of the same request, or -1.
func (x *wantIndex) previous(i int32) int32 { return x.seek(x.wants[i].earlier-1, x.wants[i].request) }

func (x *wantIndex) seek(i int32, request uint64) int32 {
	for i >= 0 && x.wants[i].request != request {
		i = x.wants[i].earlier - 1
	}
	return i
}

// rank merges the latest wants into byRank.
func (x *wantIndex) rank() {
	var added []uint64 // a rank, then an index
	for i := len(x.byRank); i < len(x.wants); i++ {
		added = append(added, x.wants[i].rank<<31|uint64(i))
	}
	slices.Sort(added)
	merged, rest := make([]int32, 0, len(x.wants)), x.byRank
	for _, item := range added {
		n := x.firstFrom(rest, item>>31)
		merged, rest = append(append(merged, rest[:n]...), int32(item&math.MaxInt32)), rest[n:]
	}
	x.byRank = append(merged, rest...)
}

// firstFrom returns how many of some ordered wants are below a rank.
func (x *wantIndex) firstFrom(ordered []int32, rank uint64) int {
	n, _ := slices.BinarySearchFunc(ordered, rank, func(i int32, rank uint64) int { return cmp.Compare(x.wants[i].rank, rank) })
	return n
}
