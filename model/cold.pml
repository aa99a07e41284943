/*
 * The rules of internal/commit/cold.go. README.md explains the abstractions; check.sh runs it.
 *
 * Any of three voters may be put back to any earlier log, at any time and unnoticed. Two sites take commits from
 * the voters and from each other, and are heard one at a time. Raft is taken as given: two voters commit in one step.
 * It is a fork if a commit gets a number that a voter or a site still holds.
 *
 * Bounds:  ENTRIES, RESTARTS (restarts of the program, reboots and snapshots together)
 *          LOST (1: voter 2 may be destroyed, and is then declared lost)
 * Rule:    WITHOUT names the part to leave out.
 */

#define NOTHING    0
#define EVERY_SITE 1 /* cold voters that suffice need both sites, and not just one */
#define COMPARING  2 /* a voter whose log is behind its counter is cold */
#define MISSING    3 /* so is one that has no counter */
#define NO_COUNTER 4 /* a cold voter keeps none */
#define UNTIL_HELD 5 /* it is cold until its log has reached its floor */
#define ANEW       6 /* what the sites have said is void once another voter starts cold, or is lost */
#define LOST_COLD  7 /* a voter that is declared lost counts as cold */
#define ALL_JUDGE  8 /* a voter whose log is not the latest judges the sites' commits too, by that one */

#ifndef LOST
#define LOST 0
#endif

#define NONE       255
#define IN(set, v) (((set) >> (v)) & 1)
#define MOST(set)  ((set) == 3 || (set) >= 5)
#define MAX(a, b)  ((a) > (b) -> (a) : (b))
#define LATEST     MAX(MAX(log[0], log[1]), log[2])

byte log[3], floor[3], counter[3], site[2];
byte shown[6] = NONE; /* by voter and site */
byte joined = 7, cold, lost, history, faults;
hidden byte i, suspects, limit;

/* What nobody holds any more can't be told from what never was. */
inline forget() { limit = LATEST; limit = MAX(limit, MAX(site[0], site[1])); history = (history < limit -> history : limit) }

inline keep(v) {
	cold = (log[v] >= floor[v] && IN(joined, v) || WITHOUT == UNTIL_HELD && IN(joined, v) -> cold & ~(1 << v) : cold);
	counter[v] = (IN(cold, v) && WITHOUT != NO_COUNTER -> NONE : log[v])
}

inline void(due) {
	for (i : 0 .. 5) { shown[i] = (due && WITHOUT != ANEW -> NONE : shown[i]) }
	skip
}

inline start(v) {
	faults++;
	forget();
	joined = joined & ~(1 << v);
	floor[v] = 0;
	if
	:: counter[v] == NONE && WITHOUT != MISSING || counter[v] != NONE && log[v] < counter[v] && WITHOUT != COMPARING -> cold = cold | 1 << v
	:: else -> cold = cold & ~(1 << v)
	fi;
	shown[2 * v] = NONE; shown[2 * v + 1] = NONE;
	void(IN(cold, v));
	keep(v)
}

#define CLEARED(v, s) (shown[2 * v + s] != NONE && (shown[2 * v + s] <= LATEST || WITHOUT == ALL_JUDGE && log[v] < LATEST))

inline poll(v) {
	suspects = (WITHOUT == LOST_COLD -> cold : cold | lost);
	if
	:: !MOST(suspects) || CLEARED(v, 0) && (CLEARED(v, 1) || WITHOUT == EVERY_SITE) ->
		joined = joined | 1 << v;
		floor[v] = LATEST;
		shown[2 * v] = NONE; shown[2 * v + 1] = NONE;
		keep(v)
	:: else
	fi
}

#define MAY_LEAD(v, w) (IN(joined, v) && IN(joined, w) && log[v] >= MAX(log[w], MAX(floor[v], floor[w])) && history < ENTRIES)

inline commit(v, w) {
	assert(log[v] == history); /* FORK */
	history++;
	log[v] = history; log[w] = history;
	keep(v); keep(w)
}

#define MAY_FAIL (faults < RESTARTS && !IN(lost, v))
#define POLLS    (!IN(lost, v) && (!IN(joined, v) || log[v] < floor[v]))

proctype voter(byte v) {
end:
	do
	:: d_step { MAY_FAIL -> start(v) }
	:: d_step { MAY_FAIL -> counter[v] = NONE; start(v) }
	:: d_step { MAY_FAIL && log[v] > 0 -> log[v]--; start(v) }
	:: d_step { MAY_FAIL && log[v] > 0 -> log[v]--; counter[v] = NONE; start(v) }
	:: d_step { MAY_FAIL && log[v] > 1 -> log[v] = 0; counter[v] = NONE; start(v) }
	:: d_step { LOST && v == 2 && !lost -> lost = 4; joined = joined & 3; log[2] = 0; forget(); void(true) }
	:: d_step { POLLS -> poll(v) }
	:: d_step { POLLS && MOST(cold | lost) -> shown[2 * v] = site[0] }
	:: d_step { POLLS && MOST(cold | lost) -> shown[2 * v + 1] = site[1] }
	:: d_step { MAY_LEAD(v, (v + 1) % 3) -> commit(v, (v + 1) % 3) }
	:: d_step { MAY_LEAD(v, (v + 2) % 3) -> commit(v, (v + 2) % 3) }
	:: d_step { site[0] < log[v] -> site[0]++ }
	:: d_step { site[1] < log[v] -> site[1]++ }
	od
}

init {
	atomic { run voter(0); run voter(1); run voter(2) }
end:
	do
	:: d_step { site[0] < site[1] -> site[0]++ }
	:: d_step { site[1] < site[0] -> site[1]++ }
	od
}
