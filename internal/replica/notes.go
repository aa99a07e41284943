package replica

import (
	"encoding/json"
	"fmt"

	"emberline/internal/booking"
	"emberline/internal/release"
	"emberline/internal/store"
)

// The notes that a replica keeps beside its tentative writes. They outlive a history that is
// set aside, and reach the disk with the tail's next flush.
const (
	noteMembers  = "members"   // the directory
	noteAnchors  = "anchors"   // and its anchors
	noteKeys     = "keys"      // those that it has met
	noteRoster   = "roster"    // except at a voter, which keeps it beside its key
	noteRelayed  = "relayed"   // the roster by the word of a laptop's server
	noteInStep   = "in-step"   // see startup.inStepAtZero
	noteRefill   = "refill"    // while an old or empty folder catches up
	noteCarried  = "carried"   // by site, the commit that the last file from there stated
	noteTouch    = "touch"     // when the primary was last in reach
	noteCensus   = "census"    // at a voter
	noteLone     = "lone/"     // and a name; at a voter, see loneCensus
	noteSites    = "sites"     // at a voter; see contacts
	noteClock    = "clock"     // see clusterClock
	noteMoment   = "moment"    // see momentClock
	noteErrors   = "errors"    // see clockErrors
	noteSets     = "sets"      // and medianClock.setsThen
	noteReliance = "reliance"  // see keptReliance
	noteKeeper   = "keeper"    // see keeperBook
	noteReceipts = "receipts/" // and a number; see receiptFile
	noteSealers  = "sealers/"  // and a hash; a voter's certificate, without which saved receipts are no good
	noteRestored = "restored"  // from a restore, until the next start
	noteBackedUp = "backed-up" // at a voter; see archivist
	noteBackupAt = "backup-at" // at a voter; see health
	noteResent   = "resent"    // see resender
	noteUnhashed = "unhashed"  // at a voter; see seekHashes

	noteDispute    = "dispute" // while it calls nothing final
	noteSuccession = "succession"
	noteClaiming   = "claiming" // at a voter that is to claim its key at the next start

	// noteRevoked has the committed revocations. A replica so knows them from the moment that
	// it starts, and while it fetches a history that it has lost.
	noteRevoked    = "revoked"
	noteTurnedAway = "turned-away" // see reception
)

// loadNote decodes a note into value, which stays as it is if there is none.
func loadNote(tail *store.Tail, name string, value any) error {
	if note := tail.Note(name); note != nil {
		return json.Unmarshal(note, value)
	}
	return nil
}

func saveNote(tail *store.Tail, name string, value any) {
	note, _ := json.Marshal(value) // strings and numbers always encode
	tail.SetNote(name, note)
}

// A listNote is a list that may be too long to save for each new item. Those go into small notes beside it,
// until they are a quarter of the list. Release 0.3.1 reads only the list, so that stays whole while a rollback is possible.
type listNote[T any] struct {
	tail  *store.Tail
	name  string
	level func() release.Level // in force
	added int                  // small notes
}

// A list of up to wholeListMax items is always saved whole.
const wholeListMax = 128

func (n *listNote[T]) addition(i int) string { return fmt.Sprint(n.name, "+", i) }

// load returns the list as it was last saved whole, and what has been added.
func (n *listNote[T]) load(tail *store.Tail, name string, level func() release.Level) (whole, added []T, err error) {
	n.tail, n.name, n.level = tail, name, level
	for err = loadNote(tail, name, &whole); err == nil && tail.Note(n.addition(n.added)) != nil; n.added++ {
		var items []T
		err = loadNote(tail, n.addition(n.added), &items)
		added = append(added, items...)
	}
	return whole, added, err
}

// add saves some items that have just entered a list of some length.
func (n *listNote[T]) add(length int, whole func() []T, items ...T) {
	if length <= wholeListMax || n.added >= length/4 || n.level() < booking.AgencyLevel {
		n.save(whole())
		return
	}
	saveNote(n.tail, n.addition(n.added), items)
	n.added++
}

func (n *listNote[T]) save(whole []T) {
	for saveNote(n.tail, n.name, whole); n.added > 0; {
		n.added--
		n.tail.DropNote(n.addition(n.added))
	}
}

// NoteRestored tells the replica that will start on a tail that its history has come from a backup.
// The mark can't always tell, since it lags, and may be an old copy itself.
func NoteRestored(tail *store.Tail) {
	saveNote(tail, noteRestored, true)
	saveNote(tail, noteClaiming, true)
	var book keeperBook
	_ = loadNote(tail, noteKeeper, &book)                       // one that can't be read counts as empty
	saveNote(tail, noteKeeper, keeperBook{Relied: book.Relied}) // it may have answered and lent since, or be another machine's
	saveNote(tail, noteRefill, refillGoal{Restored: true, Unmarked: true})
}
