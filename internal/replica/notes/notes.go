// Package notes has the small named values that a replica keeps beside its tentative writes.
//
//  1. A note outlives a history that is set aside.
//  2. It reaches the disk with the tail's next flush. A part that must wait for that asks package flush.
//  3. All names are listed here, since they share one space and are part of the folder's format. Each belongs to one part.
package notes

import (
	"encoding/json"
	"fmt"

	"emberline/internal/store"
)

// The names of the notes.
const (
	Members  = "members" // the directory
	Anchors  = "anchors" // and its anchors
	Keys     = "keys"    // those that it has met
	Roster   = "roster"  // except at a voter, which keeps it beside its key
	Relayed  = "relayed" // the roster by the word of a laptop's server
	InStep   = "in-step" // see startup.inStepAtZero
	Refill   = "refill"  // while an old or empty folder catches up
	Carried  = "carried" // by site, the commit that the last file from there stated
	Touch    = "touch"   // when the primary was last in reach
	Census   = "census"  // except at a laptop
	Unheard  = "unheard" // at a voter; see package census
	Lone     = "lone/"   // and a name; at a voter, see package census
	Sites    = "sites"   // at a voter; see contacts
	Clock    = "clock"   // this and the next three are package clock's
	Moment   = "moment"
	Errors   = "errors"
	Sets     = "sets"
	Reliance = "reliance"  // see keptReliance
	Keeper   = "keeper"    // see keeperBook
	Receipts = "receipts/" // and a number; see receiptFile
	Sealers  = "sealers/"  // and a hash; a voter's certificate, without which saved receipts are no good
	Restored = "restored"  // from a restore, until the next start
	BackedUp = "backed-up" // at a voter; see archivist
	BackupAt = "backup-at" // at a voter; see health
	Resent   = "resent"    // see resender
	Unhashed = "unhashed"  // at a voter; see seekHashes

	Dispute    = "dispute"   // while it calls nothing final
	BorneOut   = "borne-out" // when a voter last wrote a carried file with this log
	Succession = "succession"
	Claiming   = "claiming" // at a voter that is to claim its key at the next start

	// Revoked has the committed revocations. A replica so knows them from the moment that
	// it starts, and while it fetches a history that it has lost.
	Revoked    = "revoked"
	TurnedAway = "turned-away" // see reception
)

// Load decodes a note into value, which stays as it is if there is none.
func Load(tail *store.Tail, name string, value any) error {
	if note := tail.Note(name); note != nil {
		return json.Unmarshal(note, value)
	}
	return nil
}

func Save(tail *store.Tail, name string, value any) {
	note, _ := json.Marshal(value) // strings and numbers always encode
	tail.SetNote(name, note)
}

// A List is a list that may be too long to save for each new item. Those go into small notes beside it,
// until they are a quarter of the list.
type List[T any] struct {
	tail  *store.Tail
	name  string
	added int // small notes
}

// A list of up to WholeListMax items is always saved whole.
const WholeListMax = 128

func (n *List[T]) addition(i int) string { return fmt.Sprint(n.name, "+", i) }

// Load returns the list as it was last saved whole, and what has been added.
func (n *List[T]) Load(tail *store.Tail, name string) (whole, added []T, err error) {
	n.tail, n.name = tail, name
	for err = Load(tail, name, &whole); err == nil && tail.Note(n.addition(n.added)) != nil; n.added++ {
		var items []T
		err = Load(tail, n.addition(n.added), &items)
		added = append(added, items...)
	}
	return whole, added, err
}

// Add saves some items that have just entered a list of some length.
func (n *List[T]) Add(length int, whole func() []T, items ...T) {
	if length <= WholeListMax || n.added >= length/4 {
		n.Save(whole())
		return
	}
	Save(n.tail, n.addition(n.added), items)
	n.added++
}

func (n *List[T]) Save(whole []T) {
	for Save(n.tail, n.name, whole); n.added > 0; {
		n.added--
		n.tail.DropNote(n.addition(n.added))
	}
}
