/*
 * Raft with the quorums of internal/commit/quorum: voters in two offices, and camp servers that break
 * the tie. Whole machines go back in time, with the rosters that they have kept. README.md explains
 * the abstractions; check.sh runs it.
 *
 * Bounds:  VOTERS, TERMS, ENTRIES, RESTARTS (of voters, each from any earlier state)
 *          OFFICES (how many voters the first office has; 0: each voter has a site of its own)
 *          CAMPS (honest camp servers), STOLEN (1: one more agrees to everything), WIPES (restarts of camp servers)
 *          SWAP (1: one honest server is an arbiter at a time, and a roster may name another)
 *          REPLACE (1: the last voter's key gets a second machine, while the first runs on)
 *          WITNESS (1: the rival design, in which a single camp server has a vote)
 *          STORY (the voters that each entry has present, as decimal digits from the right, or pairs of them with five voters; 0: any)
 *          TOGETHER (1: an office is absent whole or not at all)
 *          DEAD (so many of the last voters never run)
 *          STEPWISE (1: others go on between the answers to a poll; 0: a poll is one step)
 * Rule:    WITHOUT names the part to leave out.
 */

#define NOTHING      0
#define BOTH_OFFICES 1  /* a quorum of voters has one from each office */
#define BLOCKING     2  /* those who go on with the camps leave no such quorum behind */
#define OVERLAP      3  /* quorums of camps overlap in two */
#define CAMP_TERM    4  /* a camp records nothing for a leader older than its vote */
#define CAMP_LOG     5  /* and votes for no log that ends before its record */
#define BRIEFING     6  /* after a start it says nothing until a primary has briefed it */
#define FRESH_BRIEF  7  /* with an entry that was made after that start */
#define JOINT        8  /* count by every roster that may be in force */
#define COPIES       9  /* absent voters don't lower the number of copies until it takes the camps */
#define ASKING       10 /* a poll that leaves absent voters out asks the camps instead */
#define PENDING      11 /* and leaves nobody out whom a roster in an answer's log brings back */
#define KEPT_BY_ALL  12 /* a leader counts by a roster alone once a quorum has kept it */
#define SUCCESSOR    13 /* a machine that is new to its key elects nobody */
#define OWN_QUORUM   14 /* camps stand in for no voter of the roster that is being decided */
#define HEEDING      15 /* nobody follows or elects an absent voter */
#define ABSENT_ASKS  16 /* one that may be absent asks no camps */
#define CAMP_COMMIT  17 /* camps commit nothing */
#define CAMP_VOTE    18 /* a camp votes once in a term */
#define ASSUMPTION   19 /* not a part of the rule: all who go on alone may forget */
#define CAMPS_TOO    20 /* a majority that takes an absent voter needs the camps too */

#ifndef CAMPS
#define CAMPS 1
#endif
#ifndef STOLEN
#define STOLEN 1
#endif
#ifndef WIPES
#define WIPES 0
#endif
#ifndef SWAP
#define SWAP 0
#endif
#ifndef REPLACE
#define REPLACE 0
#endif
#ifndef STORY
#define STORY 0
#endif
#ifndef TOGETHER
#define TOGETHER 0
#endif
#ifndef DEAD
#define DEAD 0
#endif
#ifndef STEPWISE
#define STEPWISE REPLACE /* there an answer changes its giver */
#endif
#ifndef WITNESS
#define WITNESS 0
#endif

#define MACHINES   (VOTERS + REPLACE)
#define MAJORITY   (VOTERS / 2 + 1)
#define BIT(v)     (1 << (v))
#define IN(set, v) (((set) >> (v)) & 1)
#define SIZE(set)  (size[set])
#define ALL        (BIT(VOTERS) - 1)
#define FIRST      (BIT(OFFICES) - 1)
#define SEAT(m)    BIT((m) - (m) / VOTERS) /* the second machine sits in the last voter's */

/* Entries form a tree, as in recovery.pml. */
typedef Entry {
	byte term, index;
	byte prefix;   /* the set of entries up to and including this one */
	byte acks;     /* the voters that its leader believes to hold it */
	byte records;  /* and the camps that it believes to have recorded it */
	bool committed;
	/* Of the last roster up to here: */
	byte roster, epoch, present, arbiters
}

#define HOLDS(log, e) IN(entry[log].prefix, e)
#define POSITION(e)   (entry[e].term * 16 + entry[e].index)
#define LATER(a, b)   (POSITION(a) > POSITION(b) -> a : b)

