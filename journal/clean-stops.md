# A voter arranges its own absence before it stops

**Decision.** A voter that is asked to stop asks the primary whether the rest can commit without it. If they can't, and would be a majority, the primary commits a roster in which that voter is absent. The voter helps to decide that roster, so no camp is asked.

**Figure.** With every camp dark, a rolling restart paused commits for at most 0.13 s in the simulation, and 0.38 s on real processes, at a load of 200 on 32 cores. Both are the handover of the primary. Before, with two offices, commits stopped until the camps returned.

**We would undo** it if agencies often lost all the disks of one office during maintenance at the other, since those hold the only sure copies for that while.

## The problem

A trial by the guides had two voters in one office, one in the other, and two camps, one of them dark. The upgrade runbook says to restart each voter. Every commit needs both offices, so the primary stepped down when the single voter stopped.
That voter then started without a primary, and so waited for both camps: it might have gone on alone and been put back to a snapshot. All three voters ran, and nothing committed.

## Options

| | |
|-|-|
| A token that proves a clean stop | [Spin forked it](bugs/a-restart-beside-a-dead-voter-stops-commits.md). A snapshot holds the token too. |
| Only a warning | The runbook would be unusable in the fire season, when some camp is always dark. |
| Absence at every clean stop | Where the rest suffices it gains nothing, and it would make [the next failure depend on the camps](majorities-and-absent-voters.md). |
| Absence only where commits need the voter (chosen) | It adds no rule of safety. The model already lets a leader propose any roster, and the voter comes back by a primary's marker, as after any start. |

With about 1,000 writes a second, sent in batches to all voters in turn, the longest pause was 0.42 s with 1 + 1 voters or three sites, 0.61 s with 2 + 1, and 0.65 s with 3 + 2. Each layout had one run of two rounds. Those clients also waited at the voter that was restarting, so the figures are upper bounds.

## What had to be right

- **The primary must remember who is leaving.** The voter still runs and answers for a moment after the roster, and the primary would count it again within 50 ms. The note lasts until that voter's link ends.
- **The primary decides, and says yes.** We first meant the voter to judge by its own links. But one that is absent can't see that its return has just been proposed, and stopping then leaves a roster that nobody can decide.
- **A stop waits for a voter that is catching up,** for up to 10 s. Operators go on to the next machine as soon as the last one answers.
- **No minority is left alone.** Somebody who shuts all voters down in turn would otherwise leave the last commits on the last disk alone. The exception is two offices with one voter each, where no restart would be possible otherwise.

A primary of release 0.3.1 refuses the request, and the stop then takes 1.5 s longer. A voter of that release doesn't ask, so the upgrade from it still needs the camps once.
