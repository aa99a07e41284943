# A returning camp covered a unit that had been taken all along

**Found by** the review of cut-off camps at 28fc2a94. A result that came ahead of the log overlapped the end of another crew's long booking. The rest of that booking then looked free, was covered, and was rejected as `unfounded`.

**Cause.** The view hid the whole slot, and put it in doubt only if a waiting write had made it. But the missing commit may only have shortened it.

**Fix.** Every hidden slot is in doubt. It is still offered as free, tentatively.

**Test.** `state.TestASlotThatGivesWayToAnEarlyResultIsInDoubt`.