#define FOLLOWER   0
#define RECOVERING 1
#define CANDIDATE  2
#define LEADER     3
#define UNBORN     4

typedef Voter {
	byte role;
	byte term = 1;
	byte log;
	bool voted = true;
	bool successor; /* new to its key, and has yet to follow a primary */
	bool refuses;   /* the machine that has been replaced */
	byte floor;     /* 0 once held */
	byte made;      /* how many entries there were when it restarted */
	byte known;     /* the newest decided roster that it has heard of */
	byte counts;    /* the oldest roster by which a candidate or leader counts */
	byte heard, camps; /* who gave a candidate their vote, or a poller their answer */
	byte pollTerm, pollLog, pollRecord;
	byte pollRosters /* the entries of all the logs that have answered */
}

typedef Camp {
	bool briefed = true;
	bool voted = true;
	byte term = 1;
	byte record;
	byte made
}

Entry entry[ENTRIES + 1];
Voter voter[MACHINES];
Camp camp[CAMPS + 1];
byte entries, restarts, wipes;
byte forgetful; /* a set of voters */
byte history;   /* the longest log that anybody has committed */
byte decided = 1; /* the set of rosters that have been */
bool over;      /* no fork can follow */

byte pick, pickToo; /* choices within one step; zero between steps */
hidden int tens[8];
hidden byte i, j, n, r, ok, mayAsk, size[32];

#define COPIES_IN(present) \
	(WITHOUT == COPIES -> SIZE(present) / 2 + 1 : (SIZE(present) < MAJORITY -> SIZE(present) : MAJORITY))
#define COVERS(set, office) (!(office) || (set) & (office))
#define SUFFICE(set, present) (SIZE((set) & (present)) >= COPIES_IN(present) && \
	(!OFFICES || WITHOUT == BOTH_OFFICES || COVERS(set, (present) & FIRST) && COVERS(set, (present) & ~FIRST)))
#define WHOLE(set, office) ((office) && !((office) & ~(set)))
#if WITHOUT == BLOCKING
#define BLOCK(set, present) ((set) & (present))
#elif WITHOUT == BOTH_OFFICES
#define BLOCK(set, present) (WHOLE(set, (present) & FIRST) || WHOLE(set, (present) & ~FIRST))
#else
#define BLOCK(set, present) (!SUFFICE(ALL & ~(set), present))
#endif
/* Two majorities of the voters overlap anyway, so one of those needs only a majority of the camps. */
#define CONSENT(set, among, voters) \
	(SIZE((set) & (among)) + STOLEN >= (SIZE(among) + STOLEN + (SIZE(voters) >= MAJORITY || WITHOUT == OVERLAP || WITNESS -> 2 : 3)) / 2)

/* Outside two offices, absent voters count toward that majority. */
#define TOWARD_MAJORITY(set, present) (OFFICES -> (set) & (present) : (set))

/* Whether roster r may be in force, for one who knows of roster from, and holds a set of entries. */
#define IN_FORCE(from, held) (r == (from) || entry[r].roster == r && IN(held, r) && entry[r].epoch > entry[from].epoch)

/* Leaves in ok whether some voters and camps are a quorum for machine m. */
inline count(m, voters, servers, withCamps) {
	ok = true;
	mayAsk = true;
	for (r : 0 .. entries) {
		mayAsk = mayAsk && (!IN_FORCE(voter[m].counts, entry[voter[m].log].prefix) || entry[r].present & SEAT(m) || WITHOUT == ABSENT_ASKS)
	}
	for (r : 0 .. entries) {
		ok = ok && (!IN_FORCE(voter[m].counts, (WITHOUT == JOINT -> 0 : entry[voter[m].log].prefix)) || SUFFICE(voters, entry[r].present) ||
			(withCamps) && mayAsk && BLOCK(voters, entry[r].present) && CONSENT(servers, entry[r].arbiters, TOWARD_MAJORITY(voters, entry[r].present)) ||
			WITHOUT == CAMPS_TOO && (withCamps) && SIZE(voters) >= MAJORITY)
	}
}

inline endPoll(m) {
	voter[m].heard = 0;
	voter[m].camps = 0;
	voter[m].pollTerm = 0;
	voter[m].pollLog = 0;
	voter[m].pollRecord = 0;
	voter[m].pollRosters = 0
}

