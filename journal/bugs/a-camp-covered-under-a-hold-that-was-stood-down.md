# A camp went on covering under a hold that had just been stood down

**Found by** the review of cut-off camps at 28fc2a94, as a lead. A later run of random load lost ten covers as `released`, when a link dropped again 19 s after its return.

**Cause.** The primary stood the hold down without the camp's knowledge.

**Fix.** [Keepers](../standing-a-hold-down.md). A replica saves that it has stopped covering before it answers.

**Test.** `replica.TestAServerThatHasAnsweredCoversNothingEvenAfterARestart`. The simulation now refuses any `released` that no `put_hold` explains.
