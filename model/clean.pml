/*
 * A design for commit-3 that was NOT built: README.md says why. It is for three voters.
 *
 * A voter that stops cleanly leaves a token in its folder, and in the memory of one witness. After its
 * next start that witness alone may vouch for it, once. The witness forgets the token when it restarts,
 * and at any sign that the voter may have come back without it: a poll, or an entry that could be a marker.
 *
 * SPARING (1: a voter with a token in its folder refuses to declare that token's witness lost)
 */

#ifndef SPARING
#define SPARING 0
#endif

/* A token is the number of the restart that made it. The folder of that moment may have been copied. */
typedef Stop {
	byte voter, witness;
	byte term, log;
	bool remembered
}

Stop stop[RESTARTS + 1];
byte token[VOTERS]; /* in each folder; zero if none */
byte maker[ENTRIES + 1];
hidden byte t;

#define SPARES_WITNESS(v) (!SPARING || token[v] == 0 || IN(voter[v].heard, stop[token[v]].witness))

/* Witness w forgets the tokens of a set of voters. */
inline forget(w, set) {
	for (t : 1 .. RESTARTS) {
		stop[t].remembered = stop[t].remembered && !(stop[t].witness == w && IN(set, stop[t].voter))
	}
}

inline onRestart(v)     { forget(v, 7) }
inline onPoll(w, v)     { forget(w, (WITHOUT == SEEN_POLL -> 0 : BIT(v))) }
inline onEntry(w)       { forget(w, (WITHOUT == SEEN_MARKER -> 0 : 7)) }
inline onMarker(e, v)   { onPoll(maker[e], v) }
inline onExtend(e, l)   { maker[e] = l }
inline onOtherFolder(v) { token[v] = 0 } /* or it has joined, and erased the token first */

/* What a voter does with a witness. The witness confirms a token before the voter stops. */
#define CLEAN_STEPS \
	:: d_step { MAY_RESTART && me.role != RECOVERING && me.floor == 0 -> \
		sync(self); \
		restart(self); \
		token[self] = restarts; \
		stop[restarts].voter = self; \
		stop[restarts].witness = other; \
		stop[restarts].term = me.term; \
		stop[restarts].log = me.log; \
		stop[restarts].remembered = true; \
		printf("%d stops cleanly, with %d as its witness, and is copied\n", self, other) \
	} \
	:: d_step { me.role == RECOVERING && stop[token[self]].remembered && stop[token[self]].witness == other -> \
		stop[token[self]].remembered = (WITHOUT == ONCE); \
		token[self] = 0; \
		me.role = FOLLOWER; \
		me.voted = true; \
		me.made = 0; \
		endPoll(self); \
		printf("%d is vouched for by %d\n", self, other) \
	} \
	:: atomic { MAY_RESTART && MAY_FORGET && restarts > 0 -> \
		select (oldLog : 1 .. restarts); \
		d_step { \
			if \
			:: stop[oldLog].term != 0 && stop[oldLog].voter == self && stop[oldLog].witness == other -> \
				forgetfuls = forgetfuls + !me.forgetful; \
				me.forgetful = true; \
				me.diskTerm = stop[oldLog].term; \
				me.diskLog = stop[oldLog].log; \
				restart(self); \
				token[self] = oldLog; \
				printf("%d restarts from the copy of its clean stop\n", self) \
			:: else \
			fi; \
			oldLog = 0 \
		} \
	}
