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

// A shortageIndex orders the shortages in the batches of a spill.List, and finds those of one request. Tables share it with their
// forks. Only readers add to it, so it costs commits nothing.
type shortageIndex struct {
	batches   []uint64
	from      schema.Minute // it may lack the shortages that were over by then
	shortages []indexedShortage
	byRank    []int32 // the first so many shortages, in the order of the list
	buckets   []int32 // by request, one more than the latest shortage; a power of two of them
	byOwner   []int32 // by labels, likewise

	kinds    map[string]kindSet
	kindKeys []string // of the resources, as they were when their shortages were summarized
}

// A shortageSummary is enough to pass over a shortage without reading it.
type shortageSummary struct {
	rank    uint64
	request uint64        // a hash of its name, which is never zero
	end     schema.Minute // zero for a withdrawal
	kinds   kindSet
	owner   names.Owner
	book    ids.Key
	// sibling is a committed booking of the request: at first the shortage's own, and then the last that was seen to fill it.
	sibling ids.Key
	// replacedIn is not zero if it is replaced or withdrawn in tables that have so many batches.
	replacedIn int32
}

// A kindSet has a bit for each kind that a shortage may be for. Kinds share bits if there are many.
type kindSet uint32

type indexedShortage struct {
	shortageSummary
	batch      int32
	earlier    int32 // one more than the previous shortage in its bucket
	ownersLast int32 // the same among those with its labels
}

const (
	// unrankedMax is how many of the latest shortages a list looks at one by one.
	unrankedMax = 4096
	// shortageIndexLife is how long shortages that are over stay in the index, in minutes.
	shortageIndexLife = 7 * 24 * 60
)

// IndexShortages implements Reader.
func (o *Overlay) IndexShortages(now schema.Minute) bool { return o.base.IndexShortages(now) }

// IndexShortages implements Reader.
func (t *Tables) IndexShortages(now schema.Minute) bool {
	const batchesAtOnce = 4
	return len(t.shortageIndex(max(now, t.season.Before), batchesAtOnce).batches) >= len(t.shortages.Places())
}

// shortageIndex returns the index, with up to so many more batches in it.
func (t *Tables) shortageIndex(now schema.Minute, more int) *shortageIndex {
	x := t.names.shortages
	if x == nil || now < x.from || now > x.from+shortageIndexLife || !t.shortages.Agrees(x.batches) || !x.knowsKinds(t.fleet) {
		const slack = 60 // so that a clock which is set back a little costs no new index
		x = &shortageIndex{from: max(now, slack) - slack, buckets: make([]int32, 1), kinds: map[string]kindSet{}}
		t.names.shortages = x
	}
	for n := len(x.kindKeys); n < t.fleet.Len(); n++ {
		x.kindKeys = append(x.kindKeys, t.fleet.Members()[n].KindKey)
	}
	var scratch schema.Shortage
	for ; len(x.batches) < len(t.shortages.Places()) && more > 0; more-- {
		n := len(x.batches)
		batch := t.ledger.File.Get(t.shortages.Places()[n])
		for w := range shortageRows(batch) { // the index is shared, so a read can't pause once it has begun to add a batch
			t.foldAhead(&w, &scratch)
		}
		if len(x.batches) != n {
			continue // another read has added it meanwhile
		}
		x.batches = append(x.batches, t.shortages.Places()[n])
		for w := range shortageRows(batch) {
			// One that is over or withdrawn matters only for what it says of earlier ones.
			if s := t.summarize(x, &w, &scratch); s.end > x.from || x.latest(s.request) >= 0 {
				if scratch.Booking == "" {
					x.replace(s.request, func(o names.Owner) bool { return t.names.owners.Name(o) == t.names.owners.Name(w.owner) })
				}
				x.add(indexedShortage{shortageSummary: s, batch: int32(n)})
			}
		}
		t.spend(workPerBatch)
	}
	if len(x.shortages)-len(x.byRank) > unrankedMax || t.ledger.Eager {
		x.rank()
	}
	return x
}

// knowsKinds reports whether no resource has changed its kind.
func (x *shortageIndex) knowsKinds(f *fleet.Fleet) bool {
	n := min(len(x.kindKeys), f.Len())
	return slices.EqualFunc(x.kindKeys[:n], f.Members()[:n], func(kind string, m *fleet.Member) bool { return kind == m.KindKey })
}

