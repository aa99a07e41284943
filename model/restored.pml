/*
 * The fetching and the election of internal/commit/force.go. README.md explains the abstractions; check.sh runs it.
 *
 * A majority of the voters has been restored, and knows it. One commit was made that no voter's
 * history or Raft log has any more. A primary that commits without having fetched it gives its
 * number out again. Logs hold only the first entries of leaders, so a log is a set of terms.
 *
 * Bounds:  VOTERS, TERMS
 *          MARKED (1: no camp is in reach, and only voter 0's mark tells of the commit)
 * Rule:    WITHOUT names the part to leave out.
 */

#define NOTHING        0
#define ABSTAINING     1 /* a restored voter votes only once it has fetched the commit */
#define CANDIDATE_TOO  2 /* and only for one that has */
#define SHARED_MARK    3 /* it heeds the marks of the other voters */
#define LATER_TERM     4 /* it starts a new term, unless a leader has confirmed a marker */
#define CATCHING_UP    5 /* it counts as restored until it has applied an entry of a primary */
#define WITHHOLDING    6 /* a primary gives entries only to those that have the commit */

#ifndef MARKED
#define MARKED 0
#endif

#define MAJORITY   (VOTERS / 2 + 1)
#define BIT(v)     (1 << (v))
#define IN(set, v) (((set) >> (v)) & 1)
#define SIZE(set)  (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4))

#define FOLLOWER   0
#define RECOVERING 1
#define CANDIDATE  2
#define LEADER     3

typedef Voter {
	byte role;
	byte term = 1;
	bool voted = true;
	byte last = 1; /* the term of its last entry */
	byte heard;    /* the votes of a candidate, or the acknowledgements of a leader */
	bool restored;
	bool history   /* it has the commit */
}

Voter voter[VOTERS];
hidden byte i, top;

#define me   voter[self]
#define peer voter[other]

#define COMMITTED(l) (l.role == LEADER && SIZE(l.heard) >= MAJORITY)
#define WAITS        (me.restored && WITHOUT != ABSTAINING && (!MARKED || self == 0 || WITHOUT != SHARED_MARK))
#define MAY_ELECT(c) (!WAITS || me.history && (c.history || WITHOUT == CANDIDATE_TOO))

inline become(newRole, newTerm) {
	me.voted = me.voted && me.term == newTerm;
	me.role = newRole;
	me.term = newTerm;
	me.heard = 0
}

proctype alone(byte self) {
end:
	do
	:: !me.history -> me.history = true /* from a camp or another voter, however late */
	:: d_step { me.role != RECOVERING -> become(RECOVERING, me.term) }
	:: d_step { me.role == RECOVERING ->
		top = 0;
		for (i : 0 .. VOTERS - 1) { top = (voter[i].term > top -> voter[i].term : top) }
		if
		:: !me.restored || WITHOUT == LATER_TERM -> become(FOLLOWER, top); me.voted = true
		:: me.restored && WITHOUT != LATER_TERM && top < TERMS -> become(FOLLOWER, top + 1)
		:: else
		fi
	}
	:: d_step { me.role != RECOVERING && me.term < TERMS && MAY_ELECT(me) ->
		become(CANDIDATE, me.term + 1);
		me.voted = true;
		me.heard = BIT(self)
	}
	:: d_step { me.role == CANDIDATE && SIZE(me.heard) >= MAJORITY ->
		me.role = LEADER;
		me.last = me.term;
		me.heard = BIT(self)
	}
	:: d_step { COMMITTED(me) ->
		assert(me.history); /* FORK */
		me.restored = false
	}
	od
}

proctype hear(byte self, other) {
end:
	do
	:: d_step { me.role == RECOVERING && COMMITTED(peer) && peer.term >= me.term ->
		become(FOLLOWER, peer.term);
		me.voted = true
	}
	:: d_step { peer.role == CANDIDATE && me.role != RECOVERING && (me.term < peer.term || me.term == peer.term && !me.voted) &&
		peer.last >= me.last && MAY_ELECT(peer) ->
		become(FOLLOWER, peer.term);
		me.voted = true;
		peer.heard = peer.heard | BIT(self)
	}
	:: d_step { peer.role == LEADER && me.role != RECOVERING && me.term <= peer.term -> /* a heartbeat */
		become(FOLLOWER, peer.term);
		me.restored = me.restored && WITHOUT != CATCHING_UP && !(me.last == peer.term && COMMITTED(peer))
	}
	:: d_step { peer.role == LEADER && me.role == FOLLOWER && me.term == peer.term &&
		(me.history || !peer.history || WITHOUT == WITHHOLDING) ->
		me.last = peer.term;
		peer.heard = peer.heard | BIT(self)
	}
	od
}

/* The last voter has slept through it all, as the leader of term 1, unless it was restored too. */
init {
	byte a, b, restored;
	atomic {
		select (restored : MAJORITY .. VOTERS);
		voter[VOTERS - 1].role = LEADER;
		voter[VOTERS - 1].heard = BIT(VOTERS - 1);
		for (a : 0 .. restored - 1) {
			voter[a].role = RECOVERING;
			voter[a].heard = 0;
			voter[a].restored = true
		}
		for (a : 0 .. VOTERS - 1) {
			run alone(a);
			for (b : 0 .. VOTERS - 1) {
				if
				:: a != b -> run hear(a, b)
				:: else
				fi
			}
		}
		restored = 0
	}
}
