// Package ledger is the row store: it holds an Entry for every ids.Key. An entry is a fixed Record, and
// the few parts of varying length that only some keys have.
//
// A season has tens of millions of entries, so most take 12 bytes (rows.go), in an arena that the garbage collector
// need not look at (arena.go). Each is changed in its place, so a commit costs the few lines of the cache that it
// touches. journal/a-flat-ledger.md has the figures.
//
// Most writes leave nothing live: an amend, a cancel, a rejection, a booking that has been cancelled. Their ids stay
// taken for ever, but are seldom asked about. So such "dead" entries go to the spill file, a chunk of keys at a time (spill.go).
//
// Invariants:
//
//  1. Spilling changes no answer. Memory still says which keys are spilled, so neither a new id nor a booking that holds
//     slots ever takes a look at the file.
//  2. A fork and its source never see each other's later changes. They share memory until one of them writes there.
//  3. Between Open and Close, changes to the two open entries are not in their rows yet. Scans, forks and spilling need
//     a ledger that is closed.
package ledger
