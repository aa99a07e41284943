# Deciding only what has changed

**Decision.** When a view is built again, a waiting write keeps its last result unless something that it had read has changed (`bayou/precedents.go`, `state/footprint`).
So the rules run on clashes, and the view is still exactly that of a whole replay. Each replica works that out by itself, and believes no hub.

**Figure.** In a connected camp the rules run 1.1 to 1.6 times for each write, where they ran 5.6 times. The view takes 40 to 47% less processor time. In a busy camp on a bad day it gains little, and in a flood there it loses a tenth.

**We would undo it** if the footprints proved too easy to get wrong. Every new kind of row must note its reads and its writes, or else count as a change to everything.

## The problem

Every commit made the whole overlay stale. A camp that makes 1,000 writes a second has about 800 waiting, and decided them all again seven times a second, though nearly all came out as before.
[An earlier entry](a-return-without-a-rebase.md) left that unmended.

## Three designs

`BenchmarkConnected` feeds a replica its camp's writes and everybody's commits for 10 s. *Quiet* is 86 of the camp's writes a second among 3,000 commits, *busy* 1,000 among 3,000, and *flood* 1,000 among 51,000.
These are two runs of each on a crowded machine, with the three builds side by side. A result is wrong if its slots, just before its commit came, differed from the final ones.

| | | percent of a core for the view | decisions for each write | wrong results, % |
|-|-|-|-|-|
| quiet | Decide everything again | 0.49, 0.72 | 5.6 | 0 |
| | Keep every result that still fits (d9676778) | 0.24, 0.36 | 1.0 | 2.3 |
| | **Keep it if nothing that it read has changed** | 0.29, 0.39 | 1.1 | 0 |
| busy | Everything | 4.9, 6.6 | 5.6 | 0 |
| | What fits | 2.2, 3.6 | 1.0 | 1.5 |
| | **Unchanged reads** | 2.7, 3.5 | 1.6 | 0 |
| flood | Everything | 37, 39 | 17.9 | 2.2 |
| | What fits | 27, 27 | 1.0 | 18.9 |
| | **Unchanged reads** | 24, 24 | 4.3 | 0.05 |
| quiet, bad day | Everything | 1.2, 1.4 | 5.6 | 0 |
| | What fits | 0.45, 0.66 | 1.2 | 1.3 |
| | **Unchanged reads** | 0.63, 0.73 | 1.5 | 0 |
| busy, bad day | Everything | 8.8, 12.3 | 5.4 | 0.2 |
| | What fits | 5.3, 6.2 | 1.1 | 1.5 |
| | **Unchanged reads** | 8.8, 9.6 | 2.0 | 0 |
| flood, bad day | Everything | 29, 38 | 9.8 | 1.7 |
| | What fits | 31, 35 | 3.7 | 1.8 |
| | **Unchanged reads** | 32, 41 | 9.5 | 1.4 |

Where an exact design has wrong results, it could not afford every rebuild and showed an older commit. In a busy camp on a bad day that made commits 156 ms late, and they are now 4 ms late.

**To keep what fits is hardly cheaper on the usual traffic,** and a camp's replicas would disagree, since each result would depend on when its replica first saw the write.

**The hub's exact replay** would have laptops apply the results that it sends. That is the work of the second design less the first decisions, so we did not build its messages. [For a long tail](a-return-without-a-rebase.md#three-designs) it was measured by itself. Laptops would also have to believe a server that may be stolen.

## What we guessed wrong

**We expected the cost to fall with the decisions, to a quarter.** But the overlay is still built anew. A step that stands therefore sets its rows again from a log, with nothing decoded or looked up (3b494093), and that is why the exact design keeps up with the second.
It takes about 3 µs on a crowded machine, where a decision takes 30. In a busy laptop's profile the view was 35%, and under a third of that was decisions. Moves are 5% of the writes, and took nearly half the time of the steps that stood until they got such a log too (6d4aa46a). We did not time that by itself.

**Short cuts in the tables are reads and writes too.** The order of a resource's edits is deferred, a request's number is looked for only once any has been given, and most commits pass by the general code. All three had to be taught to leave a footprint.
Two tests and the simulation compare views with a whole replay.

## Trying to delete them

Precedents, footprints and the redo log are about 580 lines, so we took them out again (fbb2e682), and then only the redo log. These are single runs of `BenchmarkConnected`, each beside a run of the code as it stands, on a busy machine.

| | percent of a core for the view | p99 of a read, ms | commits are shown late by, ms |
|-|-|-|-|
| quiet: with precedents; without | 0.4; 0.8 | 3; 6 | 3; 4 |
| busy | 3.5; 6.5 | 5; 10 | 4; 11 |
| flood | 26; 47 | 18; 73 | 23; 106 |
| busy, bad day | 11; 14 | 23; 28 | 9; 156 |
| flood, bad day | 50; 46 | 1,367; 341 | 1,443; 405 |
| flood: with the redo log; without | 31; 45 | 20; 32 | 20; 32 |

A flood is what a camp that has stayed sees while the others return. There the reads would miss their target of 50 ms, and a small server would lose a fifth of a core, so both stay.
On a bad day's flood the benchmark's one core is full either way. Its waits then vary from run to run: a second run with precedents gave 278 ms.

## Where the clock remains

A short tail is rebased by counts alone: commits and new writes earn the work. A tail of more than about 3,000 writes keeps no footprints, and its rebase still [rests for seven times its cost](a-return-without-a-rebase.md#what-is-left-of-the-clock).
A footprint would more than double a waiting write's memory. The last row of the table also shows that little stands after many commits.

Counts alone left the last commits of a burst unpaid. They were shown after the 250 ms that a long tail waits and the next tick, which is up to half a second. Now a short tail shows the head once no commit has come for 80 ms, and the replica asks for a tick at that moment.
A flood has no such lull, and so costs no more. At worst a camp whose blocks come every 140 ms replays 15 ms after each one, where it did so after every second one.

So camps that stay while many others return gain less than we had hoped. With ten camps returning, a staying laptop took 10.5 processor seconds in 28 s. Replay was 30% of its profile and commits 12%, and most of the rest was its 300 requests a second.
