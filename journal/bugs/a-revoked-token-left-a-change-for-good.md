# A revoked write with a high counter outranked a crew's later words

xthief-5. A second reader saw it in the code. A thief sends an amend under a crew's `CLIENT` with a very high counter. It is rejected as `token_revoked`, and rightly listed, since it might be the crew's own.
But all that the crew then said under that `CLIENT` had a lower counter, and was taken for an earlier word. So its `seen` ended nothing, and its amend outdated no mark. An old mark under another `CLIENT` could then hide the loss of that amend.

Two attempts failed. The first let counters say nothing against a mark that names the last word. An old mark then hid a lost amend under the same `CLIENT` too, so we undid it.
The second also had every edit of a booking in doubt replace `Said`. But a mark names only the last write, so it looked fresh whenever the thief's came last in both the view and the log.

A notice now has a `Trail`, which is zero until a write of a revoked token or replica reaches it. From then on it is a hash of the owner's writes that touch the notice, in their order, and a mark repeats it.
Only a mark with the same trail ends a doubt, and no counter makes the rules ignore one. A trail also begins when a mark names a write with a higher counter than its own `seen`, which shows the counter of a thief whose token was still good.
Until then that thief's write is the crew's own word to the log, as his `seen` would be.

The random stories now have a thief, and a crew that has used the revoked token too. They showed a sibling: a revoked write leaves no fence, so the crew's earlier amend could end the change of its later, revoked one. Now only a mark ends that.
Of 80,000 such orders, 44,448 left a change that could not be acknowledged, and now none does.
`TestARevokedWriteWithAHighCounterOutranksNoLaterWord`, `TestAChangeCanBeAcknowledgedAfterAThiefsAmendHasTakenEffect` and `TestRandomStories` fail without it.

A review found three more faults. The thief's counter stayed in an acknowledged notice, and hid a later amend of the crew's that was superseded. Now an answer that a counter or a fence sets aside puts a notice with a trail in doubt.
A thief whose token was still good could leave a fence that never passes, which stopped every mark. Now that begins a trail too, and a mark with the same trail passes fences. So a trail also tells two copies of one write apart.
And a revoked cancel of a booking that held nothing was listed by voters, but not by a camp that had forgotten the booking. Now neither lists it.
The tests are `TestAnAcknowledgedTheftHidesNoLaterAmend`, `TestAThiefsFenceKeepsNoChangeListedAndHidesNone`, `TestATrailTellsTheCopiesOfAWriteApart` and the robbed stories of `TestACampListsAsAVoterOrSaysArchivedInRandomStories`.
Nothing tells a cancel with a good token from the crew's own later one, so with a high counter it [still hides](a-thiefs-cancel-hides-a-later-amend.md) that an amend has failed. That thief could acknowledge the change as well.

A second review found that a trail which began without a notice took in nothing of the crew's. So a mark from before an amend that had left no notice still had the log's trail, and could hide that amend's change.
That was one order in 160,000. The trail now begins with the edit that made the booking's version, as `TestATrailTakesInTheEditThatLeftNoNotice` shows.

It costs up to 10 bytes in such a notice and its mark, whose formats have changed at rules level 2 and link version 2, and one byte in memory for every other notice. Checkpoints have a new version.
A booking with a trail is listed once more if its mark was read in another order of writes than the log's. A revoked write is now listed even if it was answered with the slots that the booking has.
An honest fence can begin a trail too. That happened in 1 of 100,000 random orders under one `CLIENT`, and in 496 under two.
