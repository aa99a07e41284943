// Package state holds what writes have left behind: the fleet, its calendars, and what became
// of every id. It knows a few kinds of Effect, and no operation. Package booking reads the
// state and decides on a Result, and this package carries out that result's effects.
//
// Tables are the committed state. An Overlay holds tentative writes over them, and can undo
// those. Each keeps rows in its own way, and everything else is written once for both: the
// effects in effect.go, the queries in reader.go, and searches in search.go.
//
// There are millions of ids, so the tables are packed. ids.go gives each id a key, ledger.go
// keeps a record for each key, fleet.go has the resources, and calendar.go has their claims.
// follow.go applies commits from numbers, which numbered.go and dictionary.go define.
// The few holds and service windows are plain rows, in hold.go and service.go.
// What is left of writes that hold nothing goes out of memory; see ledger_spill.go.
// A season ends in archive.go, and base.go has what is left of it.
//
// booking.go has the rows that results state, and order.go the order of one author's edits.
// board.go keeps notices of what owners have been answered, from which changes.go lists what they may not know.
// upgrade.go reads the results of earlier releases.
package state
