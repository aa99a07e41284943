// Package idfilter remembers, in little space, which ids an archive has taken from a replica.
//
// A retry must not be executed again, and a new write must be, so a Filter knows most ids exactly, by their hashes.
// A client's counters make one run of those. Only the bulk of the ids that have no counter is left to a Bloom filter
// of a fixed size: the books for closed time, whose retries the rules reject anyway.
//
// Invariant: Has never says No of an id that was given to New.
package idfilter

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/schema"
	"emberline/internal/state/tape"
)

// A Likelihood is an answer that is sure only if it is No.
type Likelihood uint8

const (
	No Likelihood = iota
	Maybe
	Likely
)

// A Filter is all that is left of the ids that a base leaves out. It never changes once it has been made or loaded.
type Filter struct {
	commit uint64
	runs   []numberRun // in order, and apart
	bloom  string      // a Bloom filter, or empty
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

// New returns the filter for the base at a commit. It takes each id with whether it is sure to be that of a book for closed time.
func New(commit uint64, ids iter.Seq2[string, bool]) Filter {
	s, filter := Filter{commit: commit}, make([]byte, filterBits/8)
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
	s.setBloom(string(filter))
	return s
}

func (s *Filter) setBloom(filter string) {
	set := 0
	for i := range len(filter) {
		set += bits.OnesCount8(filter[i])
	}
	if set > 0 {
		s.bloom, s.sparse = filter, set < filterSparse
	}
}

// Commit returns that of the base, or zero if nothing has been forgotten.
func (s *Filter) Commit() uint64 { return s.commit }

// Has says whether an id is among those that were left out.
func (s *Filter) Has(id string) Likelihood {
	if s.commit == 0 {
		return No
	}
	number, counted := numberOf(id)
	if i := sort.Search(len(s.runs), func(i int) bool { return s.runs[i].last >= number }); i < len(s.runs) && s.runs[i].first <= number {
		return Likely
	}
	probes := probesOf(number)
	switch {
	case counted, s.bloom == "", slices.ContainsFunc(probes[:], func(p uint32) bool { return s.bloom[p/8]>>(p%8)&1 == 0 }):
		return No
	case s.sparse:
		return Likely
	}
	return Maybe
}

// Transfer passes a filter through a tape. The layout is part of a base, and so must not change.
func Transfer(t *tape.Tape, s *Filter) {
	t.Long(&s.commit)
	filter := s.bloom
	if t.Text(&filter); filter != "" && len(filter) != filterBits/8 {
		t.Fail()
	} else if t.Loading() {
		s.setBloom(filter)
	}
	var runs []byte
	var at uint64
	for _, r := range s.runs {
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
		s.runs = append(s.runs, numberRun{first, at})
	}
	if !in.Done() {
		t.Fail()
	}
}
