# A revoked write with a high counter outranked a crew's later words

xthief-5. A second reader saw it in the code. A thief sends an amend under a crew's `CLIENT` with a very high counter. It is rejected as `token_revoked`, and rightly listed, since it might be the crew's own.
But all that the crew then said under that `CLIENT` had a lower counter, and was taken for an earlier word. So its `seen` ended nothing, and its amend outdated no mark. An old mark under another `CLIENT` could then hide the loss of that amend.

Two attempts failed. The first let counters say nothing against a mark that names the last word. An old mark then hid a lost amend under the same `CLIENT` too, so we undid it.
The second also had every edit of a booking in doubt replace `Said`. But a mark names only the last write, so it looked fresh whenever the thief's came last in both the view and the log.

A notice now has a `Trail`, which is zero until a write of a revoked token or replica reaches it. From then on it is a hash of all its owner's writes about the booking, in their order, and a mark repeats it.
Only a mark with the same trail ends a doubt, and no counter makes the rules ignore one. A trail also begins when a mark names a write with a higher counter than its own `seen`, which shows the counter of a thief whose token was still good.
Until then that thief's write is the crew's own word to the log, as his `seen` would be.

The random stories now have a thief, and a crew that has used the revoked token too. They showed a sibling: a revoked write leaves no fence, so the crew's earlier amend could end the change of its later, revoked one. Now only a mark ends that.
Of 80,000 such orders, 44,448 left a change that could not be acknowledged, and now none does.
`TestARevokedWriteWithAHighCounterOutranksNoLaterWord`, `TestAChangeCanBeAcknowledgedAfterAThiefsAmendHasTakenEffect` and `TestRandomStories` fail without it.

It costs up to 10 bytes in such a notice and its mark, whose formats have changed at rules level 2 and link version 2, and one byte in memory for every other notice. Checkpoints have a new version.
A booking with a trail is listed once more if its mark was read in another order of writes than the log's. A revoked write is now listed even if it was answered with the slots that the booking has.
