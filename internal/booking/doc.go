// Package booking holds the rules of Emberline: the dependency checks and merge procedures that turn a Request into a
// schema.Result. It is the only code that knows what an operation means, and it also judges the request's author.
//
//  1. It changes nothing itself. A result lists effects, and package state carries them out.
//  2. A result depends on the state, the write and the time of its commit alone, never on a replica's clock, chance, a cache,
//     map order or the machine's floating point. So replicas that decide the same writes in the same order agree.
//  3. The answer that a write is given is the one that its copy records, so the log says what each crew was told.
//  4. The rules for time that is over are frozen. Pay comes from package timesheet, which no rule reads.
//
// Start at Rules.Decide in rules.go. The other files go by job:
//
//	a request's form       request, operation, row, fields, level, validate, shown, spelling, sending
//	the operations         book, fleet, hold, register, archive, admin, seen, told, plan*
//	finding slots          merge, search, place, duty, divert, and package condition for CEL
//	holds and covers       hold*, cover, keepers
//	answers and retries    offer, ticket, contradict, explain
//	the order of edits     order, version, stranded
//	time that is over      time, past*, overtaken, history, recall
//	telling crews          tell*, by the rule of package changes
//	unfilled requests      unfilled, rival, lost_part
//	passing a backlog      urgent, passed, backlog_index, depend
//
// Those jobs all read and write the private fields of a Request or a merge, which is why they share a package.
package booking
