# The retry of an earlier amend made a later one from another device fail

replay-1. **Open.** It is mended but for one order of commits. A retry goes with its session as it is by then, so its fence also names what the author's other device has written at the same replicas since.
The first copy's `duplicate` lifted that fence only from its own stream, and only for an id without a counter.

Now a duplicate that lies behind the fence of its own id replaces that fence by the one that it would have left itself. That holds for any id, any stream and a numbered session.
A copy that is not behind the fence changes nothing, since it may be a later one that was sent without its session. `TestARetryDoesNotFenceWhatCameAfterItsFirstCopy` shows it. The effect `NarrowFence` of level 2 has changed its meaning.

What is left is a later change at another replica that commits before the first copy does, or whose first copy is at a replica that the session has not heard from since.
In the first case the log is the same as if there had been no retry, and the phone's amend had been the tablet's own earlier one, which must be superseded. Only an id for each session, in every write and token, could tell them apart.
The crew is told of it as a change. `TestARetryDoesNotFenceALaterChangeThatCommitsBeforeItsFirstCopy` is expected to fail.
