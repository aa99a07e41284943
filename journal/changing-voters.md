# Changing the voters, when a disk may be old

**Decision.** The list of voters, the *roster*, is an entry in the Raft log, and names each voter by its key.
A voter also keeps the last committed roster beside that key, so an old data folder can't bring an old list back.

**Figure.** 6,000 simulated seeds passed, with 14,910 rosters committed. Without the kept roster, 6 seeds of 1,000 fail. A handover pauses commits for 115 ms.

**We would undo** the kept roster if a voter could prove that its disk is current, since it would then not have to ask the others after a start.

## The problem

The voters were a flag, the same on each, and a Raft id was a hash of the name. So the set could never change, nothing committed until
all first voters had started, and a lost machine was replaced by giving its name to another: if the old one came back, two machines
held one vote.

Raft knows how to change its members. What it doesn't know is our [recovery rule](voter-recovery.md), which has a restarted voter poll
"every other voter". An old disk now holds an old list, and an empty one none. The plainest case: `init`, back up, grow to three, restore the first
voter. Its disk says that it is alone, so it asks nobody, elects itself and gives out commit numbers again. Spin finds that fork.

## What we chose

Since a490b82, a **roster** (voters, learners, removed keys) is an entry in the group's log, and names each member by its key. Three things
make the poll safe:

1. **A voter keeps the last committed roster beside its key**, not in its data. The key is what makes a voter, so the two are lost together.
2. **Nobody counts by a roster until a voter of the one before has kept it.** A leader waits for that file, and a vote is given only by
   one who knows the candidate's roster. So a poll of an old roster's voters always turns up the next.
3. **An answer counts only if it comes from the same roster as the poller's.**

Spin finds a fork without any one of the three. For the third it first said "safe", until the search was one entry deeper.
[The model's page](../model/README.md) has the state counts. A restarted voter may also recover through a working leader, without a poll, and that needed no change.

| Other options, weighed and not built | |
|-|-|
| `restore` marks the folder as restored | A copied folder or a disk snapshot bears no mark. |
| A lone voter waits a while for callers | Safe only if the network is kind. |
| Keep one bit, "I have not always been alone" | Two of five, restored from the time when they were the only two, poll each other and go on. |
| Joint consensus, to swap a voter in one step | Two rosters for each poll to satisfy. One change at a time passes through an even number for a moment, and that is all. |

## The wrong guess

Our first rule had no point 2. Instead, a promotion that anybody held in its log made that learner one more to be polled, in case it had been committed.
It passed the commit group's own random faults, and the first 300 seeds of the whole simulation but for one unrelated failure. Seed 957 of that build
stalled for good: the primary sent a promotion to the learner and lost power before its own sync. The learner then held the newest log, which became
everybody's floor; and being a learner it could not campaign.

Letting it campaign under its pending roster looked like the fix. On paper it elects two leaders: with A, B, C, then D and E added, C and B are a majority of
the first roster, and A, D and E of the last. So we turned the question round. The poll need not guess at rosters that may have
taken effect, if none can take effect unrecorded. That removed more code than it added.

## Smaller decisions

- **Joining is the whole procedure.** A voter's certificate takes the cluster's authority, so it is leave enough to become a learner.
  The seats, and the question of who is a founder ([enrolment](enrolment.md)), are gone.
- **Promotion only toward an odd number.** Two voters stop when either does. So the second waits for the third, and a fourth is a spare that gets the vote when one is removed.
- **A second machine under a member's name waits** for `voters remove`. Ousting by itself would let a forgotten, unused enrolment take a healthy voter out.
- **A committed roster is believed from any voter that hasn't been removed**, before the log brings it. The library's own habit, to go by the last one applied, can leave the survivor of
  two waiting for the vote of the one just removed.
- **A removed voter keeps its role and loses its seat.** It routes like a camp server. Making it one would have meant signed runs for writes that it had taken without.
- **Camps hear the roster only from voters**, so a laptop can't talk a camp out of using one. At first a camp also refused links to the old machine of a replaced voter. In seed 151 a new camp
  knew only such machines' addresses, and never found the rest. Now it uses them until it has a better way.
- **A refusal must stand for 1.5 s.** To a primary, a voter that has just restarted looks like a dead one.

## What a handover costs

Three voters as real processes, 30 ms apart, on a busy machine. Sixteen clients at a follower each wrote and waited for the commit. The figure is the longest
time between two answers, as the median of seven, with the range.

| | ms | |
|-|-|-|
| Nothing happens | 35 | 33–43 |
| `emberline handover` | 115 | 109–122 |
| The primary gets SIGTERM, and hands over | 100 | 96–102 |
| It is killed, and its sockets close | 169 | 150–174 |
| It is frozen, as when its power or link goes (before followers [took turns](separate-machines.md#surge) after a silence) | 706 | 579–1,193 |

The primary stops proposing and has the library transfer the lead. Blocks that it had drafted are thrown away, and the successor executes those writes again.

## How it is checked

The simulation has six more faults: a handover, new voters, a promotion, a removal, a replacement whose old machine comes back or never stops, and a founder's first disk.
6,000 seeds passed, with 14,910 rosters committed among 11,363 old and empty disks at replicas of all kinds. So did 1,500 schedules of the group's own harness with changes, and two runs of `emberlab torture` of 100 s, with 7 replacements.

The last of those faults came late. We took the kept roster out of the simulation, to see it fail, and 1,000 seeds passed: its backups were seldom old enough, and the others' news arrived
too soon. With a founder restored to its first disk and cut off, 6 seeds of 1,000 fail without the file.

## Not supported

- A voter's key folder and its data both put back to a time when it was the only voter. Nothing on that machine differs from a cluster that never grew.
  From a time when it had company, it is safe only if most of that company has not gone back too.
- Any loss of data at one or two voters: a minority of those is none. Replacing one of three passes through two, for as long as the new one catches up.
- One key on two running machines.
- Changing the roster without a majority. (A restart while another voter is dead and not yet removed used to stall commits for good. [An administrator can now end that](lost-voters.md).)
