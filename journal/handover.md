# The history since a time

**The decision.** `GET /v1/history` reads the results in the log, and then the replica's waiting writes. It has no table and no index of its own, so it costs commits nothing, and works in a camp that is cut off. A shift of 80,000 commits, half of them diverts of older bookings, is read whole in 4.5 s, for one incident in 1.4 s, and for one unit in 2.4 s.
We would add an index by unit if dispatchers often asked about one unit over a shift of millions of commits.

## The problem

The night dispatcher could not ask what had happened since 18:00. `history` took one booking's id, and failed in a camp. No screen led to a booking that had been cancelled.

## Options

| | |
|-|-|
| Filter `/v1/log` in the clients | Only a voter has the requests, and five clients would each need the logic. |
| The feed of changed bookings | It has each booking once, as it is now. A cancelled one has no slots, so it names no unit. |
| **The results** | Every replica has them, and each states a booking's whole row, its author and its time. |

A binary search on the commits' times finds where to begin. Going by the commit puts a dark camp's night where the office first learns of it, which is what the next dispatcher needs.

A result doesn't say what the booking had before, and for a cancel that is all there is to tell. It is read from the booking's previous commit. The first version did that as it went, and each look unpacked a segment of thousands of commits, at about 0.5 ms. Now a page gathers its looks, and makes them in the order of the log.

| `BenchmarkAfterAReturn`, four cores | as it went, in pages of 1,000 | in order, in pages of 10,000 |
|-|-|-|
| everything: 120,000 items | 23.9 s | 4.5 s |
| one incident of twenty | 2.3 s | 1.4 s |
| one unit | 18.9 s | 2.4 s |

The two changes were not timed apart for the first row. The last row has one short page either way, so its gain is the order's alone. What is left is about 10 µs for each commit, which is described in full, with the wording of its result, before most are dropped.

We first took a result's `labels_from` as the sign that a write had changed labels. It is absent for a booking that has not begun, so a booking that was moved to another incident was missing from its old one's history. Any amend is now looked up.

## Reasons

A write's `note` has always been stored with its request, so a cancel and a swap needed no new rule to take a reason. But requests stay at the voters. A camp shows the reason while the write waits there, and not afterwards.
To put it in the result would send every reason down every link, and that is a change to what results hold, which we left for a new rules level.
