/*
 * Raft with voters whose disks go back in time, and the recovery rule of
 * internal/commit/recovery.go. README.md explains the abstractions; check.sh runs it.
 *
 * Bounds:  VOTERS, TERMS, ENTRIES, RESTARTS (0: any number), FORGETFUL (at one moment),
 *          UNSYNCED (1: candidates and leaders send before their own disk has synced)
 *          STAGED (1: only one family of long schedules, see MAY_RESTART)
 *          CHANGES (of the roster), FOUNDERS (how many of the VOTERS the first roster has)
 *          SWAPS (1: each change gives a learner the seat of a voter)
 *          LOST (1: any minority may be declared lost at any time, whether or not it is)
 *          CLEAN (1: a witness may vouch for a clean stop, as in clean.pml; the code has no such rule)
 * Rule:    WITHOUT names the part to leave out.
 */

#define NOTHING        0
#define RECOVERY       1  /* the whole rule */
#define FLOOR_TERM     2  /* start in the floor's term at least */
#define LATER_TERMS    3  /* vote only in later terms */
#define VOTE_FLOOR     4  /* vote only for a log at or above the floor */
#define CAMPAIGN_FLOOR 5  /* campaign only once the floor is held */
#define NEW_TERM       6  /* force a new term if the leader's match index is wrong */
#define EVERY_ANSWER   7  /* hear every other voter, not just enough for a majority */
#define SECOND_ROUND   8  /* hear them twice, from the same incarnations */
#define FRESH_MARKER   9  /* the leader's committed entry was made after the poll */
#define MARKER         10 /* a committed entry, not just a round of heartbeats */
#define KEPT_ROSTER    11 /* keep the roster apart from the disk */
#define SAME_ROSTER    12 /* count only the answers of those who know the same roster */
#define KEEPING_FIRST  13 /* nobody counts by a roster before a voter has kept it */
#define OLD_CHECK      14 /* lost voters are excused only if no remaining one has an old disk */
#define ONCE           15 /* clean.pml: a witness vouches only once */
#define SEEN_POLL      16 /* and not after a poll from that voter */
#define SEEN_MARKER    17 /* nor after it has taken an entry from a leader */
#define BOTH_ROSTERS   18 /* a quorum is also one of a later roster in the log; only SWAPS needs that */

#ifndef WITHOUT
#define WITHOUT NOTHING
#endif
#ifndef FORGETFUL
#define FORGETFUL ((VOTERS - 1) / 2)
#endif
#ifndef UNSYNCED
#define UNSYNCED 0
#endif

#ifndef STAGED
#define STAGED 0
#endif

#ifndef LOST
#define LOST 0
#endif

#ifndef SWAPS
#define SWAPS 0
#endif

#ifndef CLEAN
#define CLEAN 0
#endif

#ifndef CHANGES
#define CHANGES 0
#endif
#ifndef FOUNDERS
#define FOUNDERS VOTERS
#endif

#define MAJORITY (VOTERS / 2 + 1)
#define BIT(v)   (1 << (v))
#define IN(set, v) (((set) >> (v)) & 1)
#define SIZE(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4))

/*
 * Entries form a tree, and a log is the number of its last entry. Entry 0 is the empty
 * log. An entry's number is higher than those of all entries made before it.
 */
typedef Entry {
	byte term;
	byte index;
	byte prefix; /* the set of entries up to and including this one */
	byte acks;   /* the voters that its leader believes to hold it */
	bool committed; /* by its own leader */
	/* Of the last roster up to here: */
	byte voters, removed, epoch;
	byte roster, earlier /* its entry, and that of the one before */
}

#define HOLDS(log, e) ((e) == 0 || IN(entry[log].prefix, e))
#define POSITION(e)   (entry[e].term * 16 + entry[e].index)

#define FOLLOWER   0
#define RECOVERING 1
#define CANDIDATE  2
#define LEADER     3

