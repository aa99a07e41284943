# The libraries forgot a lost edit, or took it for another CLIENT's

**Found by** a tester (a model), in the fixes for 0.4.1.

**How it showed.** After `a:1`, the answer to `b:1` was lost. `a:3` was still superseded if an `out_of_service` `b:2` was answered in between, or if `b:1` was the step of a plan `a:2`.

**Cause.** [The fix](a-lost-edit-superseded-the-next.md) had its own copy of the replica's rule for which writes have a place, and under which id. The copy was wrong in both. By reading, we also found that only the last loss's `CLIENT` was kept, though calls may overlap.

**Fix.** The copy is gone. Any lost write counts, a plan has a `CLIENT` of its own, and losses are forgotten only when a write that has told the session of them is answered.

**Not chosen.** To tell the session of every loss, whatever its `CLIENT`. After two lost edits, a program that restarts from an older token would then come before the second, and be superseded.

**Cost.** The token `00` is sometimes sent needlessly, as after a lost book. A restart still forgets the loss (order-9).

**Tests.** In `client/testdata/scenarios.json`, which all three libraries run: "an answer under the lost edit's CLIENT doesn't make up for it", and the two after it.

## The fix let losses pile up

**Found by** another tester (a model), before the release.

**How it showed.** A program had had 64 failed calls under one `CLIENT`, in a row or with answers between. Its lost `b:1`, at a dark camp, then undid its next edit, at the office, in 10 of 10 bookings.

**Cause.** Answers under the same `CLIENT` no longer cleared the count, so it grew for the program's life. The token stops growing at 64, and from there the lost edit and the next carried the same one, and tied. The row that had checked the clearing was replaced in the same change, and no test reached the cap.

**Fix.** The token need only exceed what a lost call has carried. So a loss sets the count to one more than the session has been told, and any number of losses under one `CLIENT` count once.

**Not chosen.** To clear the count on any answer, which brings the first bug back and doesn't help failures in a row. To raise the cap, which only puts the tie off.

**What remains.** 64 unanswered calls in a row, with several `CLIENT`s among them, still reach the cap (order-10), as they did before either fix.

**Test.** In the same table: "losses under one CLIENT count once".
