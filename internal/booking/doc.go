// Package booking holds the rules of Emberline: the fleet, its calendars, and the dependency
// checks and merge procedures that turn a Request into a Verdict.
//
// It knows nothing of logs or replicas. A verdict depends on the state and the request
// alone, never on a clock, chance, map order or the machine's floating point, so every
// replica that executes the same writes in the same order reaches the same verdicts.
//
// The rules also judge a request's Author: its rights, whose booking it names, and whether
// its token or replica has been revoked.
//
// Requests and verdicts travel as compact canonical strings, called rows. A State either
// executes a request in place, which can be undone, or applies the verdict that the
// primary recorded for it, for which the trimmed pair is enough (see Trimmer). A Layer
// keeps tentative writes over a State, and runs again only those that a change touches.
//
// Executing starts in state.go, and goes through judge.go and merge.go. Applying is in
// apply.go, and bulk.go does the same for a whole history. A State has four tables: ids.go
// gives each id a key, ledger.go keeps a record for each key, fleet.go has the resources,
// and calendar.go their holds.
package booking
