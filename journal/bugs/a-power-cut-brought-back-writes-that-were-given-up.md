# A power cut brought back the wait for writes that had been given up

**Found by** the simulation with two offices, as a breach of P5: after a power cut, a voter took the folder that it had left for an old one.

**Cause.** The mark is synced when a process first writes it, and then at most every 5 s. While it stood still on an old folder, the mark that ended the wait was the first, and so was synced at once. Since it [gains writes meanwhile](bookings-on-a-stand-in-folder-vanished.md), that mark had to wait its turn. The voter gave up two streams' writes, and lost power a second later. Its disk still had a mark that named them, so it held reads back for them again. No write was lost, and no answer was wrong.

**Fix.** The tracker says which mark is the first since the folder was old, and the shell syncs that one without the pause. The simulated shell does the same, and its judge is unchanged. The other way was to have the judge excuse such a start, which would have left the needless wait.

**Cost.** One more sync, for which nothing waits. So a power cut during that sync can still bring the wait back, as it could before. The simulation doesn't show that, since its mark is synced in no time.

**Tests.** `highwater.TestOnlyTheMarkThatEndsAnOldFolderIsSyncedAtOnce` and `node.TestAHurriedMarkIsSyncedWithoutThePause`. The seed that showed it (33008, at commit ef27b0b9) passes with this fix alone.