inline learn(m, news) {
	if
	:: entry[news].epoch > entry[voter[m].known].epoch ->
		voter[m].known = news;
		if
		:: voter[m].role == RECOVERING -> endPoll(m)
		:: else
		fi
	:: else
	fi
}

#define OWN(l, e) (HOLDS(voter[l].log, e) && entry[e].term == voter[l].term)

inline acknowledge(l, voters, servers) {
	for (j : 1 .. entries) {
		if
		:: OWN(l, j) && !entry[j].committed ->
			entry[j].acks = entry[j].acks | voters;
			entry[j].records = entry[j].records | servers;
			count(l, entry[j].acks, entry[j].records, true);
			if
			:: ok && (SUFFICE(entry[j].acks, entry[j].present) || WITHOUT == OWN_QUORUM) ->
				decided = decided | BIT(entry[j].roster);
				learn(l, entry[j].roster)
			:: else
			fi;
			count(l, entry[j].acks, entry[j].records, WITHOUT == CAMP_COMMIT);
			if
			:: ok ->
				printf("%d commits entry %d\n", l, j);
				entry[j].committed = true;
				entry[j].acks = 0;
				entry[j].records = 0;
				history = (HOLDS(j, history) -> j : history);
				assert(HOLDS(history, j)) /* FORK */
			:: else
			fi
		:: else
		fi
	}
	skip
}

inline follow(m, newTerm) {
	for (j : 1 .. entries) {
		if
		:: voter[m].role == LEADER && OWN(m, j) -> entry[j].acks = 0; entry[j].records = 0
		:: else
		fi
	}
	endPoll(m);
	voter[m].counts = 0;
	voter[m].role = FOLLOWER;
	voter[m].voted = voter[m].voted && voter[m].term == newTerm;
	voter[m].term = newTerm
}

#define me   voter[self]
#define peer voter[other]
#define LAST entry[me.log]

inline append(newPresent, newArbiters) {
	entries++;
	ok = newPresent != LAST.present || newArbiters != LAST.arbiters;
	entry[entries].term = me.term;
	entry[entries].index = LAST.index + 1;
	entry[entries].prefix = LAST.prefix | BIT(entries);
	entry[entries].roster = (ok -> entries : LAST.roster);
	entry[entries].epoch = LAST.epoch + ok;
	entry[entries].present = newPresent;
	entry[entries].arbiters = newArbiters;
	me.log = entries;
	printf("%d makes entry %d, with the voters %d and the arbiters %d\n", self, entries, LAST.present, LAST.arbiters);
	for (i : 0 .. MACHINES - 1) { /* only forgets what can no longer matter */
		if
		:: entries == ENTRIES && voter[i].role == CANDIDATE -> follow(i, voter[i].term)
		:: else
		fi;
		voter[i].voted = voter[i].voted || entries == ENTRIES
	}
	acknowledge(self, SEAT(self), 0)
}

inline noteFloorHeld() {
	if
	:: POSITION(me.log) >= POSITION(me.floor) -> me.floor = 0; forgetful = forgetful & ~BIT(self)
	:: else
	fi
}

/* It forces a new term if its leader may believe it to hold more than it does. */
inline join(floorTerm, floorLog, polled) {
	me.floor = floorLog;
	me.term = (floorTerm > me.term -> floorTerm : me.term);
	ok = polled && me.successor;
	for (i : 0 .. MACHINES - 1) {
		for (j : 1 .. entries) {
			ok = ok || voter[i].role == LEADER && voter[i].term == me.term && OWN(i, j) && entry[j].acks & SEAT(self) && !HOLDS(me.log, j)
		}
	}
	me.term = me.term + ok;
	me.voted = !ok;
	me.role = FOLLOWER;
	me.made = 0;
	endPoll(self);
	noteFloorHeld()
}

#define TOLD(c, e) ((c) < CAMPS && (!camp[(c) % (CAMPS + 1)].briefed || POSITION(camp[(c) % (CAMPS + 1)].record) >= POSITION(e)))

/*
 * The assumption. Leaves in ok whether a set of voters may be forgetful at once: they are a minority, or of one office. And they
 * are not all who are present in a roster, until another voter and the camps have heard of a later one.
 */
