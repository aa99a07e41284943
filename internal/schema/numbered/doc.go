// Package numbered is the compact form of the log: commits with small numbers in the place of the names that they repeat.
// Tables apply commits in this form, and a camp stores them and passes them on in it. journal/a-log-of-numbers.md has the figures.
//
// A Numberer turns results into Commits, and keeps the Dictionary that their numbers refer to. Nearly all results begin with
// the row of one booking or resource, and that and its order are taken apart. Whatever else a result has stays text.
// rows.go stores Commits as bytes, and texts.go spells them out again.
//
// Invariants:
//
//  1. Commits spell out to exactly the texts from which they were made. The log's digest is over those texts.
//  2. No signature covers the numbers. So ReadRows and AddFields accept nothing that would spell out to another meaning
//     than its numbers have.
//  3. Whoever numbers commits has dictionaries of its own, so no two replicas have to agree on any number.
package numbered
