# The operator's manual goes by task, and each procedure stands alone

**Decision.** The operator's pages say how to do a task, and every exception is in `spec/`. They went from 91 KB to 49. Each section with commands is typed by a test into a cluster of its own.
**We would undo** the split if operators had to open the specification to get through a listed emergency.

## The problem

`docs/operations.md` had 47 KB, and one test typed it from top to bottom. So its examples were one long story. By the time that most voters were lost, the machines were called `hq3`, `east2` and `north3`, and the expected output said "Final 22 writes". Nobody in an emergency has read the earlier sections.
It also had no steps for replacing a camp's server or for a wrong clock, and the steps for two logs had never been typed.

## Options

| | |
|-|-|
| Keep one story, and shorten the prose | The names and counts stay, and no section can be moved or cut without changing all later ones. |
| Give each section a fresh cluster, and drop the story | This loses what the story tests, such as a restore from a backup whose list of voters is several changes old. |
| **Both** | The story's commands are now `internal/lab/e2e/testdata/a_bad_year.txt`, and take a minute. The 17 sections take 6 to 18 s each, side by side. |

The exceptions were moved to the specification line by line with a script, which then listed every line that it had not moved. Each of those was checked against the new manual.

## What running the procedures showed

- A voter that has never been backed up is listed by `replicas --problems` from its first minute. The old table spoke only of two days.
- To make two logs on purpose, we first restored the voters' `data` and kept their `identity`. They knew from that what they lacked, and `status` asked to give up the offices too. Restoring the keys' copies as well gives the case that the manual describes.
- With real programs of 0.3.0 and 0.4.0, a waiting `amend --rewrite` was rejected once the level had been raised. A waiting cancel of a past booking also kept its two hours in the timesheet, which nobody had listed. Both took effect as meant when they committed at level 3, so the guide now lets them commit first.
- The guide gave no memory or disk for a season. [One run](../spec/machines.md#sizes) of 2 million bookings gave those.

The wrong clocks were set through `serve --lab` by hand, and no test types that section, which has no commands.