inline mayForget(set) {
	ok = SIZE(set) < MAJORITY && !SUFFICE(set, ALL) || OFFICES && (!((set) & FIRST) || !((set) & ~FIRST));
	for (r : 1 .. entries) {
		i = WITHOUT == ASSUMPTION || entry[r].roster != r || entry[r].present & ~(set);
		for (n : 0 .. VOTERS - 1) {
			j = voter[n].known;
			i = i || !IN(set, n) && POSITION(j) > POSITION(r) && CONSENT(TOLD(0, j) + 2 * TOLD(1, j) + 4 * TOLD(2, j), entry[r].arbiters, 0)
		}
		ok = ok && i
	}
	skip
}

#define RUNS(v)   (v.role != RECOVERING && v.role != UNBORN)
#define MAY_ELECT (RUNS(me) && !me.successor && entries < ENTRIES)

#define SHUT_OUT(a, b) (voter[a].refuses && (b) == VOTERS - 1)
#define LINKED(v)      (me.role != UNBORN && voter[v].role != UNBORN && !SHUT_OUT(self, v) && !SHUT_OUT(v, self))
#define HEEDS          (LINKED(other) && (entry[me.known].present & SEAT(other) || WITHOUT == HEEDING))

#define MAY_ANSWER(v) (LINKED(v) && !((me.heard | SEAT(self)) & SEAT(v)) && entry[me.known].epoch == entry[voter[v].known].epoch)
#define MAY_REPLY(c)  (camp[c].briefed && !IN(me.camps, c) && entry[me.known].present != ALL)

inline takeAnswer(v) {
	me.heard = me.heard | SEAT(v);
	voter[v].refuses = voter[v].refuses || me.refuses;
	if
	:: entry[me.known].present & SEAT(v) -> /* an absent voter can't lead, so its log is no floor */
		me.pollTerm = (voter[v].term > me.pollTerm -> voter[v].term : me.pollTerm);
		me.pollLog = LATER(voter[v].log, me.pollLog);
		me.pollRosters = me.pollRosters | entry[voter[v].log].prefix
	:: else
	fi;
	printf("%d is answered by %d: term %d, log %d\n", self, v, voter[v].term, voter[v].log)
}

inline takeReply(c) {
	me.camps = me.camps | BIT(c);
	me.pollRecord = LATER(camp[c].record, me.pollRecord);
	printf("%d is answered by camp %d: record %d\n", self, c, camp[c].record)
}

inline finishPoll() {
	ok = true;
	pick = LATER(me.pollLog, me.log);
	for (r : 0 .. entries) {
		ok = ok && (!IN_FORCE(me.known, (WITHOUT == PENDING -> 0 : me.pollRosters | LAST.prefix)) || (me.heard | SEAT(self)) == ALL ||
			!(entry[r].present & ~(me.heard | SEAT(self))) &&
			(WITHOUT == ASKING || CONSENT(me.camps, entry[r].arbiters, 0) && POSITION(me.pollRecord) <= POSITION(pick)))
	}
	if
	:: ok -> printf("%d takes the floor %d from its answers\n", self, pick); join(me.pollTerm, pick, true)
	:: else
	fi;
	pick = 0
}

#include "colleagues.pml"

/*
 * A fork takes two entries on different branches, and an entry is committed only by the leader that made it. So once
 * all entries have been made and no such pair is left, the search stops, in a state that is always the same.
 */
inline endStep() {
	r = 0;
	for (j : 1 .. entries) {
		for (i : 0 .. MACHINES - 1) { r = r | (entry[j].committed || voter[i].role == LEADER && OWN(i, j)) << j }
	}
	over = entries == ENTRIES;
	for (j : 1 .. entries) {
		for (i : 1 .. j) { over = over && (!IN(r, i) || !IN(r, j) || HOLDS(j, i)) }
	}
	if
	:: over -> c_code { memset(now.entry, 0, sizeof now.entry); memset(now.voter, 0, sizeof now.voter); memset(now.camp, 0, sizeof now.camp); }
	:: else -> sortColleagues()
	fi
}

