# A returning camp waited for a voter that was itself catching up

**Found by** the review of the links at 28fc2a94. The camp had an idle link to a current voter meanwhile.

**Cause.** The parent stayed the source as long as it brought anything at all.

**Fix.** A voter that says that it lacks over 32,768 commits is the last choice, once the camp has nearly all that it has and another voter is current. The camp's bookings were then final after 4.6 s.

**Only weighed.** Comparing the two voters' commits alone. The source's status waits behind two seconds of a flood and the standby's does not, so camps would change voters all through a mass return.

**Test.** `topology.TestACampLeavesAVoterThatIsCatchingUpOnceItWouldWaitForIt`.
