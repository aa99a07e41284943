# A restored voter shuts out the machine that it replaces

**Decision.** A voter that starts from a backup, from an empty folder or at a new address signs a *claim* to its key, with a higher *generation*. Every replica keeps the latest claim and passes it on.
A machine of a lower generation gets no link, except to be told so and to hand over its tentative writes. The successor also keeps dialing the old address.

**Figure.** On real processes, two voters of three were restored and their old machines then started again. Before, 10 of 10 contested slots became final twice, and now none does.
The cost is that voters which have all just started elect nobody for one second. A group of three waited 0.45 to 0.75 s anyway, and an only voter not at all.

**We would undo it** if voters were restored under new keys, so that the roster alone said which machines count.

## The problem

"Lost majority" in the operations guide brings each lost voter back under its old key, and asked the operator to make sure that the old machine never runs again. After a fire or a long power cut nobody can.
The old machines started, polled the survivor, were answered since their keys were right, and elected one of themselves. The survivor's links flapped between the two pairs, and every replica said that commits were flowing.

## Why one survivor is enough

A voter that has started [needs a primary, or an answer from every other voter](voter-recovery.md). So the old machines can't get past a survivor that knows of the claim.
That holds only if the survivor can't forget. It saves a claim beside its key, and takes no message of the commit group until it has. [The model](../model/README.md#with-replaced-machines) finds a fork when any of those parts is left out.

If all the voters were replaced, there is no survivor, and no rule can stop old machines that reach nobody else. They would have to wait for the camps at every cold start, and dark camps must not stop the offices.
So the successors dial the old addresses every 300 ms, for ever, and a cold start waits a second for that. It is a race that the successor nearly always wins, and not a proof.

## Options weighed and not built

| | |
|-|-|
| Restore under new keys, and have the survivors write a new roster | It is a second way to change the roster, without a majority, and it needs the authority's key at the worst moment. Two offices with camps as tie-breakers may come to that. |
| Commit the generation in the group's log | The old machines must be refused before there is a primary to commit anything. |
| Tell the old machines by their terms, which a restore makes leap | An old machine simply takes the higher term, as Raft has it. A voter that was only asleep looks the same. |
| A new generation at every start | The old machine's restart would then win. If each start had to name the one before, every old disk would need an operator. |
| A fingerprint of the hardware | Containers and cloned virtual machines share theirs, or change it at each start. |
| Wait for most camps at a cold start | It costs up to five seconds whenever camps are dark, and a camp that was cut off with the old office knows nothing. |

## Smaller decisions

- **A generation has two numbers.** A copy of a voter's files at a new address doesn't know that it is a copy, so a move must count. But a replaced machine may get a new address too, and must not win by that. So restores count first, and moves second.
- **The number comes from the clock, or from the highest known if that is higher.** Two restores from one backup know nothing of each other. A machine with a slow clock that hears of a higher claim outbids it, and starts again so as to poll anew.
  If an earlier restore's clock was far ahead, and only a dark camp remembers that claim, the camp shuts the present voter out when it returns. That stops commits and loses nothing, and `emberline reclaim` ends it.
- **A wipe in place is a claim too,** since it can't be told from a new machine that has taken over the address. So a snapshot of the whole machine from before that wipe is shut out, where it used to catch up by itself.
- **A replaced machine's log is not compared with anybody's.** Under load it nearly always has a last commit that the survivor lacks, and it would put the restored cluster [in dispute](two-logs.md) for as long as it ran.
- **A claim carries its certificate,** and only the key's holder can sign one. So any laptop may carry it, and none can make it up. Keys that have had one machine have no claim, and cost no bytes.

## Wrong guesses

- **A machine went on claiming until it had followed a primary, across restarts.** One that lost power in the middle of its own restore then took the key back from its successor. We saw that while writing the simulation's fault. Now it claims once, and outbids only in that run.
- **A replaced machine told its callers nothing but the claim.** In 3 of the first 400 seeds of `emberlab sim --rebuild`, a camp that knew only the old addresses never found a voter. It is now told the successors' addresses.

## How it is checked

`replica/succession_test.go` runs seven layouts, with restored, empty and copied folders. The test of the operations guide brings the old machines back on real processes.
`emberlab sim --rebuild` restores any voters but one amid the other faults, and restarts the old machines again and again. With the comparison of generations taken out, 50 of 60 seeds failed: one by a fork, seven by not settling, and the rest on a refused message.

## What is left

- With three sites, a majority of old machines that runs on while cut off commits until it meets a replica that knows. So does one that an operator helps with `voters remove --lost`. With [two offices](two-offices.md), the successors wait instead.
- A copy of a whole home that runs at the same address as the original has the same generation.
- A tentative write on a replaced machine can't commit if an earlier one of its stream was committed only in the lost log.
