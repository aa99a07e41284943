# The primary copies parked writes at once, and nobody gives one up

**Decision.** A replica keeps, counts and sends a parked write until its id has a result in the log. The primary's draft decides a copy of each as it comes, in its place in the tentative order. There is no timer, no filter and no ceiling. After one bad sector, a camp's 119,000 salvaged writes had all committed within 40 s of the link's return, where 0.4.0 took about one message a second and could lose most of them.

**We would undo** this if honest replicas could show a primary a gap that is about to close. The simulation counts such copies; see below.

## The problem

Release 0.4.0 took a gap that outlasted two sweeps of 15 s for a thief's. A camp then stopped counting and sending the writes behind it, and deleted them above 16 MiB. Each voter copied what it had by then into a stream of its own, less whatever seemed to depend on the missing write.
So one mechanism served against a thief and for a salvage, and each part of it failed an honest camp: [its writes were given up](bugs/a-camp-gave-up-the-writes-behind-a-gap.md), [later ones passed them](bugs/later-writes-passed-those-behind-a-gap.md), and [some never got a result](bugs/a-write-that-rested-on-a-lost-one-got-no-result.md).

## Options

Only the last was built. The others were weighed.

| | |
|-|-|
| Keep the timer, and spare the streams that a salvage has noted | A relay or a voter doesn't know of the salvage, so it would still give the writes up, and later ones would still pass them. |
| The salvaged replica holds later writes back until those behind the gap have results | Two streams that take turns depend on each other, so each turn costs a satellite's round trip. |
| A voter holds a link's queue at a gap until it is sure | A thief could stop his camp's uploads for that long with each new gap. |
| A message that says that a gap is final | Every relay and carried file must pass it on, and a thief can say it too. So it is no safer than the last, and takes more code. |
| The primary copies at once into its tail | A deposed primary lacks commits, and so sees gaps that are none. Its copies would outlive it as duplicates. They also need proofs, room on the disk and a note of whose word they rest on. |
| The primary copies at once, in its draft | A copy exists only as a proposal. A deposed primary's is dropped with its draft. |

The copy's stream is the original's with some bits flipped, so the vector grows by one stream for each that has a gap, however many primaries come and go. Only commits name it, so 0.4.0 follows it like any other.

## What bounds a thief

His writes behind a gap get results as his others do, and then go everywhere, also after his revocation. So a gap gives him no more than a flood. A ceiling would have to tell his writes from a salvaged backlog at a relay, which nothing can do.

## What still takes care

- **A replica that has made the gap asks its neighbours first.** After a salvage, or after dropping a revoked voter's writes, it sends nothing until it has heard them out, and for at least 4 s. Before, the voter's half minute did that job.
- **A write goes a sweep after its result, and only once the commits that were on their way have come.** Our first idea was to drop it at once. But a retry has its result from the start, and may be parked only because a commit is late. Its sender would not send it again on that link, so its stream would stand still. That was [not enough for a replica that is cut off](bugs/a-cut-off-replica-swept-writes-that-had-yet-to-commit.md), so the gap must also be shown to be real, by a copy or by beacons.
- **A write that leaves its id free has a result too.** The state notes who was turned away. An express copy and a keeper's own write are owed none, and are not copied. A keeper's answer must never pass what it has written before.
- **An archived result is repeated as a duplicate,** since the camp has forgotten the id and would otherwise wait for ever. For any other id that is taken the primary makes no copy, so a link that is renewed adds nothing to the log.

## What the simulation saw

In 100 plain seeds and 60 with `--rebuild` the primary copied nothing. In 160 with a thief it copied 1,872 of his writes and 54 honest ones, and every check held.

One of 100 mixed seeds failed. The primary had copied 246 honest writes past the thief's gap, and a late edit from before them was superseded, as it should be. The second implementation of the rules did not know that a copy supersedes the earlier edits of its first stream. It does now, and that run passes.

With real programs, a server of this release beside a voter of 0.4.0 kept the amend that the voter left out, and it got its result after the upgrade. A server of 0.4.0 followed a new primary's copies, and both went on after a rollback.

## Costs

- A thief who reaches the primary first can have an honest write commit before the earlier ones of its stream. He could always do that between streams, and within one if the origin was away for half a minute.
- An amend of a damaged book is rejected as `not_arrived`, though the laptop that has the book may only be off. In 0.4.0 it waited, and got no result if the laptop was gone. Nobody can tell the two apart. A plan whose condition names that book likewise goes on without it.
- A replica gives no cover while it has a parked write, so in a dark camp a thief can stop covers with one.
- Beside a primary of 0.4.0 the writes still come half a minute late, and later ones pass them. Those that it leaves out wait at the camp until it is upgraded, and so do a thief's.
- No format, message or rules level changes.
