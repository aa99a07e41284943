# A final result is synced before it is shown

**Decision.** The shell holds back an answer, outside the replica's lock, until the commits and receipts that it may show are on disk. The answer asks for that sync, and one sync serves all who wait.

**We would undo** this if the syncs kept a laptop on a slow disk from following the log.

## The problem

Commits in a steady flow were synced every 2 s. A camp's server that was killed had shown commit 531, started with 498 and no link, and called a final booking unknown.

## Options

| | |
|-|-|
| Catch up with a peer after an unclean stop | It did that already. The fault needs no peer to be in reach. |
| Save the highest commit shown, and refuse reads short of it | It takes a sync too, and leaves a dark camp without reads for up to 36 hours. A first attempt also made that sync under the replica's lock. |
| Sync every block | Every laptop would pay, whether or not anybody reads. |
| Sync when an answer needs it | Built. |

## Costs

A read or a final result just after a commit takes one sync longer, at voters too. A replica that is read all the time syncs its history about as often as blocks come. While its disk hangs, a read that would show unsaved commits gets 503 after 10 s.
The numbers in `/v1/status` are not held back.
