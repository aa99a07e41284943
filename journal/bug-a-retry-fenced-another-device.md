# The retry of an earlier amend made a later one from another device fail

replay-1. **Open.** It is mended but for one order of commits. A retry goes with its session as it is by then, so its fence also names what the author's other device has written at the same replicas since.
The first copy's `duplicate` lifted that fence only from its own stream, and only for an id without a counter.

Now a duplicate that lies behind the fence of its own id replaces that fence by the one that it would have left itself. That holds for any id, any stream and a numbered session.
A copy that is not behind the fence changes nothing, since it may be a later one that was sent without its session. `TestARetryDoesNotFenceWhatCameAfterItsFirstCopy` shows it. The effect `NarrowFence` of level 2 has changed its meaning.

What is left is a later change at another replica that commits before the first copy does, or whose first copy is at a replica that the session has not heard from since.
In the first case the log is the same as if there had been no retry, and the phone's amend had been the tablet's own earlier one, which must be superseded. Only an id for each session, in every write and token, could tell them apart.
The crew is told of it as a change. `TestARetryDoesNotFenceALaterChangeThatCommitsBeforeItsFirstCopy` is expected to fail.

A second attempt went to the sender, which alone knows that a write is a retry. The Go, TypeScript and Python libraries now send every attempt of one call with the tokens that the first had, or with the one that has answered those.
`client.TestARetryGoesWithTheSessionThatItsWriteFirstHad` and its two twins show it. A write now keeps its place among the requests in flight between attempts, so that a header stays bounded. The page sends nothing new while a write is unanswered.
That leaves a write which a person or a program sends again in a later call, as with `--id`. Its old token would let that answer go back on what the session has seen since, and call a final write tentative.
Nor can a replica tell such a retry by a counter lower than one in the token: overlapping requests look the same, and must keep their fences.

A third attempt lets the sender give both tokens. The header `Emberline-First-Session` only cuts the fence down to what the first copy had, and the answer still honours the present session.
The command line keeps that token with each change until it is final, and sends it when `--id` repeats the very same write. Go programs have `client.FirstSentWith`.
`TestARetryGuardsAgainstJustWhatItsFirstCopyDid` and `TestARepeatedCommandDoesNotSupersedeAnotherDevicesLaterAmend` show it. It costs one header, and a token in the profile for each waiting change.
What is left is a sender that doesn't say, a batch, a replica of 0.1.0, and a numbered session. The page's "make it urgent" sends a write again without the header too.

Two ways to mend those were weighed, and not built. An id for each session would change the token, every change, and every fence in the state, with its checkpoint, base and digest. A token that lists which rows its session has changed
needs no new rule, but must be extended at every write. Both must fall back on today's fence once release 0.1.0 has handed a token back, so neither ends the bug. And a slip in either would let an earlier change undo a later one in silence, where this bug is told.

No mend can be whole. Let the replica that takes the phone's amend run release 0.1.0. That write, and the token that the tablet has from there, are then the same bytes whether or not the two share a session.
If they do, and the tablet's amend is new, the phone's must be superseded. If they don't, and it is a retry, the phone's must stand. Among upgraded replicas either of those two ways would mend it, and neither has been tried.
