package state

import (
	"strings"

	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
)

// A numberIndex finds the few bookings that may be doubles, so that a list need not look at all that have a number. Like the rest
// of a listIndex it only grows, and a list checks each key against its own view. A commit just notes its booking; readers file it.
type numberIndex struct {
	unfiled []ownedKey
	dropped bool // too many were unfiled, so the next list begins another index

	first    map[uint32]ids.Key // by a hash of an owner and a number, the first booking that had both
	suspects ids.Set            // have shared those with another booking, or are marked as doubles
}

// An ownedKey is a booking with an owner that it has had.
type ownedKey struct {
	ids.Key
	names.Owner
}

// unfiledMax bounds what the commits between two lists leave behind, at 8 MB.
const unfiledMax = 1 << 20

func (x *numberIndex) note(k ids.Key, o names.Owner) {
	if x.dropped = x.dropped || len(x.unfiled) >= unfiledMax+len(x.first); !x.dropped {
		x.unfiled = append(x.unfiled, ownedKey{k, o})
	}
}

// addRows notes the bookings that some tables had before the index was begun.
func (x *numberIndex) addRows(t *Tables) {
	for k := range t.ledger.WithPart(ledger.Requests, func() { t.spend(workPerPage * workPerRow) }) {
		if r := t.holder(k); r.Is(ledger.Active) {
			x.file(&t.view, k, r.Owner)
			t.spend(workPerRow)
			t.spendOnNumber(k)
		}
	}
}

// numberIndex returns that part of the index, with all of the view's bookings filed.
func (v *view) numberIndex() *numberIndex {
	index := &v.names.index
	if index.numbers == nil || index.numbers.dropped {
		index.numbers = &numberIndex{first: map[uint32]ids.Key{}}
	}
	x := index.numbers
	v.slotLengths() // which completes both parts, so a list that starts again on a snapshot builds each only once
	committed := v
	if o, overlaid := v.rows.(*Overlay); overlaid {
		committed = &o.base.view
	}
	// Other readers may take some meanwhile. They move only the last, which this one has passed.
	for i := len(x.unfiled) - 1; i >= 0; i = min(i, len(x.unfiled)) - 1 {
		noted := x.unfiled[i]
		if committed.rows.record(noted.Key).IsBooking() { // or else these tables are older than its commit
			x.file(committed, noted.Key, noted.Owner)
			x.unfiled[i] = x.unfiled[len(x.unfiled)-1]
			x.unfiled = x.unfiled[:len(x.unfiled)-1]
		}
		v.spendOnNumber(noted.Key)
	}
	if o, overlaid := v.rows.(*Overlay); overlaid {
		for k, r := range o.ownHolders(anyOrder) {
			x.file(v, k, r.Owner)
			v.spendOnNumber(k)
		}
	}
	return x
}

func (v *view) spendOnNumber(k ids.Key) {
	v.spend(workPerRow + fold.Cost(v.rows.extra(ledger.Requests, k)))
}

func (x *numberIndex) file(v *view, k ids.Key, o names.Owner) {
	given := v.numberOf(k)
	number := schema.Undoubled(given)
	hash := uint32(ownedNumber(v.names.owners.Name(o), number))
	first, known := x.first[hash]
	if v.rows.extra(ledger.Requests, k) == "" { // its id matters only as another's number
		if known {
			x.suspects.Add(first)
		}
		return
	}
	suspect := number != given
	if !known {
		x.first[hash] = k
	} else if first != k {
		x.suspects.Add(first)
		suspect = true
	}
	for _, id := range idsSpeltLike(number) {
		suspect = suspect || v.rows.record(v.keyOf(id)).IsBooking()
	}
	if suspect {
		x.suspects.Add(k)
	}
}

// idsSpeltLike returns the ids that may serve as a number.
func idsSpeltLike(number string) []string {
	if strings.Contains(number, ":") {
		return []string{number}
	}
	return []string{schema.NumberKey(number), number, strings.ToUpper(number)}
}
