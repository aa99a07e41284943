# What a crew was shown

**Decision.** A replica decides a book or an amend before it signs it, and adds the answer to the write as a hint: the cause, the choice of each need, and a resource only where a search chose one.
It then gives exactly that answer, unless the write has committed by the time that it is on disk. `keep`, holds and the list of changes all rest on this.

**Figure.** With `keep`, it adds 0.79 bytes to each write of a camp's backlog on the uplink, which took 9.13 without. At link version 1, and so in carried files, it adds 2.28.
`BenchmarkShown` in `wire/column` measures that on 200,000 writes of the benchmarks' traffic.

**We would undo** answering before the sync if holding the lock for a whole batch came to hurt. The remedy would be to answer large batches `pending`.

## The problem

A write used to be signed, saved, and only then executed. So the log could not say what its crew had been told, and no rule could prefer it.

## What had to change

- **The answer is fixed at acceptance.** A commit can land while the write is being synced. To answer from the newer view would tell the crew one thing and the log another,
  and then a change back to the logged slot would go untold. If the result has moved on meanwhile, event streams report it once more after the answer.
- **The view must be ready first.** A write used to wait up to 2 s for a replay after its sync. It now waits before. A client that waits for the commit doesn't wait for a replay at all.
- **A batch has a budget** of 15 ms and 10 µs a write, in counted work. One write may cost 150 ms, so 10,000 of them can't be decided under the lock. The rest are answered `pending`.
- **The result is reused.** The view takes the result that the rules have just given, so a plain write is still decided once. One with `keep` is checked a second time, and any book or amend is once there are holds.

## Retries

A retry follows the same rule: **the answer that is given is the one that is recorded.** `offers.repeat` puts the first copy's present result into a body, or `pending` if the replica has none to give.
If that leaves the body of the replica's own copy as it is, that copy stands for the retry. Otherwise there is a new one. Either way the answer is fixed then.
A cancel that records nothing stands for `applied` and for `pending`. A book or an amend that says `pending` stands for any later answer, because its result is a change whatever it is. We first gave that case a new copy too, which made a client that retries for its result add to the backlog.

A retry's answer used to be looked up once it was on disk, and three special cases tried to foresee what that would find. They missed a view that fell behind in between (simulation seed 332598 with owners, at b603f80).
The first mend fixed the answer at acceptance and changed nothing else, and we took it back (28f1218). Two more things were needed:

- **A new copy claims no cover.** Either copy may commit first, and only the first was judged against the hold.
- **Event streams repeat the result after an answer that was another copy's.** They follow writes, and which copy comes first in the view can change at any time.

The simulation's owners used to forget a booking after a retry that was answered `pending` with no record. Once they stopped, 2 runs of 400 failed: the first copy committed while the second was being saved,
and a replica with only the result could no longer tell that it was the same write. It now remembers which write it had compared. If it never saw the first copy, it must answer `pending`, and the shell submits the write once more to record that.
Only a disk that fills at that very moment leaves such an answer unrecorded.

## Wrong guesses

- `keep` was first to be a field of the request, like a note. But clients set it unless told not to, so every booking would have been `above_level` until the cluster was upgraded.
  It is a hint, which a replica drops below level 2 and which doesn't tell a retry from another write.
- A kept result first worked its cause out again at the commit. That lost `too_costly` and `none_nearby`, and needed a new cause for a first choice that had come free. Now the cause travels with the slots.
