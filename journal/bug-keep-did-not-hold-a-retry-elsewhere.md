# `keep` didn't hold the answer to a retry at another replica

check-6. **Open** where the retry shows no sign of its first copy. A write with `keep` was answered `pending`. Its retry with `stale=ok`, at a camp that lacked it, was answered with a tender, and it committed with another, although that one was free.
The first copy decides the id, and had recorded no answer. The judge of [the independent check](independent-check.md#at-70d766d6) leaves out writes that went to several replicas, but its records had four such cases.

[The mend of history-3](bug-answer-after-pending-was-not-kept.md) needed the first copy to be at hand. Now the session token has a checksum of the id of each such write, and any replica answers its retry `pending` until it has the final result.
`e2e.TestARetryThatAsksToKeepIsPendingAtAReplicaThatLacksItsFirstCopy` fails without that.

A second reader found four faults in that mend. Their tests are in `unshown_test.go` of `internal/replica` and `internal/api`.

- A full list lost its newest writes when the tokens of overlapping requests were joined. It is now joined as vouchers are.
- A replica with another copy, whose answer had been lost, still gave that answer. Now it is `pending` too, unless the session has a voucher. Such a retry can't be made urgent there, since it would pass a copy that has slots to keep.
- An urgent retry was judged by the slots that it would have been answered, and so passed a cancel that freed those it got.
- A replica that stopped during a wait answered `pending` with a token that didn't say so.

A replica that had yet to hear of rules level 2, such as an emptied one, named no write. Now it does at any level, as `e2e.TestARetryThatAsksToKeepIsPendingAfterAFirstCopyAtLevelOne` shows.

The judge in `check/` now holds every retry with the token to this. Two records from before the mend break that 44 and 40 times.

It costs a new part of the token, with four bytes for each of the latest 32 such writes. They stay, since a token doesn't say which of its writes have committed. If the first copy has been lost with its laptop, the retry is still `pending`, and so can't enter a hold. A new id gets an answer.

What is left is a retry without that token, as when the first answer was lost, or after 32 more such writes. Release 0.1.0 adds nothing to the list, and a reset there drops it. The first copy to commit decides, and the crew is told of any difference. `e2e.TestKeepHoldsTheAnswerToARetryWhoseFirstAnswerWasLost` is expected to fail.
No mend can be whole. The second replica gets the same request and token whether or not the first arrived, and must answer a new write. The primary may decide the first copy before the second is even sent, and a final result never changes.
A replica could answer `pending` to every request that is declared to be a retry. But most of those follow a laptop that was out of reach and has no copy. They would all be shown nothing, and lose their way into their camp's hold, which is worse than a change that is told.

The list can also be lost early. If 32 such writes replace it while another write of the session is under way, that write's token can bring the old list back in their place.
Two lists with nothing in common don't say which is the newer. A count in the token might, but we have not tried that. `replica.TestAnOverlappingWriteLeavesAFullBatchOfPendingWritesInTheToken` is expected to fail.
