# An amend passed the urgent booking that it had seen

**Found by** the review of the known limits at 28fc2a94.

**How it showed.** A voter without a primary showed a camp's urgent booking, and a dispatcher amended it. The amend was commit 5, `not_arrived`, and the booking commit 3007.

**Cause.** The voter had only the express copy. The amend waited for that, but the primary declined it, and the ordinary copy was behind a backlog.

**Fix.** In a tentative view, an express copy has no effect unless its ordinary copy has come, and then it is a duplicate. To make the amend wait for the ordinary copy would stall it for good if the camp never returned.

**Cost.** Such a replica may offer the slot to another crew until either copy commits, as it would for any write that it lacks.

**Test.** `replica.TestAReplicaWithOnlyTheExpressCopyShowsNoBooking`.
