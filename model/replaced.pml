/*
 * The rules of internal/replica/succession.go. README.md explains the abstractions; check.sh runs it.
 *
 * Some voters have lost power, and each is given a second machine, which claims its key. Their first
 * machines may start again once a voter that is left has answered a successor. It is a fork if two
 * majorities can commit that share no machine.
 *
 * Bounds:  VOTERS, RESTARTS
 *          LEFT (how many voters are never replaced; one unless given)
 * Rule:    WITHOUT names the part to leave out.
 */

#define NOTHING     0
#define REFUSING    1 /* a machine gets no answer from one that knows of its successor */
#define SAVED_FIRST 2 /* a voter answers nobody until it has saved the claims that it knows */
#define BESIDE_KEY  3 /* it saves them where no loss of its data folder reaches */
#define POLLING_ALL 4 /* a machine that starts needs an answer for every other key */

#ifndef LEFT
#define LEFT 1
#endif

/* The first machine of a key has its number, and the second that number plus VOTERS. */
#define REPLACED   (VOTERS - LEFT)
#define MACHINES   (VOTERS + REPLACED)
#define KEY(m)     ((m) % VOTERS)
#define BIT(v)     (1 << (v))
#define IN(set, v) (((set) >> (v)) & 1)
#define SIZE(set)  (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4))
#define MAJORITY   (VOTERS / 2 + 1)
#define OLD(m)     ((m) < REPLACED)

typedef Machine {
	bool running;
	bool recovered;
	byte heard; /* the keys that have answered its poll */
	byte known; /* the keys that it knows to have been claimed */
	byte saved
}

Machine machine[MACHINES];
bool announced; /* every successor has been answered by one voter that is left */
byte answered;
byte restarts;

hidden byte i, old, new;
hidden byte history;

#define me   machine[self]
#define peer machine[other]

#define SHUT_OUT(by, m) (OLD(m) && IN(by.known, m) && WITHOUT != REFUSING)

/* The successors may commit with each other, and the old machines with each other. The voters that are left side with either. */
inline judge() {
	old = 0;
	new = 0;
	for (i : 0 .. REPLACED - 1) {
		old = old + (machine[i].recovered && !SHUT_OUT(machine[i], i));
		new = new + machine[i + VOTERS].recovered
	}
	for (i : REPLACED .. VOTERS - 1) {
		if
		:: old < MAJORITY && old > 0 && machine[i].recovered && (machine[i].known == 0 || WITHOUT == REFUSING) -> old++
		:: else -> new = new + machine[i].recovered
		fi
	}
	history = old < MAJORITY || new < MAJORITY;
	assert(history) /* FORK */
}

inline start() {
	me.running = true;
	me.recovered = false;
	me.heard = BIT(KEY(self));
	me.known = me.saved
}

proctype alone(byte self) {
end:
	do
	:: d_step { !me.running && (announced || !OLD(self)) -> start() }
	:: d_step { me.running && restarts < RESTARTS -> restarts++; start() }
	:: d_step { me.running && restarts < RESTARTS && self < VOTERS && WITHOUT == BESIDE_KEY -> restarts++; me.saved = 0; start() }
	:: d_step { me.saved != me.known && me.running -> me.saved = me.known }
	:: d_step { me.running && !me.recovered && SIZE(me.heard) >= (WITHOUT == POLLING_ALL -> MAJORITY : VOTERS) -> me.recovered = true; judge() }
	od
}

/* A link brings the peer's claims before its poll. */
proctype hear(byte self, other) {
end:
	do
	:: d_step { me.running && peer.running && (peer.known & ~me.known) -> me.known = me.known | peer.known }
	:: d_step { me.running && peer.running && KEY(self) != KEY(other) && !(peer.known & ~me.known) && !peer.recovered &&
		!SHUT_OUT(me, other) && !SHUT_OUT(me, self) && (me.saved == me.known || WITHOUT == SAVED_FIRST) ->
		peer.heard = peer.heard | BIT(KEY(self));
		answered = answered | (self == VOTERS - 1 && other >= VOTERS) << KEY(other);
		announced = answered == BIT(REPLACED) - 1
	}
	od
}

init {
	byte a, b;
	atomic {
		for (a : 0 .. MACHINES - 1) {
			machine[a].saved = (a >= VOTERS) << KEY(a);
			machine[a].running = a >= REPLACED && a < VOTERS;
			machine[a].recovered = machine[a].running;
			run alone(a);
			for (b : 0 .. MACHINES - 1) {
				if
				:: a != b -> run hear(a, b)
				:: else
				fi
			}
		}
		b = 0
	}
}
