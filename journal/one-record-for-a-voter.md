# One record decides whether a voter takes part

A voter keeps one `commit.Record` beside its key, and `Group.standing` decides from it and from the last poll. No timer lets a voter vote, and restored voters no longer elect by themselves. We would undo a part of this only for a rule that `model/standing.pml` finds safe.

## The problem

Reviews of 28fc2a94 showed eight ways to make one tender final for two crews. Evidence of later commits lived in memory and lapsed within five seconds, restored voters went on after a wait, and a force was checked only as it began. Five flags, set from several files, had a say.

## Recoveries that now need an operator

| what has happened | before | now |
|-|-|-|
| Most voters, or the only one, were restored or lost their history | went on after 5 s | `voters force` |
| Most voters, or the only one, have new addresses or ports | went on at once, unless in two offices | `voters force`, or the old addresses |
| The voters have seen a seal on a commit that none of them has | forgot it with the link | `voters force` |
| One voter of three is lost for good, and another has an old folder | a restart, then `remove --lost` | `voters force`, then the removal |
| A whole office restarts while most camps are dark | went on after 5 s | waits for the camps, or `voters force` |

Two need less: a restored office counts again though the camps have restarted, and a force can start voters that are mostly empty.

With one or three sites, the first election after all voters have started comes up to 4 s later while most camps are dark. A force needs 0.3.1 at every voter in reach.

## Options

- **Wait for the camps only if somebody is known to be absent.** It failed in a trial: a snapshot from before the failover knows of no absence.
- **Let the camps consent for restored voters at three sites.** The old majority commits without asking the camps, so their consent stops nobody.
- **Keep the automatic fetching for a restored minority.** It rested on claims without seals, so a thief could stop it, and it adds nothing: voters that are not in doubt and that block have every commit. It is deleted.
- **Refuse to vote while short of a commit that was heard of.** A follower is often one block behind a camp when the primary dies, and the winner may hold that block only as a proposal. So the record keeps a voter from leading, and it passes the record on before it votes.
- **Save the forced roster as the force begins.** An earlier attempt did, and a force that was broken off left it behind. The roster is now only in memory until a leader logs it.
- **Keep the arbiters' consent on disk,** so that an office can go on after the same power cut has restarted half the camps. A restart can't be told from a snapshot, and `model/offices.pml` forks with such arbiters even if all must consent. It would take the assumption that few camps are ever put back, so commits wait instead.

## Few camps

With two or three camps a poll needs them all. The simulation showed the price: after a camp's server has died for good, a restart of a whole office waits for a force until that seat is gone. Without a primary nobody can take a seat away, so one revoked seat counts as having replied. A thief could have given that reply anyway.

## What the model found

Its first version forked with copies of all three voters, because its camps did not pass on the claims that they knew. The real ones do, before they reply. So that order matters for safety.

## What is left

Snapshots of most voters at their own addresses, with one or three sites, look like a power cut. They must go on beside dark camps, so they can give numbers out again before a camp shows them a seal. The same holds for a lone office that is put back to a time when it was already alone.
