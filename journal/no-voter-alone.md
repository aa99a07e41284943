# A single voter does not go on alone

**Decision.** No failover, clean stop, absence or removal leaves one voter counting while there are others. Only a force does. The manual, the lab and the demo give each of two offices at least two voters. We would undo this if a result became final only once a camp had it.

**Why.** An office with one voter went on alone, and its disk then had the only sure copy of each new final result. [Losing it lost those results](bugs/final-results-rested-on-one-disk.md), though only a minority of the voters had lost data.

| Voters | Before | Now |
|-|-|-|
| 1 + 1 | Either goes on, and either can be restarted without a pause | Commits wait while either is down |
| 2 + 1 | Either office goes on | Only the larger does, and it needs both its voters until the third is back |
| 2 + 2, 3 + 2 | Either office goes on, down to one voter | Either goes on, down to two |

Nothing that is stored or sent changes. A voter of release 0.4.0 may still go on alone, and this release follows such a roster.

## Options

Calling a result final once a camp has it would keep the availability. It needs a second watermark in every read, and a satellite's round trip for each final result while an office is alone. We did not build it.

## What followed from it

- **One of two voters can no longer have its absence committed before it stops.** Its start would then have needed most camps, so that a plain restart beside dark camps stopped commits. But [the counter](cold-voters.md) shows that it was not put back. The camps are now spared unless the cold voters could have gone on alone, or those that have just started could commit by themselves. The second condition keeps the camps' word for old machines that all start again after a restore.
- **A voter that is left may go on with one that was absent,** as with three sites. It still needs as many camps as a minority. `model/offices.pml` already lets a leader propose any roster.
- We expected that to cover an absent voter that has restarted too. It doesn't: that voter can't vote before it has heard from the dead one. `status` then names `voters remove --lost`.

## Replacing a voter

A learner that is ready now gets its vote in the roster that removes the voter, so three sites never become two offices. Two seats change at once, which plain Raft forbids. But a leader or a candidate here counts by every roster in its log that may be in force, which is joint consensus. `model/recovery.pml` forks without that.
A successor with the same name can't be a learner first, and so still takes two steps. The fault run does just that, and now waits where it used to force an election.
