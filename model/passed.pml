/*
 * The rules for logs that a restore has passed over: the jump and the dropping of a log in
 * internal/commit/force.go, and lineage.go. README.md explains the abstractions; check.sh runs it.
 *
 * The voters have been restored to the founding entry. A log from before that may be at a learner, and may
 * come back to voter 0 with a snapshot. It has no jump, or one from a clock that was behind or ahead.
 *
 * Bounds:  VOTERS (three), TERMS (elections), ENTRIES, RESTARTS (snapshots that are put back count too)
 *          LEARNER (1: there is one)
 * Rule:    WITHOUT names the part to leave out.
 */

#define NOTHING    0
#define JUMPING    1 /* a restored voter jumps to an unused term before it votes */
#define ASTRAY     2 /* a member takes nothing from a leader whose log contradicts its commits */
#define LINEAGE    3 /* no floor is taken from a log that lacks a jump which a voter vouches for */
#define VOUCHING   4 /* a voter stands by a committed jump even while it counts as restored */
#define YIELDING   5 /* a voter drops a log that doesn't fit a fresh marker's */
#define OWN_JUMP   6 /* a candidate whose term is a jump beyond its log's jumps again */
#define SECOND     7 /* after a jump nothing is applied until two entries of one term are committed */

#ifndef LEARNER
#define LEARNER 0
#endif

#define MEMBERS    (VOTERS + LEARNER)
#define MAJORITY   (VOTERS / 2 + 1)
#define BIT(v)     (1 << (v))
#define IN(set, v) (((set) >> (v)) & 1)
#define SIZE(set)  (IN(set, 0) + IN(set, 1) + IN(set, 2))
#define MAX(a, b)  ((a) > (b) -> (a) : (b))

/* An entry is its term, and a flag if it is from before the restore. Entry 0 is the founding one. */
#define PASSED   128
#define TERM(e)  ((e) & (PASSED - 1))
#define JUMP     8
#define CLOCK    32
#define UNJUMPED  3
#define BEHIND   16
#define AHEAD    72

#define FOLLOWER   0
#define RECOVERING 1
#define LEADER     2

typedef Member {
	byte role;
	byte term = 1;
	byte log[ENTRIES + 1];
	byte last;
	byte commit;
	byte saved;    /* the commit index on its disk */
	short floor;   /* zero once it is held */
	byte acks;     /* of a leader: who has its whole log */
	byte polled;   /* of a leader: who has not started since its last entry was made */
	bool restored;
	bool jumped
}

Member member[MEMBERS];
byte history[ENTRIES + 1];
byte passed; /* the first term of the log from before the restore */
byte elections, restarts;

hidden byte i, j, k, top, latest;
hidden int lacks, has, news;

#define me   member[self]
#define peer member[other]

#define LAST(m)       (TERM(m.log[m.last]) * 8 + m.last)
#define JUMPS(m, n)   (TERM(m.log[n]) - TERM(m.log[n - 1]) >= JUMP)
#define MAY_ELECT(m)  (m.role != RECOVERING && (!m.restored || m.jumped || WITHOUT == JUMPING))
#define CONFIRMS      (peer.role == LEADER && peer.commit == peer.last && IN(peer.polled, self))
#define FOLLOWS       (peer.role == LEADER && me.role == FOLLOWER && me.term == peer.term)

inline become(newRole, newTerm) {
	me.role = newRole;
	me.term = newTerm;
	me.acks = 0;
	me.polled = 0
}

inline start(diskTerm) {
	for (i : 0 .. VOTERS - 1) { member[i].polled = member[i].polled & ~BIT(self) }
	become(RECOVERING, diskTerm);
	me.commit = me.saved;
	me.floor = 0
}

inline cut(kept) {
	for (i : kept + 1 .. ENTRIES) { me.log[i] = 0 }
	me.last = kept
}

inline noteFloor() { me.floor = (LAST(me) >= me.floor -> 0 : me.floor) }

inline startOver() {
	cut(0);
	me.saved = 0;
	me.restored = true;
	start(peer.term)
}

inline append() {
	me.last++;
	me.log[me.last] = me.term;
	me.saved = me.commit;
	me.acks = BIT(self);
	me.polled = BIT(MEMBERS) - 1
}

inline choose(entries, final) {
	if
	:: passed == 0 -> passed = UNJUMPED
	:: passed == 0 -> passed = BEHIND
	:: passed == 0 -> passed = AHEAD
	:: else
	fi;
	select (entries : 0 .. ENTRIES);
	select (final : 0 .. entries)
}

/* The log from before the restore has had one more election before its last entry. */
inline passedOver(length, committed) {
	cut(length);
	for (i : 1 .. length) { me.log[i] = PASSED + passed + (i == ENTRIES) }
	me.saved = committed;
	top = MAX(passed, TERM(me.log[length]));
	start(top)
}

/* Sets lacks if one log lacks a jump that another has committed. */
inline compare(whole, part) {
	for (j : 1 .. member[part].commit) {
		has = !JUMPS(member[part], j);
		for (k : 1 .. member[whole].last) { has = has || JUMPS(member[whole], k) && TERM(member[whole].log[k]) == TERM(member[part].log[j]) }
		lacks = lacks || !has
	}
}

/* Sets top to the last index up to which the two logs have the same terms. */
inline match() {
	top = 0;
	for (i : 1 .. ENTRIES) { top = (i <= me.last && i <= peer.last && TERM(me.log[i]) == TERM(peer.log[i]) -> i : top) }
}

inline doubt() {
	has = false;
	for (j : 1 .. me.commit) { has = has || JUMPS(me, j) && WITHOUT != VOUCHING }
	if
	:: me.restored && !has || self >= VOTERS || CONFIRMS -> startOver()
	:: else
	fi
}