/* What a voter does by itself. */
proctype alone(byte self) provided (!over) {
end:
	do
	:: d_step { MAY_ELECT && me.floor == 0 && entry[me.known].present & SEAT(self) && me.term < TERMS ->
		follow(self, me.term + 1);
		me.role = CANDIDATE;
		me.counts = me.known;
		me.voted = true;
		me.heard = SEAT(self);
		printf("%d campaigns in term %d\n", self, me.term);
		endStep()
	}
	:: atomic { (me.role == CANDIDATE || me.role == LEADER) && entries < ENTRIES ->
		d_step {
			count(self, me.heard, me.camps, true);
			pickToo = (ok || me.role == LEADER -> ALL : 0)
		}
		skip; /* a loop may not follow a d_step at once */
		/* Any roster that has the leader. Only two offices go on with less than a majority. */
		select (pick : 0 .. pickToo);
		select (pickToo : 0 .. SWAP);
		d_step {
			if
			:: pick & SEAT(self) && (!STORY || pick == STORY / tens[entries] % tens[1]) && (OFFICES || SIZE(pick) >= MAJORITY) &&
				(!TOGETHER || pick == ALL || pick == FIRST || pick == ALL - FIRST) ->
				endPoll(self);
				me.role = LEADER;
				pickToo = (pickToo -> 3 - LAST.arbiters : LAST.arbiters);
				append(pick, pickToo)
			:: else
			fi;
			pick = 0;
			pickToo = 0;
			endStep()
		}
	}
	:: d_step { me.role == LEADER && me.counts != me.known && HOLDS(me.log, me.known) ->
		j = 0;
		for (i : 0 .. MACHINES - 1) { j = j | (voter[i].known == me.known && voter[i].term == me.term -> SEAT(i) : 0) }
		if
		:: SUFFICE(j, entry[me.known].present) || WITHOUT == KEPT_BY_ALL -> me.counts = me.known; acknowledge(self, 0, 0)
		:: else
		fi;
		endStep()
	}
	:: atomic { restarts < RESTARTS && self < VOTERS && (STEPWISE || entries < ENTRIES) ->
		/* Any log that there has been up to its term, and any roster that it may have known. */
		select (pick : 0 .. entries);
		select (pickToo : 0 .. entries);
		d_step {
			mayForget(forgetful | BIT(self));
			if
			:: ok && HOLDS(me.log, pick) && IN(decided, pickToo) && HOLDS(me.known, pickToo) ->
				restarts++;
				forgetful = forgetful | BIT(self);
				follow(self, entry[pick].term + !pick);
				me.role = RECOVERING;
				me.voted = false;
				me.log = pick;
				me.known = pickToo;
				me.floor = 0;
				me.made = entries;
				for (i : 0 .. MACHINES - 1) { /* the second round, as in recovery.pml */
					if
					:: voter[i].role == RECOVERING && !IN(voter[i].heard, self) -> endPoll(i)
					:: else
					fi
				}
				printf("%d goes back to log %d and roster %d\n", self, pick, pickToo)
			:: else
			fi;
			pick = 0;
			pickToo = 0;
			endStep()
		}
	}
	:: d_step { me.role == UNBORN ->
		me.role = RECOVERING;
		me.successor = WITHOUT != SUCCESSOR;
		me.refuses = true;
		me.made = entries;
		printf("%d takes the key of %d\n", self, self - 1);
		endStep()
	}
	:: atomic { me.role == RECOVERING && me.made < entries ->
		select (pick : me.made + 1 .. entries);
		d_step {
			if
			:: entry[pick].committed && !REPLACE ->
				printf("%d recovers by the marker %d\n", self, pick);
				join(entry[pick].term, pick, false)
			:: else
			fi;
			pick = 0;
			endStep()
		}
	}
#if STEPWISE
	:: d_step { me.role == RECOVERING ->
		finishPoll();
		endStep()
	}
#else
	:: d_step { me.role == RECOVERING ->
		/* Fewer answers would give the same floor or none, so it takes all that can help. */
		for (pickToo : 0 .. VOTERS - DEAD - 1) {
			if
			:: MAY_ANSWER(pickToo) -> takeAnswer(pickToo)
			:: else
			fi
		}
		pick = LATER(me.pollLog, me.log);
		for (pickToo : 0 .. CAMPS) {
			if
			:: pickToo < CAMPS && MAY_REPLY(pickToo) && POSITION(camp[pickToo].record) <= POSITION(pick) -> takeReply(pickToo)
			:: else
			fi
		}
		pickToo = 0;
		finishPoll();
		endPoll(self);
		endStep()
	}
#endif
	od
}

