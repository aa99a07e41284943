/*
 * Changes of the roster, as in internal/commit/membership.go. Every machine that is neither
 * a voter nor removed is a learner. A roster is named by the entry that holds it; entry 0
 * holds the first.
 */

#define ROSTER(e)      entry[e].voters
#define NEWER(a, b)    (entry[a].epoch > entry[b].epoch)
#define QUORUM(set, r) (2 * SIZE((set) & ROSTER(r)) > SIZE(ROSTER(r)))
#define QUORUM_FOR(v, set) (QUORUM(set, voter[v].counts) && \
	(!SWAPS || WITHOUT == BOTH_ROSTERS || !NEWER(voter[v].log, voter[v].counts) || QUORUM(set, voter[v].log)))
#define IS_ROSTER(e)   (entry[e].roster == (e))

/* Neither has been removed, as far as the first knows. */
#define IN_GROUP(v, w) ((entry[voter[v].known].removed & (BIT(v) | BIT(w))) == 0)

/* The assumption holds for the roster in force, and for any that may follow it. */
#define MINORITY(set, voters) (2 * SIZE((set) & (voters)) < SIZE(voters))
#define BEARS(set, e) ((e) > entries || NEWER(history, (e) % (ENTRIES + 1)) || MINORITY(set, ROSTER((e) % (ENTRIES + 1))))
#define ALL_BEAR(set) (BEARS(set, 0) && BEARS(set, 1) && BEARS(set, 2) && BEARS(set, 3) && BEARS(set, 4))
#define FORGETS(v)    ((v) < VOTERS && voter[(v) % VOTERS].forgetful)
#define FORGETFULS    (FORGETS(0) | FORGETS(1) << 1 | FORGETS(2) << 2 | FORGETS(3) << 3 | FORGETS(4) << 4)

/* A new entry lies under the roster of the one before it. */
inline inheritRoster(e, before) {
	entry[e].voters = entry[before].voters;
	entry[e].removed = entry[before].removed;
	entry[e].epoch = entry[before].epoch;
	entry[e].roster = entry[before].roster;
	entry[e].earlier = entry[before].earlier
}

/* The voter hears that roster r is committed, and keeps it beside its key. */
inline learn(v, r) {
	if
	:: NEWER(r, voter[v].known) ->
		voter[v].known = r;
		if
		:: voter[v].role < CANDIDATE -> endPoll(v)
		:: else
		fi
	:: else
	fi
}