typedef Voter {
	byte role;
	byte term = 1;
	byte log;
	bool voted = true;
	byte diskTerm = 1;
	byte diskLog;
	bool forgetful; /* has lost synced state and does not hold a floor yet */
	byte floor;     /* 0 once held */
	byte made;      /* how many entries there were when it restarted */
	byte pollTerm;  /* the highest of the answers so far */
	byte pollLog;
	byte known;     /* the newest committed roster that it has heard of */
	byte counts;    /* the roster by which a candidate or leader counts */
	byte heard      /* the voters that gave a candidate their vote, or a poller their answer */
}

Entry entry[ENTRIES + 1];
Voter voter[VOTERS];
byte entries, restarts, forgetfuls;
byte topTerm = 1; /* the highest that any voter has been in */
byte history; /* the longest log that anybody has committed */

byte oldTerm, oldLog; /* choices within one step; zero between steps */
hidden byte i, j, n, match, spare;

inline endPoll(v) {
	voter[v].heard = 0;
	voter[v].pollTerm = 0;
	voter[v].pollLog = 0
}

#include "roster.pml"

#if CLEAN
#include "clean.pml"
#else
#define onRestart(v)      skip
#define onPoll(w, v)      skip
#define onEntry(w)        skip
#define onMarker(e, v)    skip
#define onExtend(e, l)    skip
#define onOtherFolder(v)  skip
#define SPARES_WITNESS(v) true
#define CLEAN_STEPS
#endif

/* Where a fork is expected, the search must not end at a lesser fault. */
#define SOUND (WITHOUT == NOTHING && FORGETFUL < MAJORITY && !(CLEAN && LOST && !SPARING))

inline commit(e) {
	if
	:: HOLDS(e, history) -> history = e
	:: else -> assert(HOLDS(history, e)) /* FORK */
	fi
}

/* Leaves in match the last of its own entries that leader l believes f to hold. */
inline findMatch(l, f) {
	match = 0;
	for (j : 1 .. entries) {
		if
		:: HOLDS(voter[l].log, j) && IN(entry[j].acks, f) && entry[j].term == voter[l].term -> match = j
		:: else
		fi
	}
}

inline recount(l) {
	for (j : 1 .. entries) {
		if
		:: HOLDS(voter[l].log, j) && entry[j].term == voter[l].term && QUORUM_FOR(l, entry[j].acks) ->
			entry[j].committed = true;
			commit(j)
		:: else
		fi
	}
}

inline acknowledge(l, f, last) {
	for (j : 1 .. entries) {
		if
		:: HOLDS(last, j) && entry[j].term == voter[l].term -> entry[j].acks = entry[j].acks | BIT(f)
		:: else
		fi
	}
	recount(l)
}

inline sync(v) {
	voter[v].diskTerm = voter[v].term;
	voter[v].diskLog = voter[v].log;
	if
	:: voter[v].role == CANDIDATE -> voter[v].heard = voter[v].heard | BIT(v)
	:: voter[v].role == LEADER -> acknowledge(v, v, voter[v].log)
	:: else
	fi
}

inline syncSoon(v) {
	if
	:: !UNSYNCED -> sync(v)
	:: else
	fi
}

/* Only forgets what can no longer matter, to keep the number of states down. */
inline resign(v) {
	for (j : 1 .. entries) {
		if
		:: voter[v].role == LEADER && HOLDS(voter[v].log, j) && entry[j].term == voter[v].term -> entry[j].acks = 0
		:: else
		fi
	}
	if
	:: voter[v].role == CANDIDATE -> voter[v].heard = 0
	:: else
	fi;
	voter[v].counts = 0;
	voter[v].role = FOLLOWER
}

inline follow(v, newTerm) {
	resign(v);
	voter[v].voted = voter[v].voted && voter[v].term == newTerm;
	voter[v].term = newTerm
}

inline extend(l) {
	entries++;
	entry[entries].term = voter[l].term;
	entry[entries].index = entry[voter[l].log].index + 1;
	entry[entries].prefix = entry[voter[l].log].prefix | BIT(entries);
	inheritRoster(entries, voter[l].log);
	onExtend(entries, l);
	voter[l].log = entries
}

