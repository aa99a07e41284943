// Package booking holds the rules of Emberline: the dependency checks and merge procedures
// that turn a Request into a state.Result. It is the only code that knows what an operation
// means. It changes nothing itself: a result lists effects, and package state carries them out.
//
// A result depends on the state, the write and the time of its commit alone, never on a replica's clock, chance, a cache, map
// order or the machine's floating point. So every replica that decides the same writes in the
// same order reaches the same results.
//
// The rules also judge a request's author: its rights, whose booking it names, and whether
// its token or replica has been revoked.
//
// Start at Rules.Decide in rules.go. operation.go lists the operations, each of which is one small
// type. Books and amends find slots in merge.go and search.go, within the holds of hold.go, and
// package condition evaluates the CEL conditions of searches and plans. row.go encodes requests.
// plan.go and the files beside it are for a write with several steps.
// offer.go is how a replica answers a write, and ticket.go how a retry is decided like its first copy.
// order.go keeps an author's earlier edit from undoing a later one. tell.go and seen.go record what owners were answered.
package booking
