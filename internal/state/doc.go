// Package state holds what writes have left behind: the fleet, its calendars, and what became of every id.
// Package booking reads it through a Reader and decides on a schema.Result. This package carries out that
// result's effects. It knows no operation and runs no rule.
//
// Tables are the committed state. An Overlay holds tentative writes over them, and can undo those. The two differ
// only in how a row is found and replaced, which is the interface rows. Everything else is written once, on the
// type view that both embed. Start with tables.go, effect.go and reader.go.
//
// The packages below this one each own one structure, and know nothing of tables or overlays:
//
//	ids        a dense key for the id of each write
//	ledger     the row store, with an entry for each key
//	fleet      the resources, by id, kind and position
//	calendar   the claims on one resource
//	taken      what searches have found taken
//	names      numbers for owners, and for the sources of answers
//	register   incidents and duty limits
//	idfilter   the ids that an archive has left out
//	footprint  what a write has read, and whether that has changed since
//	spill      what is kept outside the heap
//
// They share intern (numbers for texts), paging (pages of lists) and tape (checkpoints).
//
// The files here go by their prefixes:
//
//	follow*    applying commits to the tables, a batch at a time
//	overlay*   tentative writes, and undoing them
//	early*     showing a result that has come ahead of the log
//	lane*      deciding writes on several cores at the primary
//	list*      the lists that clients read, and their indexes
//	request*   requests, their numbers, and what they still lack
//	order*     the order of one author's edits of a row
//	upgrade*   results and bases of earlier releases
//
// The rest are named after the rows that they change, such as booking.go, notices.go and hold.go. A season ends
// in archive.go, and base.go has what is left of it.
//
// Invariants:
//
//  1. The same results in the same order give the same answers and the same Sum at every replica. The numbers
//     that stand for ids and names differ between replicas, and never show.
//  2. No two bookings share a minute of a resource. Tables refuse a result that can't be true of them, and then
//     nothing has changed.
//  3. Tables, their forks and their overlays share memory, and even reads use scratch space. So all of them need
//     one lock, except for a fork from Detach and the lanes of a Round.
//  4. An overlay is good only until its tables change.
//  5. Whatever the rules read must show in a Footprint.
package state