inline append(l) {
	extend(l);
	syncSoon(l)
}

inline noteFloorHeld(v) {
	if
	:: POSITION(voter[v].log) >= POSITION(voter[v].floor) ->
		voter[v].floor = 0;
		forgetfuls = forgetfuls - voter[v].forgetful;
		voter[v].forgetful = false;
		endPoll(v)
	:: else
	fi
}

inline restart(v) {
	restarts = (RESTARTS -> restarts + 1 : 0);
	resign(v);
	endPoll(v);
	onRestart(v);
	voter[v].term = voter[v].diskTerm;
	voter[v].log = voter[v].diskLog;
	voter[v].floor = 0;
#if WITHOUT != RECOVERY
	voter[v].role = RECOVERING;
	voter[v].voted = false;
	voter[v].made = entries;
#endif
#if WITHOUT != SECOND_ROUND
	/* A second round that has yet to hear v will meet a new incarnation, and not count. */
	for (i : 0 .. VOTERS - 1) {
		if
		:: voter[i].role < CANDIDATE && !IN(voter[i].heard, v) -> endPoll(i)
		:: else
		fi
	}
#endif
	skip
}

inline join(v, floorTerm, floorLog) {
	onOtherFolder(v);
	voter[v].floor = floorLog;
	if
	:: WITHOUT != FLOOR_TERM && floorTerm > voter[v].term -> voter[v].term = floorTerm
	:: else
	fi;
	voter[v].voted = (WITHOUT != LATER_TERMS);
	voter[v].role = FOLLOWER;
	voter[v].made = 0;
	for (i : 0 .. VOTERS - 1) {
		if
		:: WITHOUT != NEW_TERM && voter[i].role == LEADER && voter[i].term == floorTerm && voter[v].term <= floorTerm ->
			findMatch(i, v);
			if
			:: !HOLDS(voter[v].log, match) ->
				voter[v].term = floorTerm + 1;
				voter[v].voted = false;
				topTerm = (floorTerm == topTerm -> topTerm + 1 : topTerm)
			:: else
			fi
		:: else
		fi
	}
	sync(v);
	endPoll(v);
	noteFloorHeld(v)
}

#include "symmetry.pml"

#define me voter[self]
#if STAGED
/*
 * Voters 0, 1 and 2 commit one entry. Then 1, 2 and 0 are wiped in turn, and an election
 * may follow each of the last two. Until the end, 3 and 4 get no entries.
 */
#define MAY_RESTART  (restarts < RESTARTS && history != 0 && self == (restarts + 1) % 3)
#define MAY_CAMPAIGN (restarts == 2 && self == 0 || restarts == 3 && self == 1)
#define MAY_APPEND   (entries == 0)
#define MAY_FOLLOW   (self < 3 || restarts == 3)
#else
#define MAY_RESTART  (RESTARTS == 0 || restarts < RESTARTS)
#define MAY_CAMPAIGN true
#define MAY_APPEND   true
#define MAY_FOLLOW   true
#endif

#if CHANGES
#define MAY_FORGET ALL_BEAR(FORGETFULS | BIT(self))
#include "changes.pml"
#else
#define MAY_FORGET (me.forgetful || forgetfuls < FORGETFUL)
#endif

