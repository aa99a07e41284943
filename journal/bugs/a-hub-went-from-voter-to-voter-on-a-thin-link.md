# A hub went from voter to voter on a thin link

**Found by** `TestAnUrgentWriteIsQuickAfterTheHubHasChangedVoters`, once an unrelated change had shifted its run. It was not tried on real processes.

**How it showed.** At 80 kbit/s up, a hub with a backlog turned from a stalled voter, and then from three healthy ones within 12 s. An urgent write took 7.8 s, where 4 are allowed.

**Cause.** A hub leaves a source that owes commits and is silent for 0.6 s. The link that it has just closed still empties its socket over the same uplink. So the new source got the request for commits late, was silent meanwhile, and was left with a full socket in its turn.

**Fix.** For 10 s after such a turn, silence alone makes the hub leave no source.

**Cost.** If the second voter dies within those 10 s too, the hub waits for the rest of them, for word of a new primary, or for the link's own time limit.

**Test.** That one, and `TestAHubThatHasJustTurnedBearsItsNewSourcesSilence`.
