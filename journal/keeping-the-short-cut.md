# The short cut of applying stays, and is checked

**Decision.** [The short cut](applying-in-half-the-time.md) stays. The simulation, `torture` and `audit` now hold it against tables that never take it. The digest itself is as it was, since it must equal that of a replica of 0.4.0.

**Figure.** Without the short cut, a commit takes 1.6 to 1.9 times as long to apply.

**We would delete it** if a camp's processors no longer decided how long a mass return takes.

## The problem

The short cut states the rules for a booking's row a second time. Which way a commit takes depends on each replica's own shelf, and the digest covers no labels, notices, orders or requests. So two replicas could differ unseen. A review advised deleting it, for a quarter more time.

## Deleting it

We did, in the commit "Try applying without the short cut". With what only it used, about 600 lines went. Three sets of tables applied a million commits of the lab's traffic, taking turns in one thread, and we counted that thread's processor time. Each range is of three runs, at a load of about 25 on 32 cores.

| ns for each commit | with the short cut | without | times as long | without, and with prefetches in place of reads |
|-|-|-|-|-|
| the usual mix | 754 to 841 | 1,234 to 1,331 | 1.58 to 1.66 | 1,181 to 1,342 |
| with five lines in each edit | 856 to 966 | 1,499 to 1,645 | 1.70 to 1.76 | 1,432 to 1,577 |
| a bad day | 1,195 to 1,250 | 2,173 to 2,373 | 1.82 to 1.91 | 2,121 to 2,293 |

The quarter was measured against a general function that had memos and packed notices, and the short cut has since taken those over. The profile without it is flat, so only rebuilding them would win that back, and they were a second way too.
The largest return already misses its 60 s, and applying is the largest part of a laptop's work in it. We did not time a return without the short cut.

## What checks it now

Package `lab/drift` compares two states in all that a result is about: the row with its labels and version, the notices, the request's row and the order of edits.

- **The simulation's** ledger takes the long way, so each result of a primary is also decided on a state that the short cut has never touched. At the end every honest replica is compared with it, or with its base and the commits since.
- **`torture`** applies a voter's final log both ways, and compares them after each 10,000 commits. That covers its traffic, but not the memory of the real replicas, which no route shows.
- **`audit`** takes the long way, and compares whole results. So it notices in the field if a drift has changed one. It is slower by that much applying, which we did not time.

A planted fault, by which a put's order got a second entry, failed the simulation within two seeds. With the check, 24 seeds with `--mixed` and 400 with `--holds` passed, and so did two short runs of `torture`. No real difference has been found.

## Prefetches in place of reads

`prefetch.Batch.Load` read memory through saved addresses, which Go forbids, and which would crash on Windows if one were stale. It is gone, and its callers only prefetch. It had once gained 3 to 5%. In the last column above it gained nothing. We did not measure that with the short cut, or in a real flood.

## What else could not go

`deadcode` finds nothing that neither program reaches, and `duplicates` only imports and constants outside the tests. The column coder and the code for levels 3 and below must stay [for stored data](dropping-links-with-0.3.1.md), and because patterns still can't code a reply.
