# The booking state in memory

**Decision.** The booking state lives in memory, in dense tables with almost no pointers, which a fork shares until they change.
Geometry uses integers only, so that every replica reaches the same result.

**Figure.** Two million live bookings took 77.4 MB, and applying a commit took about 1.2 µs. We had hoped for 65 MB and 0.5 µs.

**We would undo** it if a season's live bookings outgrew a laptop's memory.

**What is gone.** Executing a write in place and undoing it gave way to [effects](effects.md), and the tables moved to package `state`. Commit 3a356a2 is the last that has the old way.

## Which version this describes

This is the state as of f66fe24. Its records and slots were later [packed](packed-tables.md) into 12 and 8 bytes, and gained [an owner](revocation.md#where-the-owner-is-kept).

## The problem

A laptop gets 150 MB for 2 million reservations, must serve reads 3 s after a restart, and may
hold 200,000 tentative writes that are undone and redone. It must also remember every id for
ever, to recognise retries. A Go map from id strings to booking structs would give the garbage
collector millions of pointers to follow and could not be copied cheaply. We ruled that out by
arithmetic and did not build it.

## What we built (`internal/booking`)

- **Ids become dense 32-bit keys.** `CLIENT:COUNTER` ids get a page of 32 keys and store no text.
  A page opens only for an id that directly follows a known one, so sparse counters and one-off
  clients cost what a UUID costs: their bytes, and a slot in a hash index without pointers.
- **16 bytes for each key**: commit number, fingerprint, flags and the first slot. Further slots and
  conflicts sit beside each chunk of 256 records. A cancelled booking keeps no slots.
- **12 bytes for each slot**, in one sorted slice for each resource.
- **A fork** copies the fleet and the directory of chunks. A chunk or a calendar is copied when it
  first changes. The id table only grows, so forks share it.
- **The spatial index** is each kind's resources sorted from south to north. A search widens a band
  round its centre and looks at calendars strictly nearest first. We built no grid or tree to
  compare: this has no cell size to tune, and its shape depends only on the fleet, so the work
  that it counts is the same on every replica.
- **Geometry** is integers only. Against a floating-point haversine it is within 1 m everywhere,
  rounding to whole metres included. Places that lie symmetrically round the centre compare equal,
  so "ties by id" means what a person expects. A radius has 2 cm of grace for rounded coordinates.

## Measurements

`go test -run - -bench . ./internal/booking`: 4,900 resources round 35 fires, and 2.22 million
writes that leave 2 million live bookings, from 2,400 clients, with 5% long random ids and 5%
several needs. Windows are spread at random over 150 days, the worst case for caches. The tail is
200,000 writes in [the benchmarks' mix](../internal/lab/bench/README.md). Ranges are over three runs, with both versions running
side by side on a 32-core machine whose load average was near 29. They have not been repeated on a
quiet machine.

| | first version (6c6953b) | second (f66fe24) | hoped for |
|-|-|-|-|
| heap | 80.4 MB | 77.4 MB | 65 MB |
| apply a recorded result | 1.36 to 1.40 µs | 1.16 to 1.18 µs | 0.5 µs |
| execute a write of the tail | 4.9 to 5.5 µs | 3.9 to 4.5 µs | 1 µs |
| the same on a new fork, copies included | 3.9 to 4.6 µs | 3.8 to 4.7 µs | |
| undo a write | 0.58 to 0.76 µs | 0.55 to 0.67 µs | |
| trim a write | 0.21 to 0.23 µs | 0.22 to 0.25 µs | |
| fork | 0.3 to 1.0 ms | 0.4 to 0.7 ms | 1 ms |
| extra heap of a fork with the whole tail on it | 52 MB | 52 MB | |

The first version searched calendars by halving and found id pages in a Go map. A profile put a
quarter of the time in the calendar search and a fifth in finding the page. Now the search starts
from an interpolated guess, and each client has its own list of pages. Applying got 15% faster and
the heap 3 MB smaller. For executing, the two rows disagree, so the gain may be noise.

**We missed three targets.** The guess for the heap was wrong from the start: records and slots
alone come to about 61 MB, and the long ids, the room for calendars to grow and the fleet come on
top. The guesses for time left out cache misses. The hottest lines of the profile are first touches
of a calendar, a record or a map's key, not arithmetic. So rebuilding the state took 2.6 s of the
3 s that a restart may take. Calendars are independent of each other, so the next thing to try was to
fill them in bulk, or in parallel, during a rebuild: [the first helped, and the second did not](laptop-cost.md#starting).

A long tail touches nearly every calendar, so a fork under it costs a second copy of them all.

## Bounding a merge

This section describes the first budget. [The present one](search-budget.md) fails only the search that runs out.

Limits on form still allow 32 needs of 16 searches, each trying a condition on the whole fleet. So
a merge counts its work, and at `WorkMax` the write is rejected and changes nothing. Going on to the
next fallback would grant something that the crew had ranked below a resource that may be free.
On 5,000 resources, six kinds of write built to use up the budget took 25 to 106 ms each
(`BenchmarkCostliest`, first version). The ordinary mix counts 17 units a write, of 1,000,000.

CEL's own cost limit is not enough. Conditions may not use `map()`, which can double a value at each
link of a chain; map literals, whose order is random; or times, which depend on the machine's zones.
A regular expression must be a small ASCII literal, and is charged by the size of its program.
The slowest valid condition that we could then write took 4.7 ms to compile, so compiling is charged too.

### The type checker had no bound

We had timed only conditions that pass, and applied our limits to the *checked* expression. But CEL checks types first, with no budget,
and a map has two types in it, so `[{{a:a}:{a:a}}].all(a, …)` makes the type four times as large at each level. Fuzzing had not found it.
One run each, on a busy machine:

| Compiling | bytes | before | allocated | since a667a9d |
|-|-|-|-|-|
| nested maps, 5 levels | 130 | 56 ms | 8 MB | under 1 ms |
| 6 levels | 153 | 219 ms | 45 MB | under 3 ms |
| 7 levels; 512 bytes have room for 21 | 176 | 1,124 ms | 245 MB | under 2 ms |
| lists over 50 deep, by way of two loops | 509 | 240 ms | 91 MB | under 2 ms |
| a pattern of some 490 letters, repeated 1,000 times | 512 | 252 ms | 104 MB | under 1 ms |

A deadline was weighed and not built: replicas would disagree on it, and the checker can't be interrupted. So a condition is now inspected as soon as it is
parsed, and the language has no map type left to infer. Lists of lists went too. CEL charges a comparison by the outer length alone, and one
valid write took 1.9 s on 5,000 resources. It also joins lists lazily and for nothing, so comparing `tags + tags + …` took 1.5 s where
resources had 32 tags. Joining and comparing now cost a unit for each item. The worst that we have found since, a pattern on a long text, took 0.1 to 0.2 s.
