/*
 * The voters of one office are interchangeable, so offices.pml renumbers them after each step, as symmetry.pml
 * does for recovery.pml. With 3 + 2 voters that merges up to 12 states into one. It is off where a search
 * names voters, and with NAMED, for a trail that can be read.
 */

hidden int key[VOTERS], spare;

/* Any key would be sound. The more voters it tells apart, the more states merge. */
inline rank(v) {
	key[v] = ((voter[v].role * 4 + voter[v].term) * 4 + voter[v].log) * 4 + voter[v].known;
	key[v] = ((key[v] * 4 + voter[v].floor + voter[v].made + voter[v].counts) * 2 + voter[v].voted) * 2 + IN(forgetful, v);
	key[v] = (key[v] * 6 + SIZE(voter[v].heard)) * 4 + voter[v].camps;
	for (j : 1 .. entries) { key[v] = key[v] * 4 + 2 * IN(entry[j].acks, v) + IN(entry[j].present, v) }
	key[v] = key[v] * 32;
	for (j : 0 .. VOTERS - 1) { key[v] = key[v] + IN(voter[j].heard, v) * (SIZE(voter[j].heard) + 5 * IN(FIRST, j) + 10 * voter[j].camps) }
}

/* Exchanges voters n and n+1 in a set. */
#define EXCHANGE(set) set = (IN(set, n) == IN(set, n + 1) -> (set) : (set) ^ (3 << n))

#define TRADE(field) spare = voter[n].field; voter[n].field = voter[n + 1].field; voter[n + 1].field = spare

inline sortColleagues() {
#if !defined(NAMED) && !STORY && !DEAD && !REPLACE
	for (i : 0 .. VOTERS - 1) { rank(i) }
	n = 0;
	do
	:: n == VOTERS - 1 -> break
	:: n < VOTERS - 1 && (n + 1 == OFFICES || key[n] >= key[n + 1]) -> n++
	:: else ->
		spare = key[n]; key[n] = key[n + 1]; key[n + 1] = spare;
		TRADE(role); TRADE(term); TRADE(log); TRADE(voted); TRADE(floor); TRADE(made); TRADE(known); TRADE(counts);
		TRADE(heard); TRADE(camps); TRADE(pollTerm); TRADE(pollLog); TRADE(pollRecord); TRADE(pollRosters);
		EXCHANGE(forgetful);
		for (j : 0 .. VOTERS - 1) { EXCHANGE(voter[j].heard) }
		for (j : 1 .. entries) { EXCHANGE(entry[j].acks); EXCHANGE(entry[j].present) }
		n = (n > 0 -> n - 1 : 0)
	od;
#endif
	skip
}