inline take(from, to) {
	for (i : from .. to) { me.log[i] = peer.log[i] }
	cut(to);
	noteFloor()
}

/* Sets news if a jump is committed, and no two entries of one term since. */
inline weigh() {
	news = false;
	for (i : 1 .. me.commit) { news = WITHOUT != SECOND && (JUMPS(me, i) || news && TERM(me.log[i]) != TERM(me.log[i - 1])) }
}

/* What is not applied yet may be overruled. A passed-over entry counts at once, so that two entries are enough to show a fork. */
inline commitUpTo(index) {
	k = me.commit;
	me.commit = MAX(me.commit, index);
	weigh();
	for (i : 1 .. (me.commit > k -> me.commit : 0)) {
		history[i] = (history[i] == 0 && !news -> me.log[i] : history[i]);
		assert(history[i] == 0 || history[i] == me.log[i] || news && me.log[i] < PASSED) /* FORK */
	}
	k = 0
}

proctype alone(byte self) {
	byte length, committed;
end:
	do
	:: d_step { self < VOTERS && restarts < RESTARTS -> restarts++; me.jumped = false; start(me.term) }
	:: atomic { self == 0 && elections > 0 && restarts < RESTARTS ->
		choose(length, committed);
		if
		:: me.restored = true
		:: me.restored = false
		fi;
		d_step { restarts++; me.jumped = false; passedOver(length, committed); length = 0; committed = 0 }
	}
	:: d_step { me.role == RECOVERING -> /* it has heard every voter */
		top = me.term;
		latest = self;
		lacks = false;
		for (i : 0 .. VOTERS - 1) {
			top = MAX(top, member[i].term);
			latest = (LAST(member[i]) > LAST(member[latest]) -> i : latest)
		}
		for (i : 0 .. MEMBERS - 1) {
			if
			:: (i < VOTERS || i == self) && (!member[i].restored || WITHOUT != VOUCHING) && WITHOUT != LINEAGE -> compare(latest, i)
			:: else
			fi
		}
		if
		:: lacks
		:: else -> top = top + (me.restored && self < VOTERS); become(FOLLOWER, top); me.floor = LAST(member[latest]); noteFloor()
		fi
	}
	:: d_step { self < VOTERS && me.role == FOLLOWER && me.restored && !me.jumped && WITHOUT != JUMPING ->
		me.jumped = true;
		top = (me.term < AHEAD -> MAX(me.term, CLOCK) : MAX(me.term, AHEAD + 2 * JUMP)); /* it may make do with another's jump */
		become(FOLLOWER, top)
	}
	:: d_step { me.role == LEADER && me.commit == me.last && me.last < ENTRIES -> append() }
	:: d_step { me.role == LEADER && SIZE(me.acks) >= MAJORITY -> commitUpTo(me.last) }
	:: d_step { me.restored && me.role != RECOVERING && TERM(me.log[me.commit]) == me.term && me.floor == 0 ->
		weigh();
		if
		:: news
		:: else -> me.saved = me.commit; me.restored = false; me.jumped = false
		fi
	}
	od
}

proctype hear(byte self, other) {
end:
	do
	:: d_step { me.role != RECOVERING && peer.role != RECOVERING && me.term < peer.term -> become(FOLLOWER, peer.term) }
	:: d_step { self < VOTERS && other < VOTERS && me.role == FOLLOWER && elections < TERMS && me.last < ENTRIES && me.floor == 0 &&
		MAY_ELECT(me) && MAY_ELECT(peer) && peer.term <= me.term && LAST(me) >= MAX(LAST(peer), peer.floor) ->
		elections++;
		top = me.term + 1 + (me.term - TERM(me.log[me.last]) >= JUMP && WITHOUT != OWN_JUMP -> JUMP : 0);
		become(LEADER, top);
		append();
		peer.role = FOLLOWER;
		peer.term = me.term;
		peer.acks = 0;
		peer.polled = 0
	}
	:: d_step { me.role == RECOVERING && CONFIRMS ->
		lacks = LAST(me) > LAST(peer);
		compare(other, self);
		if
		:: lacks && WITHOUT != YIELDING -> startOver()
		:: else -> top = MAX(me.term, peer.term); become(FOLLOWER, top); me.floor = LAST(peer); noteFloor()
		fi
	}
	:: d_step { FOLLOWS -> /* entries */
		match();
		if
		:: top < me.commit && WITHOUT != ASTRAY -> doubt()
		:: top < me.commit && WITHOUT == ASTRAY -> peer.acks = peer.acks | (me.commit >= peer.last) << self
		:: else ->
			if
			:: top < peer.last -> take(top + 1, peer.last); commitUpTo(peer.commit); me.saved = me.commit
			:: else -> commitUpTo(peer.commit)
			fi;
			peer.acks = peer.acks | (self < VOTERS) << self
		fi
	}
	:: d_step { FOLLOWS && peer.commit > me.last -> /* a snapshot, which shows nothing of the entries before it */
		take(1, peer.commit);
		me.commit = me.last;
		me.saved = me.last
	}
	od
}

/* The last voter may have been cut off since the founding, and so not be restored. */
init {
	byte a, b, self = VOTERS;
	atomic {
		for (a : 0 .. MEMBERS - 1) {
			member[a].log[0] = 1;
			member[a].term = 2;
			member[a].restored = a < VOTERS
		}
		if
		:: member[VOTERS - 1].restored = false
		:: true
		fi;
#if LEARNER
		choose(a, b);
		passedOver(a, b);
		me.role = FOLLOWER;
#endif
		for (a : 0 .. MEMBERS - 1) {
			run alone(a);
			for (b : 0 .. MEMBERS - 1) {
				if
				:: a != b -> run hear(a, b)
				:: else
				fi
			}
		}
		b = 0
	}
}
