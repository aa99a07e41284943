package bayou

import (
	"cmp"
	"maps"
	"slices"
)

// A Stream is one replica's writes between a start and a stop. It is drawn afresh on every
// start, so a restored or cloned disk never reuses a write's name.
type Stream uint64

// A Name identifies a write. Seq counts from 1 without gaps.
type Name struct {
	Stream Stream
	Seq    uint64
}

// A Vector holds the highest Seq of each stream. Whoever has a write has all earlier
// writes of its stream, so this describes a whole log.
type Vector map[Stream]uint64

// Raise moves some streams on to these writes.
func (v Vector) Raise(tips []Name) {
	for _, tip := range tips {
		v[tip.Stream] = tip.Seq
	}
}

// tips returns the last write of each stream, by stream.
func (v Vector) tips() (tips []Name) {
	for _, stream := range slices.Sorted(maps.Keys(v)) {
		tips = append(tips, Name{stream, v[stream]})
	}
	return tips
}

// A CSN, or commit sequence number, is a place in the final order. They count from 1.
type CSN uint64

// A Write is a client's request as some replica accepted it. It is immutable.
type Write struct {
	Name
	Stamp Stamp
	ID    string // chosen by the client; several writes may be copies of one request
	Body  string // only the Rules can read it
	Proof *Proof // at a voter, whose word is enough, nil or only credentials
}

// Compare gives the tentative order. It never depends on arrival, so replicas that
// hold the same writes see the same winners.
func (w *Write) Compare(o *Write) int {
	return cmp.Or(cmp.Compare(w.Stamp, o.Stamp), cmp.Compare(w.Stream, o.Stream), cmp.Compare(w.Seq, o.Seq))
}