/* What a voter does by itself. */
proctype alone(byte self) {
end:
	do
	:: atomic { MAY_CAMPAIGN && me.role != RECOVERING && me.term < TERMS && entries < ENTRIES &&
		(me.floor == 0 || WITHOUT == CAMPAIGN_FLOOR) && IN(ROSTER(me.known), self) ->
		/* It may have heard of any term in the meantime. */
		select (oldTerm : me.term .. (topTerm < TERMS -> topTerm : TERMS - 1));
		d_step {
			follow(self, oldTerm + 1);
			topTerm = (me.term > topTerm -> me.term : topTerm);
			endPoll(self);
			me.role = CANDIDATE;
			me.counts = me.known;
			me.voted = true;
			syncSoon(self);
			printf("%d campaigns in term %d\n", self, me.term);
			oldTerm = 0;
			sortVoters()
		}
	}
	:: d_step { me.role == CANDIDATE && QUORUM_FOR(self, me.heard) && entries < ENTRIES ->
#if SOUND
		for (j : 1 .. entries) { assert(entry[j].term != me.term) } /* one leader a term */
#endif
		me.heard = 0;
		me.role = LEADER;
		append(self);
		printf("%d wins and makes entry %d\n", self, entries);
		sortVoters()
	}
	:: d_step { MAY_APPEND && me.role == LEADER && entries < ENTRIES ->
		append(self);
		printf("%d makes entry %d\n", self, entries);
		sortVoters()
	}
	:: d_step { me.diskTerm != me.term || me.diskLog != me.log ->
		sync(self);
		printf("%d syncs\n", self);
		sortVoters()
	}
	:: d_step { MAY_RESTART && !STAGED ->
		restart(self);
		printf("%d restarts\n", self);
		sortVoters()
	}
	:: atomic { MAY_RESTART && MAY_FORGET ->
		/* Any log that there has been up to its term, whether or not it held that one. */
		select (oldLog : 0 .. entries);
		oldLog = (entry[oldLog].term <= me.diskTerm && !STAGED -> oldLog : 0);
		select (oldTerm : (oldLog -> entry[oldLog].term : 1) .. (STAGED -> 1 : me.diskTerm));
		d_step {
			forgetfuls = forgetfuls + !me.forgetful;
			me.forgetful = true;
			me.diskTerm = oldTerm;
			me.diskLog = oldLog;
			onOtherFolder(self);
			me.voted = false;
			me.known = (WITHOUT == KEPT_ROSTER -> entry[oldLog].earlier : me.known);
			restart(self);
			printf("%d restarts from a disk with term %d and log %d\n", self, oldTerm, oldLog);
			oldTerm = 0;
			oldLog = 0;
			sortVoters()
		}
	}
	:: atomic { me.role == RECOVERING && history != 0 && WITHOUT != MARKER ->
		/* Any entry made since the restart could be the marker. */
		select (oldLog : 1 .. entries);
		d_step {
			if
			:: entry[oldLog].committed && (oldLog > me.made || WITHOUT == FRESH_MARKER) ->
				printf("%d recovers by the marker %d\n", self, oldLog);
				onMarker(oldLog, self);
				join(self, entry[oldLog].term, oldLog)
			:: else
			fi;
			oldLog = 0;
			sortVoters()
		}
	}
	od
}

#define peer voter[other]

#define HEEDS (me.role != RECOVERING && me.term <= peer.term && IN_GROUP(self, other))
#define WITNESSES (ROSTER(me.known) & ~BIT(self))
/*
 * Those who have not answered are declared lost, as in internal/commit/loss.go. That binds
 * nobody else: they may be alive, and other voters may be told that others are lost.
 */
#define REMAINING (me.heard | BIT(self))
#define EXCUSED   (LOST && SPARES_WITNESS(self) && IN(ROSTER(me.known), self) && QUORUM(REMAINING, me.known) && (WITHOUT == OLD_CHECK || (FORGETFULS & REMAINING) == 0))
#define ANSWERED  (WITHOUT == EVERY_ANSWER -> SIZE(me.heard) >= MAJORITY - 1 : me.heard == WITNESSES || EXCUSED)
#define CONFIRMS(v) ((v) < VOTERS && voter[(v) % VOTERS].role != RECOVERING && voter[(v) % VOTERS].term <= peer.term)

