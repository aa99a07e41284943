# The commit group is ten parts around a seat

**Decision.** Each part of `commit.Group` is a type that alone assigns to its fields: the applier, election, leadership, tally, inquiry, loss, recovery, restoration, failover and `Admin`.
They share a `seat`, which has this voter's name, clock, log, roster and term. The parts decide, and the `Group` passes events to them and calls Raft. Only `Admin` points back at it.
The next roster is chosen by a `roll`, which is a plain value.

**Figure.** `Group` has 84 methods, and had 168. The seat has 16 more. The package grew by about 370 lines.

**We would undo it** if most changes had to touch several parts.

## How we knew that nothing changed

The tests' clusters already hash every message between voters, with its time. We printed that hash for each of their 951 clusters, before and after. All were equal.

## What we did not do

**A package for each part.** Nearly every decision reads the log, the roster and the term, so the seat would have had to be exported, with all its fields.

**Remove what the arbiters were expected to replace.** We went through the candidates, and each is still needed.

| | needed for |
|-|-|
| `voters remove --lost` | Clusters without two camp servers, and a voter that restarts before the dead one is absent. `voters force` also uses its fetching of commits. |
| The poll of every voter | Any start while the camps are dark. |
| Abstaining and leaping after a restore | A restore of most voters, which no arbiter remembers once it has restarted. |
