# Unfilled requests

[A request is now a row](stored-requests.md), and the file below only serves to find the rows.

**Decision.** The result of a book that got nothing repeats the first choice of each need, as a *want*. The tables append wants to a file on the shelf and do nothing else with them. Every replica indexes that file in the background.

**Figure.** On the usual mix a commit takes 7.05 bytes on a far link, where it took 7.15. **On a bad day it takes 16.28, where it took 15.32.** The aim was to send no more, so that was a miss. [Closer predictions](paying-for-wants.md) have since brought it to 15.49.

**We would undo it** if the downlink limited a return on a bad day. Wants would then follow later, in an annex.

## The problem

A camp's log has results and no requests. A rejected result had its owner, labels and cause. A lost one also had the slots that were shown, until the crew acknowledged them. Neither said what was needed, or when.

## What a want holds

These are bytes a commit in `TestBytesOfAReturnDoNotRise`.

| | usual, missed | bad day, missed | bad day, another camp's backlog | bad day, its own |
|-|-|-|-|-|
| No wants | 7.149 | 15.32 | 18.72 | 1.19 |
| Whole needs | 7.165 | 18.91 | 27.36 | 1.39 |
| Fallbacks up to 32 bytes | 7.163 | 16.94 | 21.64 | 1.35 |
| Up to 16 bytes (47f77487) | 7.163 | 16.60 | 20.51 | 1.34 |
| First choices | 7.159 | 16.43 | 20.23 | 1.34 |
| **The same, with a table of its own for the effect after a rejection's notice** | 7.046 | 16.28 | 20.02 | 1.15 |

We had reckoned on 1% for whole needs, from the usual mix. But the books that fail on a bad day are those with several needs. The fallbacks have all failed anyway, and a dispatcher is shown what is free.

| only weighed | |
|-|-|
| No wants in the log; voters list from the bodies | It sends nothing, but a camp could list only its own site's refusals. |
| First choices, and the fallbacks from the body where a replica has it | Bodies are unpacked a block at a time, so a page would take too long. Replicas would also give different lists. |

## Where wants are kept

A rejected write takes no memory, and we wanted to keep it so. A row for each in the booking's extras would have been the least code, since undo, checkpoints and bases come with those. It would have cost every laptop some 20 bytes for each, by our estimate, whether or not anybody looked.

Only whole batches of the file are indexed, and a batch is named by its place on the shelf. So forks share one index, and need no hook at a commit or an undo. The last batch and an overlay's wants are looked through at each list.
A withdrawal is one more row. Whether a request is filled is looked up when it is listed, so no cancel or divert has to find the wants that it reopens.

## What a list costs

`api.BenchmarkDispatchLists` times pages of 1,000 through HTTP, among 2 million bookings and 200,000 refused books that all lie ahead. Its first form had no request that was filled or withdrawn, and gave 13 ms. That flattered us: a list read each such want from the shelf before it could pass over it.
All these are single runs on a busy machine.

| with 20,000 settled requests ahead of the page | before | after |
|-|-|-|
| A page | 92 ms | 15 ms |
| The first page, which built the index under the lock | 318 ms | 27 ms |

- **A withdrawal marks the wants that it ends** as it is indexed, with its batch, since an older fork may share the index.
- **A want remembers the booking that was last seen to fill it.** Each list asks its own view whether that is still active, so the hint can't go stale. We timed this and the last only together.
- **Servers index ahead,** in slices, for at most a tenth of the lock's time. A laptop would pay 56 bytes a want for a list that it may never be asked, so at first it indexed only when asked.
- **The wants of the same labels form a chain.** A crew's own list had scanned them all: 17.5 ms at 20 million bookings, and now 0.03 ms.

That benchmark did not load 20 million in 28 minutes. `booking.BenchmarkGrowingRecord` has the same traffic without HTTP, and with the shelf in memory:

| | 2 million | 20 million |
|-|-|-|
| Everybody's page, in two runs | 7 and 11 ms | 5 and 9 ms |
| An incident's | 5 ms | 3 ms |
| A booking's history | 0.02 ms | 0.3 ms |
| Both indexes from nothing, in two runs | 0.3 and 0.7 s | 3.3 and 4.3 s |
| The longest slice of that | 12 and 77 ms | 160 and 181 ms |

We take the longest slices to be those in which the index doubles.

**Laptops now index ahead too,** but not while they apply more than 10,000 commits a second. With 200,000 refused books, the first page of 100 took 402, 414 and 416 ms at three laptops, and now takes 3, 3 and 5 ms. That was 20 s after they had caught up, at a load of 100.
It costs each laptop about 60 bytes for a want that is not over, or 12 MB there, by our count. A list in the first seconds after a start or a return still waits for the rest of the index.
An index in the checkpoint would mend that after a start, but would take the same memory. A scan without an index would take none, but each commit of a refusal would have to hash its request, and it could not meet the aim at 20 million bookings.

## One request, one booking

A number that was given becomes a key, like that of a resource's order, whose extra names the last booking under it. That is exact, and forks copy it as they do all else. A hash index that only grows would have been smaller, but a request that is booked and cancelled n times would have cost n² lookups.
Putting the number among a booking's labels would have made a row of labels for every booking.

## What users would expect

- **Who cancels matters.** If dispatch cancels the unit that it sent, the crew still needs one, and the request comes back. If the crew cancels it, the request is withdrawn.
- **A second try is the same request.** A crew that is refused T-14 and then takes T-22 would have left dispatch a request to fill. So the form sends the first try's id as the request, and the command line points to `fill`.
- **A plan that trades one booking for another leaves no want,** since the crew still has the first.
- **A cover can be breached as `filled`.** Never to cover a numbered book would have taken holds from any agency that numbers its requests.
