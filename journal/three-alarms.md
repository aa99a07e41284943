# Three alarms whose records were gone

**Decision.** Each of three untraced alarms now has a cause that we could provoke. One was a judge's mistake, one a late event of the product, and one a gap in the specification. None lost a write or gave a wrong answer.

**Figure.** On 0.3.1, 3 of 100 pauses of 0.7 s held a stream's next event back for 9.8 s. With the mend, none of 250 did.

**We would undo** these verdicts if an alarm came again on the mended code. The records are gone, so we have shown a way to get each alarm, and not that it was the way taken.

We read each judge for the paths that lead to its message, and the product for ways to take them. Then we tried the likeliest.

## Torture's missed change

[The tenth long run](fault-runs.md#the-tenth-run-of-30-minutes) reported an amend that was `pending` and then `not_arrived`, whose book was not in the log, and for which a laptop listed no change.

**A wrong guess** came first. The judge gives up on a booking whose book never commits, so a later reader concluded that the book must have been in the log. That reader tried 96 cases of an amend that commits before its book, and every replica listed every one.

But the judge returns before it gives up if the answer is a 4xx, and by then it has begun its picture of the booking. Torture can get there:

1. A crew draws a batch, and other crews can overhear its writes before it is sent.
2. Another crew sends one of them first, as its own. On a machine with a load of 140 that window is wide.
3. The batch gets 409 as a whole. Its other books are stored nowhere, and each has only one body, so the judge follows them.
4. The crew's generator doesn't read answers. It amends one of those books later, at a replica that answers `pending`.

The specification lists nothing about an id that no write has. Only residents read their own changes, and their ids can't be taken. Everybody else's are read once, at the end, at the lab's last replica, which is a laptop. So this path fits every word of the report, and explains why it came once in six million operations.

A hand-made record of steps 2 to 4 raises the same alarm. The judge now owes a change only once the view has the book, which every accepted book already demanded. A second record shows that it still objects if that book is sent again and commits.

## Promise 44 of the independent check

One short run on a crowded machine [broke the promise](aimed-scenes.md#still-open) that streams tell of what changes. We don't know which of its three rules that was. Two of them judge streams of named bookings and of changes, and allow those 2 and 5 s.

We found no way for a stream to miss a change, since it compares the state with what it last sent. We found a way for it to be late. So that streams can't slow the commits, each look at the state is followed by a rest of 20 times its cost, or 5 times in the watcher of owners, and at most 10 s.
The cost was taken by the wall clock. So a process that lost the processor for a quarter of a second inside a look then rested for 5 s. The check also pauses replicas, and excuses only the pause itself.

To provoke it we followed 1,000 bookings, which makes looks frequent and long, kept the replica busy, and stopped it for 0.7 s at a time. After each pause we cancelled a booking and timed its event.

| | pauses | events within 0.2 s | after 9.8 s |
|-|-|-|-|
| 0.3.1 | 100 | 97 | 3 |
| a look costs the shorter of the last two | 250 | 250 | 0 |

A stall doesn't repeat, and a costly list does. We weighed a ceiling on the cost, which would let a list that takes a second have a third of the lock, and the thread's processor time, which Go doesn't give. The judge is unchanged. The third rule, for streams of the log, has no such rest, and we provoked nothing there.

## The request that was not listed after an archive

A stress run found a request missing from the unfilled. Its booking had taken a fallback that an archive then closed, while its first choice was still open. By the specification a booking that lies wholly in archived time fills nothing.

We built both ways to get there, each with a fallback three days before the first choice.

| The request was filled by | after the archive, at a voter and at a camp that has taken its base |
|-|-|
| a second book | It is listed again. |
| an amend that revived its lost book | It is not listed. |

The second is the alarm. The list passes over a need whose own book is active, and replicas keep that book, since its need reaches into open time. The crew has had its unit, so the product is right, and the specification now says so.
It is the first row that is needless. It stays, because only voters know of an archived booking, and all replicas must give one list. It takes a fallback that is earlier than its first choice, with the end of a season between them.
