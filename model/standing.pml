/*
 * The rules of internal/commit/standing.go and force.go. README.md explains the abstractions; check.sh runs it.
 *
 * Three keys have a machine each, and may get a second. Raft is taken as given: machines that suffice
 * commit in one step, from the longest of their logs. It is a fork if that is not the whole history.
 *
 * Bounds:  ENTRIES, RESTARTS (restores, moves and snapshots together)
 *          SITES (2: keys 0 and 1 stand in one office, and key 2 in the other; or 3)
 * Rule:    WITHOUT names the part to leave out.
 */

#define NOTHING     0
#define VOUCHED     1 /* voters in doubt that suffice don't recover by a poll */
#define MOVE_DOUBT  2 /* a move puts a voter in doubt */
#define CAMPS_FIRST 3 /* with two offices, a poll needs the camps to know nothing later */
#define MEMORY      4 /* a voter never forgets a commit that it has heard of */
#define NAMING      5 /* a force fetches from every site that it does not give up */

#define IN(set, m)  (((set) >> (m)) & 1)
#define KEYS(set)   (((set) | (set) >> 3) & 7)
#define ONE_EACH(s) (((s) & (s) >> 3) == 0)
#define MOST(keys)  ((keys) == 3 || (keys) >= 5)
#define SUFFICE(keys, present) ((present) != 7 -> ((keys) & (present)) == (present) : (SITES == 2 -> (keys) >= 5 : MOST(keys)))

typedef Machine {
	byte log;
	byte present = 7; /* the keys that count in its roster */
	byte heard;
	byte replaced     /* the keys that it knows to have a second machine */
}

Machine machine[6];
Machine camp; /* the honest one that any two quorums of camps share */
byte running = 7, joined = 7, doubt, history, faults;
byte unaware; /* machines that have gone back without knowing it */
hidden byte i, log, present, heard, replaced;

inline meet(set) {
	log = 0; present = 7; heard = 0; replaced = 0;
	for (i : 0 .. 5) {
		if
		:: IN(set, i) ->
			log = (machine[i].log > log -> machine[i].log : log);
			heard = (machine[i].heard > heard -> machine[i].heard : heard);
			present = present & machine[i].present;
			replaced = replaced | machine[i].replaced
		:: else
		fi
	}
	skip
}

/* Absent voters get no commits, which is the worst case. */
inline share(set) {
	for (i : 0 .. 5) {
		if
		:: IN(set, i) ->
			machine[i].log = (IN(present, i % 3) -> log : machine[i].log);
			machine[i].present = present;
			machine[i].heard = heard
		:: else
		fi
	}
	skip
}

inline goBack(m) {
	machine[m].log = 0;
	machine[m].present = 7;
	joined = joined & ~(1 << m)
}

inline poll(m) {
	meet(set);
	replaced = (SITES == 2 -> replaced | camp.replaced : replaced); /* a camp tells of claims before it replies */
	if
	:: !(set & replaced) && (!SUFFICE(KEYS(set & doubt), present) || WITHOUT == VOUCHED) &&
		(SITES == 3 || camp.log <= log || WITHOUT == CAMPS_FIRST) ->
		share(1 << m);
		for (i : 0 .. 5) { machine[i].replaced = (IN(set, i) -> replaced : machine[i].replaced) }
		camp.replaced = camp.replaced | replaced;
		joined = joined | 1 << m;
		doubt = doubt & ~(1 << m);
		unaware = unaware & ~(1 << m)
	:: else
	fi
}

inline force(fetches, named) {
	meet(set);
	log = (fetches && camp.log > log -> camp.log : log);
	camp.log = (named -> 0 : camp.log);
	history = (camp.log > log -> camp.log : log); /* what nobody holds, or only a site that is given up, is lost */
	heard = 0; present = KEYS(set);
	share(set);
	for (i : 0 .. 5) { /* by the administrator's word, the others have stopped */
		if
		:: !IN(set, i) -> goBack(i); machine[i].heard = 0; machine[i].replaced = 0
		:: else
		fi
	}
	running = set; joined = set; doubt = 0; unaware = 0
}

#define ALL(of)     ((set & (of)) == set)
#define POLLS(m)    (ALL(running) && KEYS(set) == 7 && IN(set & ~joined, m))
#define OFFICE      (SITES == 2 && (KEYS(set) == 3 || KEYS(set) == 4))
#define MAY_FORCE   (ALL(running) && !ALL(joined) && (OFFICE || MOST(KEYS(set))))

proctype together(byte set) {
end:
	do
	:: d_step { ALL(joined) && history < ENTRIES ->
		meet(set);
		if
		:: !(set & replaced) && log >= heard && SUFFICE(KEYS(set), present) ->
			assert(log == history); /* FORK */
			history++; log++;
			share(set)
		:: !(set & (replaced | camp.replaced)) && log >= heard && OFFICE && present == 7 && camp.present == 7 ->
			assert(log == history); /* FORK */
			history++; log++; present = KEYS(set);
			camp.log = log; camp.present = present;
			share(set)
		:: else
		fi
	}
	:: d_step { POLLS(0) -> poll(0) }
	:: d_step { POLLS(1) -> poll(1) }
	:: d_step { POLLS(2) -> poll(2) }
	:: d_step { POLLS(3) -> poll(3) }
	:: d_step { POLLS(4) -> poll(4) }
	:: d_step { POLLS(5) -> poll(5) }
	:: d_step { MAY_FORCE -> force(true, false) }
	:: d_step { MAY_FORCE -> force(false, WITHOUT != NAMING) }
	od
}

#define MAY_FAIL (faults < RESTARTS && !unaware)

proctype fault(byte key) {
end:
	do
	:: d_step { IN(joined, key) -> joined = joined & ~(1 << key) }
	:: d_step { MAY_FAIL && IN(running, key) -> /* a restore in place */
		faults++;
		goBack(key);
		doubt = doubt | 1 << key
	}
	:: d_step { MAY_FAIL && IN(running, key) && !IN(running, key + 3) -> /* a copy, beside which the original runs on */
		faults++;
		meet(1 << key);
		share(8 << key);
		machine[key + 3].replaced = replaced | 1 << key;
		running = running | 8 << key;
		doubt = (WITHOUT == MOVE_DOUBT -> doubt : doubt | 8 << key)
	}
	:: d_step { MAY_FAIL && running == 7 && !doubt -> /* a snapshot of one machine */
		faults++;
		goBack(key);
		unaware = 1 << key
	}
	:: d_step { MAY_FAIL && running == 7 && camp.log == history -> /* of all, and one hears from the camp in time */
		faults++;
		goBack(0); goBack(1); goBack(2);
		machine[key].heard = camp.log
	}
	:: d_step { WITHOUT == MEMORY -> machine[key].heard = 0 }
	od
}

init {
	byte n;
	atomic {
		for (n : 1 .. 63) {
			if
			:: ONE_EACH(n) -> run together(n)
			:: else
			fi
		}
		for (n : 0 .. 2) { run fault(n) }
	}
end:
	do
	:: d_step { camp.log < history -> meet(running); camp.log = (log > camp.log -> log : camp.log) }
	od
}
