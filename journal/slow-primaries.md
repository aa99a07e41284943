# A primary with a slow disk hands over

**Decision.** The primary times one entry at a time, from its making until each voter holds it. It hands over once a quorum of the others has been four times as fast for three entries in a row, each of which took it half a second, and 5 s in all.

**Figure.** With syncs of 2 s at the primary, a camp's 200,000 writes settle in 20 s. Before, 79,864 had committed after 60 s. With the same disk at another voter it took 11 s. Each is one run on a busy machine.

**We would undo** it if the primary could apply entries that only others hold.

## The problem

A primary may have 32 entries that it has not applied, and it applies only what its own disk has. So it made 1,300 commits a second beside two healthy voters, and said nothing. It left its post only for a disk that hung, and a disk that is steadily slow even earns patience, since voters may share their storage.

## Options

| | |
|-|-|
| A larger window | Every result would still wait 2 to 4 s. |
| Hand over when the own disk is slow | With shared storage the post would go round for ever. |
| Compare the times that voters report | When all disks slow down at once, the first to notice hands over. A report that is missing, as from release 0.3.1, looks like a fast disk. |
| Time the acknowledgements (chosen) | It needs no new message, and the others' times include the network, which errs toward staying. |

Only a new entry is timed. One that has been waiting may be at a follower already, which then seems to take no time though its disk is just as slow.

Our first rule handed over to any one voter that was faster. In the test with two offices that cost two elections in place of one. Where a quorum needs a slow disk, the heir's election waits for it, and so does every later commit. So the faster voters must suffice by themselves.

`status` goes by each voter's own waits, which it reports while they are slow. That names a slow follower too, and any voter can show it.
