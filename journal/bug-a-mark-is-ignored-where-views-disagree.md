# A change can go untold where a crew's own writes commit far out of order

xreach-8. **Open in part.** This is what is left of [xreach-4 to xreach-6](bug-a-second-seen-was-taken-for-an-old-one.md). A notice has one last word, and the rules must guess whether a write that comes later was made before it.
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

## What is left

With one `CLIENT`, the orders that are known have seven writes or more, with a `seen`, and most have a second copy of an amend or a cancel.
With two, three writes still do, and `TestALostCopyUnderAnotherClientHidesNoLaterAmend` is expected to fail. A cancel has no session, so nothing in the log tells one that was made before another `CLIENT`'s amend from one that was made after it.

We built these too, and kept none:

- The id of the last `seen` alone, without the edits, left 22 of the 310. With no new field, and only the hash that a mark has, 48 were left.
- To doubt every mark that was read before the owner's last write, and not only after a `seen`, cost 3 % more, mended few orders, and listed a booking that `TestASupersededAmendIsToldThoughAnEarlierSeenCommitsLate` holds to be known.
- A late copy that leaves the notice acknowledged mended one order in a million.
- For two `CLIENT`s we doubted a duplicate that is behind a fence, and any retry that counters can't place, and let only a higher counter end a doubt. Each mended a fifth to a third, and all three left half, for 8 % more needless listings.
  The first would also list an ordinary retry that is behind its own fence, and with the last an amend from a second device would not end a change.

A whole mend needs one order of all an owner's words, so a cancel and a lost copy would have to carry their place in the session.
