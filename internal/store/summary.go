package store

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

// A stream of events wants the few commits whose ids start with its client's name, however far back
// it resumes. So each segment has a summary of how its ids start, and a Search passes over the rest.
//
// Summaries only save time: a segment without one is read. They are made when a segment ends, and
// again when a start replays it or a Search finds none. Release 0.1.0 neither reads nor writes them.

// A summary is a Bloom filter of the starts of ids, whose size is a power of two. It is stored, so
// any change to what it holds or to its hash needs another prefix for its keys.
type summary []byte

const (
	summaryBytesMin = 32
	summaryBytesMax = 4 << 10
	summaryProbes   = 4
	// nameBytesMax is how much of a client's name a summary has byte by byte.
	nameBytesMax = 12
)

// appendStarts appends a hash of each start of an id that a summary holds, the shortest first. Those
// are the starts that end with a colon, and the short ones that go no further than the first dot or
// colon. Whether a start is one depends on nothing after it, so an id has all those of its prefixes.
func appendStarts(hashes []uint64, id string) []uint64 {
	const prime = 1099511628211 // FNV-1a
	hash, i := uint64(14695981039346656037), 0
	for inName := true; inName && i < min(len(id), nameBytesMax); i++ {
		hash, inName = (hash^uint64(id[i]))*prime, id[i] != '.' && id[i] != ':'
		hashes = append(hashes, hash)
	}
	for {
		colon := strings.IndexByte(id[i:], ':')
		if colon < 0 {
			return hashes
		}
		for end := i + colon; i <= end; i++ {
			hash = (hash ^ uint64(id[i])) * prime
		}
		hashes = append(hashes, hash)
	}
}

// probes returns where a start falls in the largest summary, in 16 bits for each probe.
func probes(hash uint64) uint64 {
	hash = (hash ^ hash>>32) * 0x9e3779b97f4a7c15 // FNV alone mixes the last byte poorly
	return hash ^ hash>>32
}

// bit returns where one of a hash's probes falls.
func (s summary) bit(probes uint64, probe int) (at int, mask byte) {
	n := int(uint16(probes >> (16 * probe)))
	return (n >> 3) & (len(s) - 1), 1 << (n & 7)
}

func summarize(b bayou.Block) summary {
	var words [summaryBytesMax / 8]uint64
	var added [1024]uint64 // some of the starts that are in, and so have all their own starts in too
	starts := make([]uint64, 0, 2*nameBytesMax)
	add := func(id string) {
		for _, hash := range slices.Backward(appendStarts(starts, id)) {
			p := probes(hash)
			if added[p%uint64(len(added))] == p && p != 0 {
				break
			}
			added[p%uint64(len(added))] = p
			for range summaryProbes {
				words[p/64%uint64(len(words))] |= 1 << (p % 64)
				p >>= 16
			}
		}
	}
	for i := range b.Entries {
		if b.Numbered == nil || !b.Numbered.RepeatsClient(i) {
			add(b.Entries[i].ID)
		}
		if b.Numbered == nil || b.Numbered.IsWhole(i) {
			for _, step := range schema.StepsOf(b.Entries[i].Result) {
				add(step.ID)
			}
		}
	}
	s, set := make(summary, summaryBytesMax), 0
	for i, word := range &words {
		binary.LittleEndian.PutUint64(s[8*i:], word)
		set += bits.OnesCount64(word)
	}
	// Few clients need few bits. With three for each that is set, about 1 in 100 strangers gets through.
	for half := len(s) / 2; half >= summaryBytesMin && 8*half >= 3*set; half /= 2 {
		for i := range half {
			s[i] |= s[half+i]
		}
		s = s[:half]
	}
	return slices.Clone(s)
}

// excludes reports whether one of the starts is certainly that of no id in the segment.
func (s summary) excludes(starts []uint64) bool {
	for _, hash := range starts {
		for probe := range summaryProbes {
			if at, mask := s.bit(probes(hash), probe); s[at]&mask == 0 {
				return true
			}
		}
	}
	return false
}

// newSummaries wait for a Flush that has other work, under the first commit of each.
type newSummaries map[bayou.CSN]record

func summaryOf(b bayou.Block) record { return record{b.First, b.Last(), summarize(b)} }

// lateSummariesMax is how many summaries of older segments a Flush adds to its work.
const lateSummariesMax = 256

// take removes and returns the latest n.
func (ns newSummaries) take(n int) (taken []record) {
	firsts := slices.Sorted(maps.Keys(ns))
	for _, first := range firsts[max(len(firsts)-n, 0):] {
		taken = append(taken, ns[first])
		delete(ns, first)
	}
	return taken
}

// A Search goes forward through a History, for the commits whose ids have a prefix. It is for one goroutine.
type Search struct {
	h      *History
	starts []uint64
	ahead  []record // summaries from the disk
}

// summariesPerScan are read from the disk at a time.
const summariesPerScan = 64

// Search begins a search. It passes over most if the prefix ends with a colon, or is a short name.
func (h *History) Search(prefix string) *Search {
	return &Search{h: h, starts: appendStarts(nil, prefix)}
}

// Next returns a block that starts between two commits. No id between the first of them and the
// block has the prefix. The block may have none either, and may go on beyond end.
func (s *Search) Next(from, end bayou.CSN) (bayou.Block, error) {
	missing := false
	// Those who follow the end of the log find it in memory, and should not touch the disk.
	for len(s.starts) > 0 && from > s.h.bases.floor.Commit && from+recentEntriesMax <= end {
		r, err := s.summaryAt(from)
		if err != nil {
			return bayou.Block{}, asDamage(err)
		}
		if missing = !r.holds(from); missing || r.last >= end || !summary(r.packed).excludes(s.starts) {
			break
		}
		from = r.last + 1
	}
	b, err := s.h.Read(from)
	if err != nil {
		return b, err
	}
	if missing && b.First == from {
		r := summaryOf(b)
		s.h.mu.Lock()
		s.h.summaries[r.first] = r
		s.h.mu.Unlock()
	}
	return b.From(from), nil
}

// summaryAt returns the summary that covers a commit, or else a record that doesn't hold it.
func (s *Search) summaryAt(csn bayou.CSN) (record, error) {
	s.h.mu.Lock()
	r, isNew := s.h.summaries[csn]
	s.h.mu.Unlock()
	if isNew {
		return r, nil
	}
	for len(s.ahead) > 0 && s.ahead[0].last < csn {
		s.ahead = s.ahead[1:]
	}
	if len(s.ahead) == 0 {
		pairs, err := s.h.kv.Scan(key(summaryPrefix, uint64(csn)), key(summaryPrefix+1), summariesPerScan)
		if err != nil || len(pairs) == 0 {
			return record{}, err
		}
		for _, p := range pairs {
			if r, err = summaryIn(p); err != nil {
				return record{}, err
			}
			s.ahead = append(s.ahead, r)
		}
	}
	return s.ahead[0], nil
}

func summaryIn(p Pair) (record, error) {
	p, err := verify(p)
	if err != nil {
		return record{}, err
	}
	if n := len(p.Value); n < summaryBytesMin || n&(n-1) != 0 {
		return record{}, corruptf("a summary has %d bytes", n)
	}
	return recordIn(p)
}
