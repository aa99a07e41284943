package state

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sort"
	"strings"

	"emberline/internal/schema"
	"emberline/internal/state/ledger"
	"emberline/internal/state/tape"

	"github.com/cespare/xxhash/v2"
)

// An archive closes all time before some minute. The rules then let nothing change there, so a
// replica that has forgotten that time can still apply every later commit. The effect itself drops
// nothing: a replica forgets by starting from a base (base.go), and voters never do.

// A Season is the last archive: the minute at which open time begins, and the commit that said so.
type Season struct {
	Before schema.Minute
	Commit uint64
	ID     string // of that write
}

// Season implements Reader.
func (v *view) Season() Season { return v.season }

func (v *view) archive(c *change, e *schema.Effect) {
	if _, overlaid := v.rows.(*Overlay); !overlaid {
		v.season = Season{max(v.season.Before, e.Before), uint64(v.rows.record(c.key).Order), strings.Clone(c.id)}
	}
}

// Archives reports whether a booking holds slots, and all of them ended before the season began.
func (s Season) Archives(slots []schema.Slot) bool {
	for _, slot := range slots {
		if slot.End > s.Before {
			return false
		}
	}
	return len(slots) > 0
}

// Base implements Reader.
func (v *view) Base() uint64 { return v.forgotten.commit }

// A Likelihood is an answer that is sure only if it is No.
type Likelihood uint8

const (
	No Likelihood = iota
	Maybe
	Likely
)

// Forgot implements Reader.
func (v *view) Forgot(id string) Likelihood { return v.forgotten.has(id) }

// standInForForgotten gives a record to an id that a duplicate or a conflict shows to be taken. Its
// commit is not known, so it gets that of the base, where the log has another id.
func (t *Tables) standInForForgotten(c *change) {
	if c.Outcome.Repeats() && !c.IsForeign() && !t.record(c.key).Is(ledger.Known) && t.Forgot(c.id) != No {
		t.setRecord(c.key, ledger.Record{Order: uint32(t.Base()), Bits: ledger.Known})
	}
}

// A sketch is all that is left of the ids that a base leaves out. It never changes once the base has been loaded.
//
// A retry must not be executed again, and a new write must be, so the sketch knows most ids exactly, by their
// numbers. A client's counters make one run of those. Only the bulk of the ids that have no counter is left to
// a filter of a fixed size: the books for closed time, whose retries the rules reject anyway.
type sketch struct {
	commit uint64
	runs   []numberRun // in order, and apart
	filter string      // a Bloom filter, or empty
	sparse bool        // so few of its bits are set that chance hardly ever sets all of an id's
}

type numberRun struct{ first, last uint64 }

const (
	filterBits   = 1 << 18
	filterProbes = 4
	filterSparse = filterBits / 10 // which errs for one id in 10,000
)

// numberOf returns a hash of an id, in which a client's counters follow one another.
func numberOf(id string) (number uint64, counted bool) {
	if client, counter, ok := schema.SplitID(id); ok {
		return ^xxhash.Sum64String(client) + uint64(counter), true
	}
	return xxhash.Sum64String(id), false
}

func probesOf(number uint64) (probes [filterProbes]uint32) {
	for i := range probes {
		probes[i] = (uint32(number) + uint32(i)*(uint32(number>>32)|1)) % filterBits
	}
	return probes
}

// sketchOf takes each id with whether it is sure to be that of a book for closed time.
func sketchOf(commit uint64, ids iter.Seq2[string, bool]) sketch {
	s, filter := sketch{commit: commit}, make([]byte, filterBits/8)
	var numbers []uint64
	for id, closed := range ids {
		if number, counted := numberOf(id); counted || !closed {
			numbers = append(numbers, number)
		} else {
			for _, p := range probesOf(number) {
				filter[p/8] |= 1 << (p % 8)
			}
		}
	}
	slices.Sort(numbers)
	for _, n := range numbers {
		if last := len(s.runs) - 1; last >= 0 && n-s.runs[last].last <= 1 {
			s.runs[last].last = n
		} else {
			s.runs = append(s.runs, numberRun{n, n})
		}
	}
	s.setFilter(string(filter))
	return s
}

func (s *sketch) setFilter(filter string) {
	set := 0
	for i := range len(filter) {
		set += bits.OnesCount8(filter[i])
	}
	if set > 0 {
		s.filter, s.sparse = filter, set < filterSparse
	}
}

func (s *sketch) has(id string) Likelihood {
	if s.commit == 0 {
		return No
	}
	number, counted := numberOf(id)
	if i := sort.Search(len(s.runs), func(i int) bool { return s.runs[i].last >= number }); i < len(s.runs) && s.runs[i].first <= number {
		return Likely
	}
	probes := probesOf(number)
	switch {
	case counted, s.filter == "", slices.ContainsFunc(probes[:], func(p uint32) bool { return s.filter[p/8]>>(p%8)&1 == 0 }):
		return No
	case s.sparse:
		return Likely
	}
	return Maybe
}

func transferSeason(t *tape.Tape, s *Tables) {
	tape.Word(t, &s.season.Before)
	t.Long(&s.season.Commit)
	t.Text(&s.season.ID)
	t.Long(&s.forgotten.commit)
	filter := s.forgotten.filter
	if t.Text(&filter); filter != "" && len(filter) != filterBits/8 {
		t.Fail()
	} else if t.Loading() {
		s.forgotten.setFilter(filter)
	}
	var runs []byte
	var at uint64
	for _, r := range s.forgotten.runs {
		runs, at = binary.AppendUvarint(binary.AppendUvarint(runs, r.first-at), r.last-r.first), r.last
	}
	row := string(runs)
	if t.Text(&row); !t.Loading() {
		return
	}
	in := schema.ReadRow(row)
	for in.Rest() != "" {
		first := at + in.Uint64()
		at = first + in.Uint64()
		s.forgotten.runs = append(s.forgotten.runs, numberRun{first, at})
	}
	if !in.Done() {
		t.Fail()
	}
}
