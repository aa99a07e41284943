# A change can go untold where a crew's writes share no session

xreach-8. **Ended in 0.3.0,** where [the list compares a set of answers](../open-answers.md). Both devices' answers stay open. The rest is as it was written for 0.2.0. [Within one session](#one-order-of-a-sessions-words) it is mended as far as we can find, and [between sessions](#what-is-left) it is not.
It began as what was left of [xreach-4 to xreach-6](a-second-seen-was-taken-for-an-old-one.md). A notice has one last word, and the rules must guess whether a write that comes later was made before it.
A crew acknowledges a dispatcher's move, but its view ignores that `seen`, since the lost copy of an amend stands elsewhere there. It then acknowledges what it sees. The log counts the first `seen`, and ignores the second as the older one.
That case has six writes, and is [mended](#the-mend).

Random stories met 5 such orders in 1.2 million. Each had seven writes about one booking, all from different replicas, and one had no `seen` at all. Where the crew's ids have no common `CLIENT`, three writes can do, and 4 orders in 1,000 did.

One attempt doubted every mark that comes after a `seen` of other slots. That mends the test. But a mark that is merely sent again, or late from a second device, looks the same, and would bring back a change that has been acknowledged.
It also does nothing for the stories without such a mark. A whole mend needs one order of all an owner's words, which the log doesn't have for copies that are outside the session.

A second person's stories had more cancels and lost copies, and left 23 orders of 720,000 untold, the shortest with five writes. Two more attempts erred on the side of listing, and neither was kept:

- Every outdated mark with other slots than the owner knew put the notice in doubt. That left 6 orders. But a crew that reads its list, amends a booking and then acknowledges the list would have that booking listed again.
- A `seen` that a later one had overtaken ended no doubt. That mended a single story. Both together left 5 orders.

In most of the rest, an earlier cancel or amend commits after a later `seen`, and wipes out what that had acknowledged, or an earlier word replaces an amend whose lost copy came first.

## The mend

A notice now keeps `Said`, the id of its owner's latest write about the booking, even of a `seen` that was ignored. A mark repeats it.

- A mark that was read with that write in view is never ignored for the order of commits. Nor is one whose `seen` has a lower counter. If it looks outdated, the booking is listed.
- A mark that was read without it can't replace other slots that were acknowledged, and the booking is listed.
- Nor does such a mark end a doubt if its `seen` has a lower counter than that write. Without this the mend left a change untold that had been told, as `TestAnOldMarkHidesNoAmendAfterALateCopy` shows.
- A cancel that commits after a later `seen` no longer wipes out what that acknowledged.

`TestAMarkCountsThoughItsViewIgnoredTheSeenBefore` shows it. So does `TestAMarkThatIsSentAgainHidesNoLaterOne`, with four writes, which the stories found once they kept marks and sent them again.
`go test ./internal/booking -run RandomStories -v -stories 30000` counts the orders:

| a crew's ids | orders | untold before | after | listed needlessly before | after |
|-|-|-|-|-|-|
| one `CLIENT` | 600,000 | 310 | 1 | 120,101 | 124,861 |
| one `CLIENT`, other seeds | 3,000,000 | 1,387 | 3 | 606,946 | 629,935 |
| two `CLIENT`s | 600,000 | 2,146 | 1,816 | 126,913 | 131,331 |
| half are turned away | 600,000 | 651 | 590 | 183,819 | 185,366 |

In the last two rows five orders are untold that had been told, and in the first two none.

It costs up to 4 % more needless listings in these stories. A crew that reads two states of a booking before it acknowledges either has the booking listed once more. An ignored mark now puts its notice again.
The formats of a mark, of a notice in a result and in a base, and of its columns have changed, all at rules level 2 and link version 2. A mark or a notice is longer by one id where `Said` is not `Learnt`, as after a `seen`. Checkpoints have a new version.

## A second reader

A second reader found that the mend holds, and that no change stayed once it was acknowledged. But with other seeds, late retries and ids without counters, six writes under one `CLIENT` were enough. Two more marks now end nothing:

- A late copy of an edit made the notice forget that a later `seen` had come. Now a `seen` with a lower counter that is behind another's fence can't replace other slots. `TestAnEarlierSeenHidesNoLaterOneAfterALateCopy` shows it.
- A `seen` ends no doubt if it is behind the fence of a later amend. `TestAnEarlierSeenHidesNoLaterAmend` shows it, with an order that had been told until a superseded amend left a fence.

Of 2 million orders, 8,750 were untold before the mends of xwave-3 and of this bug, 5,052 after them, and 3,959 now, for 0.6 % more needless listings. None of those has ids that are all of one `CLIENT`, and 48 had been told at first.
Wider forms of both rules were not kept, since together they list the booking that `TestASupersededAmendIsToldThoughAnEarlierSeenCommitsLate` holds to be known.
A third reader found no fault in the two rules, which only add doubt: of 300,000 orders with other seeds, 260 were untold with them and 387 without, and no change stayed once it was acknowledged.

The mark of a booking whose slot an early result had taken named the book as `Said`, and not the owner's amend. `TestAMarkOfASlotThatAnEarlyResultTookNamesTheOwnersLastWrite` shows it.
One more cost came to light. A `seen` of some hundreds of bookings with short ids is rejected as `too_large` if it commits after a later one that has a long id and names the same bookings, since each notice spells that id.

## Attempts that were not kept

- The id of the last `seen` alone, without the edits, left 22 of the 310. With no new field, and only the hash that a mark had, 48 were left.
- To doubt every mark that was read before the owner's last write, and not only after a `seen` or in doubt, cost 3 % more, mended few orders, and listed a booking that `TestASupersededAmendIsToldThoughAnEarlierSeenCommitsLate` holds to be known.
- A late copy that leaves the notice acknowledged mended one order in a million.
- For two `CLIENT`s we doubted a duplicate that is behind a fence, and any retry that counters can't place, and let only a higher counter end a doubt. All three left half, for 8 % more needless listings. The first two came back in the next mend.
- Never to ignore a mark after another `seen` listed a booking again whenever an old list was acknowledged twice, which `api.TestOnlyTheOwnerEndsAChange` forbids.

## One order of a session's words

Three writes were enough without a common `CLIENT`, since a cancel carried no session and a session doesn't name a copy whose answer was lost. Now the session orders an owner's words wherever counters can't.

- **A cancel names its session's waiting writes**, in a hint of level 2. If it fails it leaves a fence on the notice, and so does a duplicate that leaves a doubt. Without the hint, 28 orders of 480,000 are untold.
- **A lost copy needs no place of its own.** The session names its retry. If that commits from behind a later word's fence, the first copy may have wiped that word out, so the booking is listed. That goes for a `seen` too.
- **What nothing places starts a [trail](a-revoked-token-left-a-change-for-good.md).** That is a second copy or an overtaken edit that counters don't order with `Said`, and an ignored mark of other slots. Only a mark that was read after all of those then ends the change. A cancel that loses its id starts none if the booking holds nothing, since a later cancel must still end that change, as seed 7 of `--thief` showed.
- **A mark ends a doubt only if it was read after the owner's last write, and is ignored only if it is known to be old.** Views differ in the order of states, so the log's order doesn't show that.
  A notice records whether its mark was read after another `seen`, in place of the hash that marks had. A `seen` that is ignored always becomes `Said`.

`TestALostCopyUnderAnotherClientHidesNoLaterAmend`, `TestASessionOrdersWordsWithoutCounters` and `TestEveryOrderOfCommitTellsTheOwner` fail without it. So does `TestRandomStories`, which now demands that every change in a session is told.
These are 200,000 orders of each sort, from `-stories 10000 -stories-from 200000`:

| a crew's ids | untold before | after | listed needlessly before | after |
|-|-|-|-|-|
| one `CLIENT` | 0 | 0 | 43,100 | 45,350 |
| two `CLIENT`s | 325 | 0 | 45,585 | 53,681 |
| no counters | 638 | 0 | 47,466 | 59,224 |
| half are turned away | 98 | 0 | 62,634 | 67,714 |
| one `CLIENT`, and a thief | 6 | 0 | 79,664 | 80,479 |
| two, and a thief | 67 | 0 | 80,065 | 82,139 |
| no counters and no session | 7,860 | 4,580 | 38,779 | 51,098 |

With `-stories-wide` a story has up to eleven writes, with lost copies of a `seen`, rivals for a slot, and a book that commits late. None of 2.4 million such orders is untold now.
That is a search and not a proof. While we built this, each new few million orders showed another case, the last of them one in 2.4 million, and we mended each.

It costs 5 % more needless listings in these stories with one `CLIENT`, and up to a third more without. Where all commits in the order in which it was made, 10,000 stories have about 12 more.
Another 140 are of an edit that is answered `rejected` twice and takes effect after all. Its second copy now lists the booking, since the first may have had another answer.
A cancel is about 11 bytes longer for each other replica where its session has writes waiting. A change that a lost copy may have hidden is never past until it is acknowledged.
The formats of a mark and of a notice have changed, at rules level 2 and link version 2.

A number in every write, counted by the session, would order a lost copy at once. It would make every crew like the first row, which the fences now do without its bytes.

### A review

A review with other seeds found three faults, and each has a test that fails without its mend.

- A [numbered session](../numbered-sessions.md) didn't count a cancel that a retry had found, so its next write did not name that cancel. `TestANumberedSessionNamesTheCancelThatARetryFinds` shows it.
- A camp passed over the retry of a forgotten `seen`, which a voter now lists. That was in up to 3 of 100 wide stories. It now says `archived`, as `TestACampListsTheRetryOfAForgottenSeenAsAVoterDoes` shows.
- A camp lacks the fences that a voter has from edits of a forgotten booking, and so listed nothing for a retry behind one. Now it says `archived` for any waiting retry of such an edit, which a voter may not list at all.
  The tests are `TestACampListsARetryThoughOnlyAVoterHasTheFenceBeforeIt` and, for a revoked amend that a forgotten mark has named, `TestACampListsAPendingAmendThatAMarkHasNamed`.

Of 114,000 stories of up to six honest steps that commit in their order, with retries and marks that are sent again, none is untold. Twenty are listed once more than before, each with six steps and an old mark.
In 2 of 100,000 wide stories a camp left `by` out of a change, which is [now mended](a-camp-and-a-voter-named-other-holders.md).

### Counters without a session

That review also found that one `CLIENT` didn't help a program that sends no session token, since an edit that came out as it was shown was not held against counters. Two writes were enough, and 405 of 60,000 orders were untold.
Now an edit or a `seen` that commits after a word with a higher counter ends no change, even if no fence says so, and a book that commits late no longer makes the notice forget that word.
None of 300,000 such orders is untold, nor of 80,000 wide ones. `TestAnAmendWithoutASessionHidesNoLaterOneOfItsClient` and `TestRandomStories` fail without it.
Two wider forms were not kept, since they also overruled a fence, and listed what `TestASupersededAmendIsToldThoughAnEarlierSeenCommitsLate` holds to be known.
It costs 4 % more needless listings in those stories. After a thief's high counter, the crew's own edits of that booking are listed until it draws a new `CLIENT`.

## What is left

A crew amends on one device and is answered `booked`, but that amend is rejected at commit. An amend from its other device commits next as it was shown, and ends the change.
That is right if the second was made later, and hides the loss if it was made earlier. The two share no session and no `CLIENT`, and neither replica had the other's write.
So both histories give the log the same bytes, and no rule or protocol can answer them differently. Only the replicas' clocks differ, and those may be wrong. `TestAnAmendOnAnotherDeviceHidesNoLaterOne` is expected to fail.

Without a session or counters the mend is not a gain in every story: of 4,000, it tells 131 in all the orders tried that had an untold one, and leaves an order untold in 17 that had none.

The rules could list both histories. We built that in two ways, and measured 50,000 orders without a session, of which 1,193 were untold:

- An edit that neither counters nor a fence place after `Said` put the booking in doubt. That left 16 orders. But it listed a second amend from a single device with UUIDs, and needless listings in the order of the story rose from 6,080 to 11,160.
- Each edit also carried the `Said` of the view that accepted it, which spares the single device. That left 22. But it lists a crew's own edit, which came out as it was answered, whenever another of its devices had just edited the booking.
  The simulation's model holds that to be no change, and failed 4 seeds of 20. With doubt only for answers that differ about a booking with slots, it still failed seed 47000299 of `--owners`.

Neither was kept. To list such an edit we would have to change what a change is, and the model with it.