/* What a voter does on hearing from one other. */
proctype hear(byte self, other) provided (!over) {
end:
	do
	:: d_step { HEEDS && peer.role == CANDIDATE && MAY_ELECT && (me.term < peer.term || me.term == peer.term && !me.voted) &&
		POSITION(peer.log) >= POSITION(me.log) && POSITION(peer.log) >= POSITION(me.floor) ->
		learn(self, peer.counts);
		follow(self, peer.term);
		me.voted = true;
		peer.heard = peer.heard | SEAT(self);
		printf("%d votes for %d\n", self, other);
		endStep()
	}
	:: d_step { HEEDS && peer.role == LEADER && RUNS(me) && me.term <= peer.term ->
		follow(self, peer.term);
		me.log = peer.log;
		me.successor = me.successor && !LAST.committed;
		noteFloorHeld();
		printf("%d takes log %d from %d\n", self, me.log, other);
		acknowledge(other, SEAT(self), 0);
		endStep()
	}
	:: d_step { LINKED(other) && entry[peer.known].epoch > entry[me.known].epoch ->
		printf("%d hears of roster %d\n", self, peer.known);
		learn(self, peer.known);
		endStep()
	}
	:: d_step { STEPWISE && me.role == RECOVERING && MAY_ANSWER(other) ->
		takeAnswer(other);
		endStep()
	}
	od
}

#define server camp[c]

/* What a camp server does on hearing from a voter. */
proctype ask(byte self, c) provided (!over) {
end:
	do
	:: d_step { me.role == CANDIDATE && entries < ENTRIES && server.briefed && (server.term < me.term || server.term == me.term && (!server.voted || WITHOUT == CAMP_VOTE)) &&
		(POSITION(me.log) >= POSITION(server.record) || WITHOUT == CAMP_LOG) ->
		server.term = me.term;
		server.voted = true;
		me.camps = me.camps | BIT(c);
		printf("%d gets the vote of camp %d\n", self, c);
		endStep()
	}
	:: d_step { me.role == LEADER && server.briefed && LAST.roster != 0 ->
		server.voted = server.voted && server.term >= me.term;
		server.term = (me.term > server.term -> me.term : server.term);
		server.record = LATER(me.log, server.record);
		printf("%d has camp %d record entry %d\n", self, c, me.log);
		acknowledge(self, 0, (server.term == me.term || WITHOUT == CAMP_TERM) << c);
		endStep()
	}
	:: d_step { STEPWISE && me.role == RECOVERING && MAY_REPLY(c) ->
		takeReply(c);
		endStep()
	}
	od
}

/* A camp server keeps nothing on its disk, so an intact, an old and an empty one are the same. */
proctype serve(byte self, c) provided (!over) {
end:
	do
	:: d_step { wipes < WIPES ->
		wipes++;
		server.briefed = WITHOUT == BRIEFING;
		server.voted = false;
		server.term = 0;
		server.record = 0;
		server.made = entries;
		printf("%d is a camp that restarts\n", c)
	}
	:: atomic { !server.briefed && entries > 0 ->
		select (pick : 1 .. entries);
		d_step {
			if
			:: entry[pick].committed && (pick > server.made || WITHOUT == FRESH_BRIEF) ->
				server.briefed = true;
				server.term = entry[pick].term;
				server.record = pick;
				server.made = 0;
				printf("%d is a camp that is briefed with entry %d\n", c, pick)
			:: else
			fi;
			pick = 0
		}
	}
	od
}

/* Any voter leads term 1, and nothing has been committed. */
init {
	byte a, b, honest = CAMPS;
	atomic {
		for (a : 1 .. 31) { size[a] = size[a / 2] + a % 2 }
		tens[0] = 1;
		for (a : 1 .. ENTRIES) { tens[a] = (VOTERS > 3 -> 100 : 10) * tens[a - 1] }
		if
		:: voter[0].role = LEADER
		:: OFFICES -> voter[VOTERS - 1].role = LEADER
		fi;
		voter[MACHINES - 1].role = (REPLACE -> UNBORN : voter[MACHINES - 1].role);
		entry[0].prefix = 1;
		entry[0].present = ALL;
		entry[0].arbiters = (SWAP -> 1 : BIT(CAMPS) - 1);
		for (a : 0 .. MACHINES - DEAD - 1) {
			run alone(a);
			for (b : 0 .. MACHINES - DEAD - 1) {
				if
				:: SEAT(a) != SEAT(b) -> run hear(a, b)
				:: else
				fi
			}
			for (b : 1 .. honest) { run ask(a, b - 1) }
		}
		for (b : 1 .. honest) { run serve(MACHINES, b - 1) }
	}
}
