/* The steps that only a changing roster has. */

#define SETTLED(l) (voter[l].counts == entry[voter[l].log].roster && voter[l].counts == voter[l].known)
#define OWN(l, e)  ((e) <= entries && entry[(e) % (ENTRIES + 1)].committed && entry[(e) % (ENTRIES + 1)].term == voter[l].term)
/* The first leader's log begins committed. */
#define PRIMARY(l) (voter[l].role == LEADER && (voter[l].term == 1 || OWN(l, 1) || OWN(l, 2) || OWN(l, 3) || OWN(l, 4)))

/* The primary promotes or removes the other, which may be itself. With SWAPS it removes a voter, and promotes the one learner. */
#define LEARNERS(l)  ((BIT(VOTERS) - 1) & ~(ROSTER(voter[l].log) | entry[voter[l].log].removed))
#define CHANGED(l, v) (SWAPS -> (ROSTER(voter[l].log) ^ BIT(v)) | LEARNERS(l) : ROSTER(voter[l].log) ^ BIT(v))

proctype change(byte self, other) {
end:
	do
	:: d_step { PRIMARY(self) && SETTLED(self) && entries < ENTRIES && entry[me.log].epoch < CHANGES && IN_GROUP(self, other) &&
		(!SWAPS || IN(ROSTER(me.log), other)) && MINORITY(FORGETFULS, CHANGED(self, other)) ->
		extend(self);
		entry[entries].removed = entry[entries].removed | (ROSTER(entries) & BIT(other));
		entry[entries].voters = CHANGED(self, other);
		entry[entries].epoch++;
		entry[entries].earlier = entry[entries].roster;
		entry[entries].roster = entries;
		printf("%d makes entry %d, with the voters %d\n", self, entries, ROSTER(entries));
		syncSoon(self);
		sortVoters()
	}
	od
}

proctype adopt(byte self) {
end:
	do
	:: atomic { NEWER(history, me.known) ->
		/* Any committed roster, whether or not its log holds it. */
		select (oldLog : 1 .. entries);
		d_step {
			if
			:: IS_ROSTER(oldLog) && HOLDS(history, oldLog) ->
				printf("%d hears of the roster in entry %d\n", self, oldLog);
				learn(self, oldLog)
			:: else
			fi;
			oldLog = 0;
			sortVoters()
		}
	}
	:: d_step { me.role == LEADER && NEWER(me.log, me.counts) && HOLDS(history, entry[me.log].roster) ->
		me.counts = entry[me.log].roster;
		printf("%d counts by the roster in entry %d\n", self, me.counts);
#if WITHOUT != KEEPING_FIRST
		learn(self, me.counts);
#endif
		if
		:: IN(ROSTER(me.counts), self) -> recount(self)
		:: else -> resign(self)
		fi;
		sortVoters()
	}
	:: d_step { me.role == RECOVERING && ROSTER(me.known) == BIT(self) ->
		printf("%d is the only voter, and asks nobody\n", self);
		join(self, 0, 0);
		sortVoters()
	}
	od
}
