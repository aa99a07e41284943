# A thief's cancel hides a later amend of the crew's

xthief-6. **Ended in 0.3.0,** where [the list compares a set of answers](../open-answers.md). Counters replace nothing, and the two histories below now differ in what the cancel names. The rest is as it was written for 0.2.0. A thief cancels a booking with its owner's token, while that is good, under the owner's `CLIENT` and with a high counter. The crew then amends it in a cut-off camp, and is answered `booked`.
The booking ends up cancelled, and nothing is listed, since the cancel passes for the crew's last word.

No rule can tell this from a crew that amends and then cancels, where the list must be empty. Both give the log the same bytes, in either order of commits. The thief can claim the crew's session too, since he need only name a place further on in the camp's stream.
`booking.TestAThiefsCancelHidesNoLaterAmend` builds both histories, checks that their writes are equal, and is expected to fail.

We tried to list both, in two ways, and kept neither:

- A cancel's counter no longer spared an amend that commits after it. That lists a crew's own cancel, against [the documented rule](../../spec/changes.md#limits). And the thief hid the amend again with one more write, whose fence claims the session.
- Every amend that was answered `booked` and fails behind a later word was listed, whatever counters and fences say. That stopped the false fence too. But it listed a crew's own amends that its later ones had replaced, which failed four tests, and the random stories had up to 9 % more needless listings.

Neither helps if the amend commits first, and the thief chooses when to send his write. That log is of an ordinary amend and an ordinary cancel, so we would have to list every cancel of a booking to the crew that made it. He could then acknowledge that.
Only the token's revocation ends it. From then on his writes [put the booking in doubt](a-revoked-token-left-a-change-for-good.md).
