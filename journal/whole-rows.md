# A result states a booking's whole row

**Decision.** An effect on a booking gives its owner, labels, status, version and slots, and one on a notice gives all of that. Results of earlier releases stay in the log as they were signed, and are turned into rows as they are applied.
It replaces effects that were differences, with the recalls and stand-ins that those needed. Their last form is at 172bb3d7.

**Figure.** A commit takes 8.3 bytes on a far link, where it took 7.55. [A receipt goes straight on top of the view](receipts-on-top.md).

**We would undo it** if the downlink became the limit of a return.

## The problem

A difference is true only of the state that it was computed for. A receipt meets a state that lacks earlier commits, and a replica with a base has forgotten the booking. Each needed its own repairs, and each repair its own doubt in the list of changes.

## What a row needed besides

- **A rejected book has a row,** with the status lost or refused. An amend that outlives its book needs its labels, and so does the list of that crew's changes.
- **A row names the write that has its note,** and doesn't repeat it. Notes are most of a return's bytes.
- **A row says when it was made,** but only if that was before the last archive. Without it a camp that got the row back could not place it in a steady list, and took the book's id to be free.
- **A result that changes nothing still states the row** if it has a notice, since the notice means nothing without it.

## No upgrade commit

The design started the new rules with a committed upgrade. Since 0.3.0 runs beside no earlier release, we made level 3 the lowest instead, and a flag on each result says which form it has. Nothing waits for an administrator, and there is no moment at which a power cut could split the step.
The cost is that `state/upgrade.go` stays for as long as an old result may be in a log.

A second reader replayed 60,000 commits of the old simulation into the new state, and compared 970,000 listed changes. That found four faults which our recorded clusters had not: an old `seen` that named other streams was malformed, an old amend replaced a mark that it had never seen,
an unsure change ended too soon, and an old cancel that had found nothing to end was told. All four are mended.

One `gained` change of that replay went unlisted, and its run was not kept. So we replayed about 300 more seeds, in two ways.

- **Old results, applied to both states.** No listed change of 1.7 million was missing. Comparing each change's time after every commit, on the old tests' random stories too, found one that ended too soon: a change without slots kept the time of a request that had been acknowledged since. That is mended.
  Such a change may still start later than it did, since the old list spanned all the earlier requests. That shows in the order of the list, and with `to`.
- **Old waiting writes, decided by the new rules** from every 23rd commit on. In 660,000 decisions, a `gained` or `amended` change of the old list was missing 12 times. We read two of those stories, one of each kind. In both the crew's last answer, from the replica of its `pending` amend, had the booking's very slots, so the old list had been needless.
  About 70 changes without slots were missing too. In those that we read, the crew's last word was its own cancel.

Reading for the cause found two real ways, which no seed had shown. An old notice can stand for answers from several replicas, but took the name of its last write, so that stream's next edit replaced them all.
And an old edit replaced every answer to its book, even one that a retry had got elsewhere afterwards. Such a notice now has no name, and an old edit replaces the book's answer only if there is just one.

## What the new rules cost a return

`emberlab bench settle --size small --seed 4101`, with the default history, in three alternating runs on 32 cores. Every answer was right. The first run of each shared its host with other work.

| | 172bb3d7 | 66b1251c |
|-|-|-|
| Time to settle | 21.1, 13.2, 12.4 s | 20.6, 23.7, 19.2 |
| MB up | 2.60, 2.52, 2.51 | 2.35, 2.38, 2.34 |
| MB down | 10.4, 10.1, 10.1 | 11.8, 11.9, 11.8 |

[Receipts that set off rebases](receipts-and-rebases.md) were part of that, and are mended. [journal/figures-of-0.2.0.md](figures-of-0.2.0.md#the-present-release) has what is left. We had guessed that the downlink's bytes would be the cost, and it is mostly a laptop's processor.

After that mend, these were three alternating runs with `--history 200000 --seed 7`, on a machine of 32 cores that ran nothing else.

| | 0.2.0, 172bb3d7 | 33116d31 |
|-|-|-|
| Time to settle | 11.75, 11.86, 11.86 s | **14.33, 15.83, 16.84** |
| Bytes a write, up | 12.03, 12.07, 12.10 | 10.92, 10.96, 11.00 |
| Bytes a write, down | 10.14, 10.15, 10.17 | 11.16, 11.17, 11.22 |
| The camp's first final result | 2.45, 2.49, 2.67 s | 2.32, 2.41, 2.53 |
| The slowest urgent booking, queued or not | 3.74, 3.86, 3.86 s | **6.27, 7.73, 8.71** |
| p99 of acknowledgements in that camp | 68, 146, 192 ms | **216, 317, 524** |
| p99 of reads there | 629, 662, 1,785 ms | **2,007, 2,015, 2,016** |
| Reads that were refused there | 0, 0, 2 | **13, 32, 40** |
| Processor time of the whole run | 1,302, 1,350, 1,360 s | 1,530, 1,603, 1,623 |
