# The budget of a write's searches

**Decision.** A write has a budget of 1.5 million units of about 100 ns. A search that runs out fails only its own fallback, and the result says so with the cause `too_costly`.
The rules remember what each condition has answered, keyed by the fields that it reads. The budget is charged as if they remembered nothing from earlier writes, so every replica reaches the same result.

**Figure.** The costliest writes that we could build for 5,000 resources take 67 to 165 ms on a busy machine. A batch of 10,000 writes, each with three fruitless searches by a condition on tags, takes 0.3 s of the primary if the fleet's tags are alike. It used to take minutes.

**We would undo it** if real fleets gave each resource a tag of its own, and crews sent large batches of fruitless conditions. That batch then takes about 37 s.

## The problems

At 3a356a2 a write that ran out was rejected, whatever fallbacks it had left, so that nobody would get something that they had ranked lower. But crews rank a fallback above a rejection.
One need with a few searches by `tags.exists(…)` over 4,000 tenders was rejected for good, though its last fallback named a free tender. Also, the budget was for one write, and 10,000 such writes held up every site.

The independent check had met the first problem, and we had written it down as a limit. No test sent costly writes in bulk, and the simulation's fleet is too small for a search to be costly.

## The design

- **One answer serves all resources that look the same to a condition.** If it reads only tags, a search that has refused one resource skips all with the same tags, without ordering them by distance or looking at their calendars.
- **A write pays for each answer once,** the first time that it needs it, even if an earlier write left it in memory. The work that is reported, by which the primary shares its time, counts only what was really done.
- **Half of the budget is set aside in equal parts for the write's searches.** Otherwise one costly search would make all the later ones fail too.

| the batch, on 5,000 tenders | for each write |
|-|-|
| All have the same tags | 31 µs |
| 96 different lists of tags | 127 µs |
| Each has a tag of its own | 3.7 ms |

The last case evaluates nothing after the first write either. Its time goes to ordering 15,000 candidates and looking up their answers.

## Options that lost

- **Evaluating without CEL's cost tracking** is about three times as fast: 1.2 µs against 3.8 for a loop over six tags. The budget would then need a static estimate for each candidate, and a second program for conditions whose estimate is poor.
  It would only just fit 16 different loops over 5,000 different lists of tags into the budget. As it is, 16 such loops fit for 2,000 lists, and 16 conditions like `"foam" in tags` fit for 5,000.
- **Charging what was really done** would let a batch do far more. But a new primary, whose memory is empty, would decide otherwise than the replica that had predicted the result.

## What still runs out

The limits allow a write 32 needs with 16 searches of 100 steps each. Over 5,000 resources that is 256 million looks, or 77 s at the budget's rate, at the primary and in every replay. So no budget can serve every write that the limits allow. The budget pays for about 100 passes over such a fleet, and `booking.TestLongSeriesOfSearchesInAFullFleet` shows two needs of 80 steps each running out.

A search could skip the steps before the first minute at which any taken resource becomes free. That would mend this case, but not one in which a condition refuses the free resources. It is not built.

## What the budget doesn't bound

A search is charged for the resources that it has passed only when it ends. So a write can exceed the budget by one pass over its kind, which took about 1 ms for 4,000 resources. A fleet of several hundred thousand would need a check within the pass.
