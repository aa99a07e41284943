# `keep` didn't hold the answer to a retry at another replica

check-6. **Mended in 0.3.0** for any retry with [its ticket](../session-token.md). Without one no design can help, and the crew is told. The rest is as it was written for 0.2.0, which left it open where the retry shows no sign of its first copy, or draws on a hold. A write with `keep` was answered `pending`. Its retry with `stale=ok`, at a camp that lacked it, was answered with a tender, and it committed with another, although that one was free.
The first copy decides the id, and had recorded no answer. The judge of [the independent check](../independent-check.md#at-70d766d6) leaves out writes that went to several replicas, but its records had four such cases.

[The mend of history-3](answer-after-pending-was-not-kept.md) needed the first copy to be at hand. Now the session token has a checksum of the id of each such write, and any replica answers its retry `pending` until it has the final result.
`e2e.TestARetryThatAsksToKeepIsPendingAtAReplicaThatLacksItsFirstCopy` fails without that.

A second reader found four faults in that mend. Their tests are in `unshown_test.go` of `internal/replica` and `internal/api`.

- A full list lost its newest writes when the tokens of overlapping requests were joined. It is now joined as vouchers are.
- A replica with another copy, whose answer had been lost, still gave that answer. Now it is `pending` too, unless the session has a voucher. Such a retry can't be made urgent there, since it would pass a copy that has slots to keep.
- An urgent retry was judged by the slots that it would have been answered, and so passed a cancel that freed those it got.
- A replica that stopped during a wait answered `pending` with a token that didn't say so.

A replica that had yet to hear of rules level 2, such as an emptied one, named no write. Now it does at any level, as `e2e.TestARetryThatAsksToKeepIsPendingAfterAFirstCopyAtLevelOne` shows.

The judge in `check/` now holds every retry with the token to this. Two records from before the mend break that 44 and 40 times.

It costs a new part of the token, with four bytes for each of the latest 32 such writes. They stay, since a token doesn't say which of its writes have committed. If the first copy has been lost with its laptop, the retry is still `pending`, and so can't enter a hold. A new id gets an answer.

## When the first answer was lost

Then the token says nothing, so the request must. The three clients add `retry=true` when they move on from a replica that may have stored the write, and so does the command line for `--id` at another replica. A connection that was never made doesn't count.
It is a parameter since release 0.1.0 would refuse a new header from a browser. Such a retry is `pending` if it has `keep` and a fallback, and would be shown slots that no copy at hand records. `Emberline-First-Session` counts too, unless the replica has a copy, or the first answer may have arrived.
A rejection and a write without fallbacks are still answered, since `keep` can't fail them. So is an answer in the site's hold, which a copy that is shown nothing can't enter.
`e2e.TestARetryAfterALostAnswerIsNotShownWhatTheFirstCopyWouldPassOver` and the last two tests in `internal/replica/unshown_test.go` fail without that.

The driver in `check/` declares only late retries of amends, so we measured with a copy that threw answers away and declared every retry. Each row is one run of 150 s, and counts the retries with `keep` that had no final result at once.

| form | answers lost | retries | `pending` | commit as booked | not kept, though free |
|-|-|-|-|-|-|
| none | 8% | 543 | 21% | 79% | 1 |
| every declared retry that has no copy at hand | 8% | 568 | 40% | 79% | 0 |
| the narrow form, but not if the replica lacks a write of the session | 8% | 522 | 31% | 80% | 3, all with `stale=ok` |
| none | 40% | 1,512 | 18% | 82% | 4 |
| the narrow form, but only without a copy at hand | 40% | 1,624 | 25% | 82% | 1, with a copy at hand |
| as it is now | 40% | 1,456 | 27% | 83% | 0 |

The counts of wrong answers are too small to prove much. The broad form showed no loss of bookings there, but it withholds more, and would shut a retry out of a hold in force.
The cost is that such a retry stays `pending` until it commits, also if no first copy was stored. No declared retry gets a new cover.

A second reader found two faults in that.

- A write that had been answered `booked` was declared too, if it was sent again and failed over, as with `--wait --stale`. That copy was `pending`, committed first, and lost slots that were kept before the mend.
  Now a client remembers its latest 10,000 or more tentative bookings and declares no request that has one, and the command line goes by its home. `e2e.TestAWriteThatWasAnsweredBookedIsNotDeclaredWhenItIsSentAgain` fails without that, as does a test of each other client.
- In Go and Node a connection that timed out counted as made. So a crew whose first URL lay beyond a dead link got `pending` and no cover. `client.TestAConnectionThatTimesOutMakesNoRetry` shows it. A browser still can't tell, and nor can Node if `patienceMs` ends first.

Release 0.1.0 ignores the parameter, as `e2e.TestADeclaredRetryIsAcceptedAtReleaseOne` shows.

## What is left

- A retry that is not declared and has no such token: from another home or program, in a library's later call without Go's `SentBefore`, or at release 0.1.0, which also adds nothing to the token's list and drops it at a reset. `e2e.TestKeepHoldsTheAnswerToARetryWhoseFirstAnswerWasLost` is expected to fail.
- A retry that is answered inside its site's hold, or from a copy at hand while a third is elsewhere.
- A write that was answered, whose retry elsewhere is `pending` and commits first. The mend adds one way to this: a client that didn't have the answer sends the write again, isn't told of that answer, fails over, and would have been answered, as with `stale=ok`.
  A replica can't tell that from a lost answer, and to answer both is the third row of the table. We kept the mend, since the case that it ends needs only a lost answer. `e2e.TestKeepHoldsAnAnswerThatAnEarlierClientHad` is expected to fail.

The first copy to commit decides, and the crew is told of any difference.
No mend can be whole. The second replica gets the same undeclared request and token whether or not the first arrived, and must answer a new write. The primary may decide the first copy before the second is even sent, and a final result never changes.

The token's list could also [be lost to an overlapping request](an-old-token-pushed-a-new-list-out.md), which is mended.
