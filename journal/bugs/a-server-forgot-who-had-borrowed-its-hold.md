# A server forgot who had borrowed its hold

**Found by** the review of the fixes for covers at 7def2f91. A covered booking that was only on a laptop which was off was lost as `released`.

**Cause.** A server called on all laptops only if its folder was newer than the switch. A snapshot from before the outage, or a spare from the shelf, has an older folder with an empty book. And when the rules level was raised in the outage, a server cleared its book before it had joined, since nothing was asked of it yet.

**Fix.** A server calls on every laptop if this run began after the switch, or if another server was revoked before it had answered. It keeps its book while it has yet to join a hold that is in force.

The review of the operator's tools found the same after `emberline restore`. A restored book may also lack an answer, so a restore now empties it, and the server covers nothing until it has been in touch.

**Cost.** After any restart of its server in an outage, a hold waits for all the camp's laptops. [The design](../standing-a-hold-down.md#when-a-servers-book-of-borrowers-can-be-trusted) has the cheaper rules that we turned down.

**Tests.** `replica.TestAServerThatIsPutBackToACopyCallsOnEveryLaptop`, `TestARestoredServerCoversNothingUntilItHasBeenInTouch`, `TestASpareFromTheShelfCallsOnEveryLaptop`, `TestASecondServerCallsOnEveryLaptopOnceTheFirstIsRevoked` and `TestRaisingTheLevelInAnOutageForgetsNoBorrower`.
