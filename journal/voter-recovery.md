# A voter can't tell that its disk is old

**Decision.** A voter treats every start as if its disk might be old. It neither votes nor campaigns until it has heard from a working primary, or from all the other voters.

**Figure.** Without this rule, the model checker finds a fork in nine steps. It also finds one if any of the rule's nine parts is taken out.

**We would undo** it if a voter could prove that its disk is current. The price is that a restart, while another of three voters is down, stops commits unless [the camps answer for it](two-offices.md).

## The problem

Raft takes a vote or an acknowledgement as a promise kept on disk for ever. Our voters get wiped, and restored from backups, and a
restored folder looks just like one that was shut down a while ago. With no defence the model in `model/` finds a fork in nine steps:
a leader commits with one follower, comes back empty, and is elected by the third voter. The library also panics when a leader's heartbeat
names an entry that the follower once acknowledged and no longer has.

## What we chose

Every start is treated as a possible loss. The voter stays out of Raft until it has a *floor*: a term and a place in the log that cover whatever it may have
promised. It learns that from a working leader, or by polling all the other voters, and then votes and campaigns only above it. [The model's page](../model/README.md) has the rule, its assumption (never more than a minority
forgetful at one moment) and all state counts. Taking out any one of nine parts of the rule gives a fork.

The price: a restarted voter needs a working primary or all the other voters. With three voters and one down, restarting
another stalls commits until the first is back. After all lose power, all must return, unless an administrator [declares one lost](lost-voters.md).

## Options that the model rejected

**A leader confirmed by heartbeats.** This was the starting design. It is safe with three voters within our bounds (594,938 states), since a majority
of the others is all of them. With five it forks: P votes for a candidate in term 2 and forgets; the term-1 leader is confirmed by
two voters who haven't seen term 2, and vouches for P; P gives its vote in term 2 again, and the term has two leaders. So the leader now commits a fresh
marker entry first. A majority then holds an entry that the waiting candidate lacks, and it can't win.

**One answer from every other voter.** Our second guess, and wrong as well, because answers are given at different times. An entry is on P, Y and Z.
P and Y are wiped. P hears from V and W, who never had it, and from the empty Y. Y recovers and gets the entry back from Z. Then Z is wiped,
and tells P that it has nothing. Never were more than two of five forgetful, yet P's floor misses the entry, and P, V and W elect a leader
without it. We saw this by argument and the model confirmed it. Now each answer names the *incarnation* (one start of a voter) that gave it, and a poll needs two rounds in a row from the same ones.
That costs one round trip.

**Answers from a majority.** Forks with three voters: the one that answers may be the one that missed the commit.

## Smaller decisions

- **An empty voter keeps its Raft id.** The starting design had it rejoin as a learner under a new id. But an old disk can't be
  recognised, so the rule has to cover a voter that has forgotten any amount, and then empty is no special case. No membership change is needed.
  (A new *machine* has a new key and, now that [the voters can change](changing-voters.md), a new id.)
- **A new term instead of a lower match index.** The library never lowers what it believes a follower to hold. The leader's answer carries that position, and a voter that
  lacks it starts one term higher. The deposed leader campaigns at once, and its followers let it. In simulation ([the primary](primary.md#measured) has the conditions) the gap was
  70 ms at the median and 100 ms at most. A restart with an intact disk causes no election.
- **A floor may be an entry that no disk ever held**, because a leader answers with what it has sent but not synced. If it then crashes,
  nobody can reach the floor. So a voter that has been below its floor and leaderless for 2 s polls again.
- **A vote that the floor forbids is refused aloud.** A voter below its floor never campaigns, so nothing else would tell the best candidate that its term is too low.

## How the code is checked

`internal/commit` has a seeded harness: crashes that lose unsynced writes, old and empty disks, pauses, one-way cuts and frozen disks.
1,500 seeds each with one, three and five voters showed no fork, panic or lasting stall.

We then broke the code in ten ways, one at a time. The default 30 seeds caught three, and scripted scenarios four more. Three survived: voting in the floor's term, campaigning below the floor,
and refusing silently. Each now has a scenario that catches it. Random faults seldom line up as these forks need, which is why there is a model.

Fuzzing found one bug: an answer with a match index above 2^63 made the library's storage index out of range. Such answers are now refused.

## Waiting for every camp

If most voters are put back to snapshots, only a camp can tell them. So the first campaign after a start waits up to 5 s for the camps. That wait used to end once half of them had spoken. With two camps, the near one spoke first, and a tender became final twice while the camp with the later commit was 600 ms away.
It now lasts until all have. A first patch went by each voter's own links, and since a camp links to only two voters, most starts took the whole 5 s. The voters already tell each other of the sites that they have heard, so any voter's word counts.
