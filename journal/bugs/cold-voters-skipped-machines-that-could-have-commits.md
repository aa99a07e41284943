# Cold voters skipped machines that could have had commits

**Found by** two testers (models), on real processes. Each of four stories made one tender final twice after the voters went back to snapshots.

**How it showed.** The machine that had the later commit was off, and the voters went on without it. It was:

- a removed voter whose office has another voter, as after the usual replacement;
- a voter that was only cut off at its removal, and ran on;
- a camp's second server, enrolled before the snapshot and first linked after it;
- a server's replacement, while the old machine of that name ran again. A force didn't name that one either.

**Cause.** The earlier mends had each added a case to `liveSites`, which only says whether a *site* is awaited. Whether it has been *heard* went by another list, of the names of servers in the census. So any other machine of the site answered for the one that mattered.

**Fix.** One list, by key: `host.servers`. It has every camp's server from its enrolment, and every voter without a seat, until that key is revoked or retires. Both questions go by it. A machine that seems replaced stays in it, which also ends the hiding of a replacement by a machine that 0.4.0 had replaced.

**Cost.** A dead server or a removed voter that nobody revokes now holds up every cold start, until a force. The guides already had them revoked. Enrolled servers are in a list apart from the census, where an entry would count as heard, stand in the way of a new level, and end its predecessor's listing.

**Tests.** `TestColdVotersWaitForAVoterThatWasOutOfReachAtItsRemoval`, `TestColdVotersWaitForAnEnrolledSpareBesideTheServerInReach` and `TestAServersOldMachineDoesNotAnswerForItsReplacement`.
