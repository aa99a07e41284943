# After a pause, one fast clock moved a whole camp's time

**Found by** seed 153 of `sim --owners --restless --seasons --holds`, at d36d1d48.

**Cause.** After a pause, a reading that is behind may have waited in its connection, and is moved up by as much as the pause. That was also done to the first reading of a new link, which was behind only the replica's own fast clock.

**Fix.** Only a link from before the pause can be late, except at a voter. Without that exception, two servers' greetings that had waited through a pause dated a commit 36 hours back, in seed 521 at 691256c4. `replica.TestGreetingsThatWaitedThroughAPauseDateNoCommitBack` shows that.

**Test.** `replica.TestALinkThatOpensAfterAPauseTellsNoOldTime`.
