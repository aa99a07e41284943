# Every new field has a column, and a line is named by a counter

**Decision.** Link version 3 takes apart every field of the new requests and results. Only rare operations and effects, such as holds, still go as text.
On the benchmark's own log a commit takes 8.30 bytes, against 7.55 at 172bb3d7. `TestBytesOfAReturnDoNotRise` holds the figures.
We would drop the labels from the rows of edits if the downlink became the limit of a return again.

## The problem

A result now states a whole row, and has a time, an order and answers. Its row grew from 50 to 82 bytes. A request gained the time of its acceptance, its lines and what it replaces.
In the last release, hints that crossed as text cost a second of every return.

## What each field costs

These are bytes for each commit, in 55,000 commits of a voter's log after `emberlab bench settle --size smoke --missed 60000 --backlog 12000 --history 100000`.
We counted them by column, with a counter in `packColumn`.

| | 172bb3d7 | first try | now | how |
|-|-|-|-|-|
| All | 7.55 | 8.54 | 8.30 | |
| Crew and incident | 0.48 | 0.96 | 0.71 | Cancels, amends and rejected books now have them too. A table of recent bookings' labels says "the same" in a fraction of a bit. |
| Lines | 0.04 | 0.17 | 0.17 | They replace the fences. See below. |
| Answers that are not the write's own, and their ends | | 0.26 | 0.26 | They are mostly a dispatcher's edits, which name the answer to the book. |
| The commit's time, and to whom an answer was given | | 0.04 | 0.04 | Each goes by the last one. |

A waiting write takes 9.98 bytes in the package's own workload, against 9.83. Its time of acceptance goes by its stamp, which is now coded first.
In one whole return of size `small`, before the table of labels, the uplink carried 2.34 MB against 2.51, and the downlink 11.7 MB against 10.1. That was one run of each, on a busy machine.

Coding costs more time, since the rows are longer. In two alternating runs on a busy machine a write took 14 to 22% longer to encode and 32 to 44% longer to decode. A commit took 17 to 23% and 32 to 39% longer. The profile is flat.

## Naming a line

A session that has no waiting edit begins a new line with each edit, which is every edit at a site that is in touch. A quarter of all writes are edits.

| Name | |
|-|-|
| 64 random bits | This was the first design. No coder can shorten it, so it would add about 2 bytes to each commit. |
| A hash of the write's stream and number | It costs nothing, and we built it first. But a retry that needs no new copy begins a line without using the number up, and the next write of another session would share that line. |
| The stream and a counter of lines | Chosen; see `state.LineID`. A line needs to be unique and not secret, since it orders only one author's edits. |

## Old rows

The rows are signed, so the coder must give back each byte. Old results and bodies go through the same columns, with a flag, so an empty laptop fetches an old season nearly as cheaply as before.
Only old notices go as text. Carried files of earlier releases have link version 1. A frozen copy of its reader would have been most of this package again, so the one model has a few branches for it, and
`testdata/link-1.pem` has frames that 172bb3d7 wrote. That means that no prediction which both versions share may change.

One wrong guess: retries were first compared by a hash that includes the author, so none from another replica's token was found, and each took 13 to 29 bytes. `TestRetriesAreCheap` caught that.