/* What a voter does on hearing from one other. */
proctype hear(byte self, other) {
end:
	do
	:: d_step { peer.role == CANDIDATE && entries < ENTRIES && HEEDS && (me.term < peer.term || !me.voted) &&
		POSITION(peer.log) >= POSITION(me.log) && (!NEWER(peer.counts, me.known) || WITHOUT == KEEPING_FIRST) &&
		(POSITION(peer.log) >= POSITION(me.floor) || WITHOUT == VOTE_FLOOR) ->
		follow(self, peer.term);
		me.voted = true;
		sync(self);
		peer.heard = peer.heard | BIT(self);
		printf("%d votes for %d\n", self, other);
		sortVoters()
	}
	:: atomic { MAY_FOLLOW && peer.role == LEADER && HEEDS ->
		/* The leader's log up to any entry. */
		select (oldLog : 1 .. peer.log);
		d_step {
			findMatch(other, self);
#if SOUND
			assert(HOLDS(me.log, match)); /* else the library panics */
#endif
			if
			:: !HOLDS(me.log, match) ->
				/* A heartbeat commits up to the match index, unseen. */
				for (i : 1 .. entries) {
					if
					:: entry[match].committed && HOLDS(me.log, i) && entry[i].index == entry[match].index ->
						printf("%d commits entry %d on a heartbeat from %d\n", self, i, other);
						commit(i)
					:: else
					fi
				}
			:: HOLDS(me.log, match) && HOLDS(peer.log, oldLog) ->
				follow(self, peer.term);
				me.log = (HOLDS(me.log, oldLog) -> me.log : oldLog);
				learn(self, entry[me.log].earlier); /* an append tells of the commit index */
				sync(self);
				noteFloorHeld(self);
				onEntry(self);
				printf("%d takes log %d from %d\n", self, oldLog, other);
				acknowledge(other, self, oldLog)
			:: else
			fi;
			oldLog = 0;
			sortVoters()
		}
	}
	:: d_step { (me.role == RECOVERING || me.role == FOLLOWER && me.floor != 0 && !STAGED) && IN(WITNESSES & ~me.heard, other) &&
		(me.known == peer.known || WITHOUT == SAME_ROSTER) ->
		me.heard = me.heard | BIT(other);
		onPoll(other, self);
		me.pollTerm = (me.role == RECOVERING && peer.term >= me.term && peer.term > me.pollTerm -> peer.term : me.pollTerm);
		me.pollLog = ((me.role != RECOVERING || POSITION(peer.log) > POSITION(me.log)) &&
			POSITION(peer.log) > POSITION(me.pollLog) -> peer.log : me.pollLog);
		printf("%d is answered by %d: term %d, log %d\n", self, other, peer.term, peer.log);
		sortVoters()
	}
	:: d_step { me.role < CANDIDATE && ANSWERED && IN(me.heard, other) ->
#if LOST
		if
		:: me.heard != WITNESSES -> printf("%d does without those that are declared lost\n", self)
		:: else
		fi;
#endif
		printf("%d takes the floor %d from its answers\n", self, me.pollLog);
		if
		:: me.role == RECOVERING -> join(self, me.pollTerm, me.pollLog)
		:: else -> me.floor = me.pollLog; endPoll(self); noteFloorHeld(self)
		fi;
		sortVoters()
	}
	CLEAN_STEPS
#if WITHOUT == MARKER
	:: d_step { me.role == RECOVERING && peer.role == LEADER && (peer.log == 0 || entry[peer.log].committed) &&
		CONFIRMS(0) + CONFIRMS(1) + CONFIRMS(2) + CONFIRMS(3) + CONFIRMS(4) >= MAJORITY ->
		printf("%d recovers from %d, which a majority has just confirmed\n", self, other);
		join(self, peer.term, peer.log);
		sortVoters()
	}
#endif
	od
}

/* Voter 0 leads term 1, and nothing has been committed. */
init {
	byte a, b;
	atomic {
		voter[0].role = LEADER;
		entry[0].voters = BIT(FOUNDERS) - 1;
		for (a : 0 .. VOTERS - 1) {
			run alone(a);
#if CHANGES
			run adopt(a);
#endif
			for (b : 0 .. VOTERS - 1) {
#if CHANGES
				run change(a, b);
#endif
				if
				:: a != b -> run hear(a, b)
				:: else
				fi
			}
		}
	}
}