func (x *shortageIndex) kindSet(kindKey string) kindSet {
	if x.kinds[kindKey] == 0 {
		x.kinds[string([]byte(kindKey))] = 1 << (len(x.kinds) % 32)
	}
	return x.kinds[kindKey]
}

// foldAhead charges for the names that summarize folds, which package fold then remembers.
func (v *view) foldAhead(row *shortageRow, w *schema.Shortage) {
	in := schema.ReadRow(row.fields)
	in.Shortage(w)
	v.spendOnNames(v.names.owners.Labels(row.owner).Incident, v.rows.extra(ledger.Requests, row.booking))
	for _, slot := range w.Asked {
		v.spendOnNames(slot.Resource)
	}
}

func (v *view) summarize(x *shortageIndex, row *shortageRow, w *schema.Shortage) shortageSummary {
	in := schema.ReadRow(row.fields)
	in.Shortage(w)
	s := shortageSummary{rank: shortageRank(w), request: v.requestOf(row), end: schema.EndOf(w.Asked), owner: row.owner, book: row.booking, sibling: row.booking}
	for _, slot := range w.Asked {
		if kind, known := v.kindAsked(slot); known {
			s.kinds |= x.kindSet(kind)
		} else {
			s.kinds = math.MaxUint32 // it may yet join the fleet
		}
	}
	return s
}

func (v *view) requestOf(row *shortageRow) uint64 {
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
	id, _ := v.fleet.Spelling(s.Resource)
	if n, ok := v.fleet.Find(id); ok {
		return v.fleet.Member(n).KindKey, true
	}
	return "", false
}

func (x *shortageIndex) bucket(request uint64) *int32 {
	return &x.buckets[request&uint64(len(x.buckets)-1)]
}

func (x *shortageIndex) add(w indexedShortage) {
	first := len(x.shortages)
	x.byOwner = append(x.byOwner, make([]int32, max(int(w.owner)+1-len(x.byOwner), 0))...)
	w.ownersLast, x.byOwner[w.owner] = x.byOwner[w.owner], int32(first+1)
	if x.shortages = append(mem.WithRoom(x.shortages), w); len(x.shortages) > len(x.buckets) {
		x.buckets, first = make([]int32, 2*len(x.buckets)), 0
	}
	for i := first; i < len(x.shortages); i++ {
		latest := x.bucket(x.shortages[i].request)
		x.shortages[i].earlier, *latest = *latest, int32(i+1)
	}
}

// replace marks one owner's last shortage of a request.
func (x *shortageIndex) replace(request uint64, owns func(names.Owner) bool) {
	for i := x.latest(request); i >= 0; i = x.previous(i) {
		if w := &x.shortages[i]; owns(w.owner) {
			w.replacedIn = int32(len(x.batches))
			return
		}
	}
}

// latest returns the last shortage of a request, or -1.
func (x *shortageIndex) latest(request uint64) int32 { return x.seek(*x.bucket(request)-1, request) }

// previous returns the shortage before one of the same request, or -1.
func (x *shortageIndex) previous(i int32) int32 {
	return x.seek(x.shortages[i].earlier-1, x.shortages[i].request)
}

func (x *shortageIndex) seek(i int32, request uint64) int32 {
	for i >= 0 && x.shortages[i].request != request {
		i = x.shortages[i].earlier - 1
	}
	return i
}

// rank merges the latest shortages into byRank.
func (x *shortageIndex) rank() {
	var added []uint64 // a rank, then an index
	for i := len(x.byRank); i < len(x.shortages); i++ {
		added = append(added, x.shortages[i].rank<<31|uint64(i))
	}
	slices.Sort(added)
	merged, rest := make([]int32, 0, len(x.shortages)), x.byRank
	for _, item := range added {
		n := x.firstFrom(rest, item>>31)
		merged, rest = append(append(merged, rest[:n]...), int32(item&math.MaxInt32)), rest[n:]
	}
	x.byRank = append(merged, rest...)
}

// firstFrom returns how many of some ordered shortages are below a rank.
func (x *shortageIndex) firstFrom(ordered []int32, rank uint64) int {
	n, _ := slices.BinarySearchFunc(ordered, rank, func(i int32, rank uint64) int { return cmp.Compare(x.shortages[i].rank, rank) })
	return n
}
