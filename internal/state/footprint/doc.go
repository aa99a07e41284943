// Package footprint records what a write has read and changed, so that its result can be used again without running the rules.
//
// Two callers rest on it. A view that is rebuilt after some commits keeps each waiting write's result unless something that
// it read has changed (journal/precedents.md). And the primary guesses at results on several cores, and applies each guess
// on the same condition.
//
// A Trace collects the Touches of the write at hand, and ends in a Step or a Guess. A Drift collects what has changed
// since, and says whether that spares either.
//
// Only the rows that change all the time are told apart: those of an id, the slots of a resource, and what its puts set.
// A change to any other row counts as a change to everything, so reading one need not be noted.
//
// Invariants:
//
//  1. A Drift may say that a write is affected when it is not, and never the reverse.
//  2. Every list has a ceiling, beyond which it stands for everything. So does the zero Step, and the zero Guess.
package footprint
