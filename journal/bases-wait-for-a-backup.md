# A base waits for a backup

**A voter hands out the base of an archive only once a backup of it has that archive.** It costs one note at each voter, and laptops keep the old season until that backup is made.
We would undo it if camps came to keep the commits below their floor, or if a voter could start from a base.

## The problem

A restored voter takes the commits that its backup lacks from the camps. A camp that has started from a base has deleted everything up to the archive, and a voter can't skip that part, since it keeps the whole log.
So with a backup from before the archive, every later commit was out of reach, even those that all camps had, and `voters force` had to give them up. A script showed it on real processes: back up, archive, book at a camp, restore.

The guide said to back up again at once, and `archive` printed that too. But camps dropped the season within seconds, so even an operator who obeyed had a gap, and one who relied on the nightly job had a day of it.

## The options

| | |
|-|-|
| Camps keep the old log for some days. | It needs a clock and a guess at how often people back up, and a laptop that starts from a base never had that log. |
| A voter can start from a camp's base. | The commits between the backup and the archive would still be lost, and every reader of a voter's log would have to bear a hole. |
| `archive` makes the backup itself. | It may run at a laptop, and would need a file for each voter. |
| **The base waits.** | Whatever a restore from the latest backup needs is still at the camps. |

Each voter waits for its own backup. One backup anywhere would be enough to keep the commits, but the voters would have to tell each other of it, and the guide asks for a backup of each in any case.

## When a backup counts

The first trial counted a backup when the voter had written its last byte. A small backup fits in a socket's buffers, so that was true even of `emberline backup /dev/full`.
Now the command asks the voter to wait, and confirms once the file is checked and synced. It asks only if the status says that a backup is awaited, so it still works against release 0.3.1.
A plain download counts when all of it has been sent, or an office that backs up with `curl` would never see a laptop shrink.

The trial also noted the backup's last commit number. A restore can give numbers out again, and a later archive under a lower number would then have passed for backed up. The note now names the archive itself: its commit, its id and its date.

A backup that follows the archive at once waits until that commit is synced, since a backup has only what is on the disk.

## What is left

A restore from a backup that is older than the latest can still lack an archive. No voter can know which files an operator has kept.

The simulation backs up one voter a second, so some voters hand a base out while others don't. It fails a run in which any replica starts from a base that no backup has.
