# Ending the wait for a voter that will never come back

**Decision.** `emberline voters remove --lost NAME` excuses the named voters from [the poll that follows a start](voter-recovery.md), and does nothing
else that is special. The election and the removal that follow are ordinary Raft, under the present roster. Before anybody is excused, all
remaining voters report that they are neither empty nor known to be old, and fetch every commit that a replica in reach has.

**Figure.** On real processes under load, with the primary killed and a second of three voters restarted, commits stopped for 5.7 s in one run, where
they used to stop for ever. Five of those seconds are the time that camps are given to find a voter that has just started.

**We would undo it** if a voter could prove that its disk is current, since then it would need no poll.

## The problem

A restarted voter needs a primary or an answer from every other voter, and removing a dead voter needs a primary. So with one voter dead,
a restart of one more of three, or a power cut at the other four of five, stopped commits until somebody brought the dead one's private key back.
A script on real processes showed it with both sizes.

We knew of this and had listed it as a limit. The simulation, `torture` and the independent check missed it for the same reason: each
brings every voter back, or removes it while there is a primary, before it demands progress. The commit group's random faults now leave voters dead for good.

## Why it is safe

A voter whose disk is intact has forgotten nothing, so it needs no poll, and Raft's own rules are enough. That holds whether or not the named voter is
really dead, and whatever other administrators declare. Two removals can't both succeed across a partition, because each has to be committed by a majority of the same roster.
The command answers only when every remaining voter has kept the new roster beside its key, so a later loss of data can't bring the old roster back.

What the administrator takes on is the chance that a remaining disk is old and nobody knows. [The model](../model/README.md#with-lost-voters) finds no fork
while old disks are noticed, and finds one within 685 states when they are not. In that case the voters keep what they can:

- **They fetch from camps.** A voter ordinarily takes commits only from voters, since a camp's copy may lack fingerprints. While a declaration is in force and
  there is no primary, it takes them from anybody. The seals show that they are real. All remaining voters must have them on disk, because any of them may be elected.
- **They drop overruled proposals.** A primary that was cut off holds proposals for commit numbers that its successor gave to other writes. If the successor's log is
  lost, the stale log wins the election, and applying it stops the group with an alarm. We saw this by argument, and a test on real processes fails without the mend.

## Options weighed and not built

| | |
|-|-|
| The survivors write a new roster themselves, as etcd's `--force-new-cluster` does | It is a second way to change the roster, and would need its own agreement against a rival administrator. Raft already has one. |
| Excuse a silent voter after some time | It would take the risk of an old disk in every long partition, without anybody's word. |
| Remove two lost voters of five with two commands | The first would have to go on while another voter is silent. One command names both, and the roster still changes by one voter at a time. |
| Go on if a camp's commits come too slowly | That gives up final results to save time. The command runs out of time instead, and names the replica. |

## How it is checked

Random faults with declarations, true and false, passed 300 seeds each with three and five voters. We then broke the code in nine ways, one at a time.
The first tests caught five. The four that survived (ignoring a camp's offer, not waiting for the disk, trusting a report from an earlier start, and not
judging a second removal by the new roster) now have a scenario each. The random faults alone did not notice the check for old folders being taken out, in those 600 runs; a scenario and the model do.

The first test of overruled proposals on real processes passed without the mend. When its link healed, the deposed primary received the entries that the
killed voter had sent earlier, and those repaired its log. The test now waits until those connections have ended.

## What is left

- The model has no camps, so fetching from them and dropping proposals are checked only by the tests in Go.
- With an unnoticed old disk, a learner may hold Raft entries that the voters have forgotten. We have not tested that. Starting the learner empty is always safe.
- A voter forgets that its folder was old once it has fetched the commits up to its mark and is restarted. Its Raft log is then still old. We leave that as the administrator's way on, since
  otherwise one lost voter and one restored voter of three would stop commits for ever. What it can still have forgotten is the last few entries that it acknowledged before it stopped.
- With three voters, one lost and one empty, the command is refused. "Lost majority" in [the operations guide](../spec/voters.md#lost-majority) is the way out.
