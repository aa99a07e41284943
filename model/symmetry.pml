/*
 * Voters are interchangeable, so renumbering them after each step changes no outcome and
 * merges up to VOTERS! states into one. Define NAMED to keep their numbers, for a trail
 * that can be read.
 */

hidden int key[VOTERS], spareKey;

/* Any key would be sound. The more voters it tells apart, the more states merge. */
inline rank(v) {
	key[v] = ((((voter[v].role * 5 + voter[v].term) * 5 + voter[v].log) * 2 + voter[v].voted) * 2 + voter[v].forgetful) * 5 + voter[v].floor;
	key[v] = ((key[v] * 5 + voter[v].made) * 5 + voter[v].pollLog) * 5 + SIZE(voter[v].heard);
	for (j : 1 .. entries) { key[v] = key[v] * 2 + IN(entry[j].acks, v) }
	key[v] = key[v] * 32;
#if CHANGES
	for (j : 0 .. entries) { key[v] = key[v] ^ (IN(ROSTER(j), v) << (26 + j)) }
	key[v] = key[v] + 7 * voter[v].known;
#endif
	for (j : 0 .. VOTERS - 1) { key[v] = key[v] + IN(voter[j].heard, v) * (1 + voter[j].role * voter[j].term) }
}

/* Exchanges voters n and n+1 in a set. */
#define EXCHANGED(set) (IN(set, n) == IN(set, n + 1) -> (set) : (set) ^ (3 << n))

#define SWAP(field) spare = voter[n].field; voter[n].field = voter[n + 1].field; voter[n + 1].field = spare

inline sortVoters() {
#if !defined(NAMED) && !STAGED && !CLEAN
	for (i : 0 .. VOTERS - 1) { rank(i) }
	n = 0;
	do
	:: n == VOTERS - 1 -> break
	:: n < VOTERS - 1 && key[n] >= key[n + 1] -> n++
	:: else ->
		spareKey = key[n]; key[n] = key[n + 1]; key[n + 1] = spareKey;
		SWAP(role); SWAP(term); SWAP(log); SWAP(voted); SWAP(diskTerm); SWAP(diskLog);
		SWAP(forgetful); SWAP(floor); SWAP(made); SWAP(pollTerm); SWAP(pollLog); SWAP(heard); SWAP(known); SWAP(counts);
		for (j : 0 .. VOTERS - 1) { voter[j].heard = EXCHANGED(voter[j].heard) }
		for (j : 1 .. entries) { entry[j].acks = EXCHANGED(entry[j].acks) }
		for (j : 0 .. entries) { entry[j].voters = EXCHANGED(entry[j].voters); entry[j].removed = EXCHANGED(entry[j].removed) }
		n = (n > 0 -> n - 1 : 0)
	od;
#endif
	skip
}
