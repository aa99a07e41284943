// Package schema defines the values that replicas store, sign and send each other, and how each is encoded.
// It holds no state and decides nothing: package booking makes a Result, and package state applies it.
//
// Start with result.go. A Result says what became of one write, and lists its Effects (effect.go). The other
// files have what effects are made of:
//
//	booking.go     a booking's Row, and its labels
//	slot.go        a resource during a window of time (time.go)
//	resource.go    a unit of the fleet
//	notice.go      the answers that an owner has been given about a booking
//	request.go     what a request still needs
//	order.go       the order of one author's edits
//	hold.go        resources that are set aside for a site
//	author.go      who made a write; revocation.go says who may no longer
//	id.go          the forms of a write's id
//
// Invariants:
//
//  1. A value has exactly one encoding, called its row (row.go), and a reader accepts no other. So rows can be
//     hashed, and can be rebuilt from a shorter encoding on the wire.
//  2. Rows are signed and stay in the log for ever, so no number or layout here may change. A new field is a new
//     attribute or a new kind of effect. old.go has the effects that only earlier releases made.
//  3. A RowReader takes any bytes. Its work is bounded by their length, and it fails rather than panics.
package schema
