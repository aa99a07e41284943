# Torture excused the writes of a replica that never passed them on

excused-1. A planted bug kept one data folder of one laptop from offering a write to anybody. A later fault replaced that folder, some 2,700 acknowledged writes were lost, and `emberlab torture` reported no violation. The check was at fault, and not the product.

The judge excuses a write whose only disk was destroyed, however long the write had had to leave it. Its rules of order catch a loss once a later write of that disk has committed. So what escaped was the loss of all of a disk's writes from some moment on, and any wedge looks just like that.

`--fenced` now has a new write commit at a replica before a fault destroys its disk, which makes the judge demand all that came before. If that takes over 10 s the replica is only killed, and its disk must give up its writes by the end. A run of either kind that excuses over 1% of its writes says that it proves nothing about P1.

| `--duration 150s --rate 300 --seed 1402 --no-drills`, one run each | violations | acknowledged | excused | fences that committed, and failed |
|-|-|-|-|-|
| the planted bug | 0, and "proves nothing about P1" | 96,372 | 3,116 | |
| the planted bug, `--fenced` | 3,769 of P1, and one of P7 | 116,444 | 14 | 18, 6 |
| no planted bug, `--fenced` | 0 | 96,465 | 39 | 18, 5 |

`TestAFencedRunDestroysADiskOnlyBehindACommittedWrite` and `TestARunThatExcusesOverOneInAHundredProvesNothingAboutP1` show it.
A fenced run never destroys a disk that holds a backlog, so runs without the flag keep their faults as they were, and both kinds are needed. A wedge that begins between a fence and its fault still escapes.
