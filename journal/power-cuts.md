# Power cuts at every sync

A killed process keeps its page cache, so no test with kills can miss a sync. The store's crash test cuts power under one Pebble store, and the simulation between whole batches.
Nothing tried the files around those: the label, the checkpoint, the mark, the roster, and the folders that a restore or a repair makes and moves. Since the core was rebuilt, their order had only been read.

## How

`node.TestPowerIsCutAtAnySync` runs real nodes once, in a child process under `strace`, with each sync made 5 ms slower. What their clients are told goes into the same trace.
A model of the page cache then plays the trace back, and must end with just the files that are really there. It grants only what POSIX does: data lasts once its file is synced, and a name once its folder is.

Just before each sync ends, the model gives five disks. Of what was not synced they keep nothing, everything, only the names, only the removals, or a random half, by sectors of 4 KiB.
Real nodes start on those, all machines having lost power together. Every start must succeed. A laptop alone must have what it had acknowledged or saved, and not be locked out by its mark.
Then all must agree again, with the base of the last archive, every acknowledged write committed, and every final result at its old commit. Some cuts and kills are followed by a second traced run, and a second cut.

We chose a trace over a file system in memory because it needs no seam in the product, and so sees every file, also one that is added later.

The stories are: a first start; two archives, one of which the laptop sleeps through; logs that fill and are reused; a restore; a damaged history; tentative writes that are given up; a full and a low disk; and a group that grows to three voters.
They give some 6,000 different disks. CI tries a few hundred: an even sample, and one for each shape that a home's folders pass through. `-every-cut` tries all:

    go test ./internal/node -run PowerIsCut -every-cut -timeout 1h

## What it found

[A start could lose a whole store](bugs/a-power-cut-at-a-start-could-lose-a-store.md), and [a restore or a repair could be spoiled](bugs/a-power-cut-spoiled-a-restore-or-a-repair.md). Both are mended.
It found nothing wrong in the order of the tail, the history, the base, the checkpoint, the mark and the roster.

## That it can fail

| Planted | Seen as |
|-|-|
| A batch is not synced. | A voter doesn't start. |
| A write is acknowledged before its sync. | An acknowledged write is lost. |
| A file is renamed before it is synced. | A restored laptop doesn't start. |
| The folder above `data` is not synced. | A laptop lacks a write that it had acknowledged. |
| A write leaves the tail before its commit is synced. | The same. |
| The record of a base is saved before its parts. | A laptop's history is taken for damaged. |
| The mark names a commit that is not synced yet. | A laptop refuses reads. |

The last three were tried with `-every-cut`. Deleting the old log in one batch, and then adopting the base in the next, passed every cut that we tried, and rightly: the next start adopts it again.

## What it doesn't try

Windows and macOS; a disk that lies about a sync, or spoils a neighbouring sector; power that fails at one machine while the others go on, which the simulation has; a voter's restore and its own checkpoint; enrolment, and the clients' files.
