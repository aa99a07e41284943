# A voter kept a floor that no log had any more

xvoters-11. Random faults beside release 0.1.0 found it, in the work on [xvoters-8](a-primary-of-a-release-lets-a-passed-over-snapshot-in.md). A voter that was below its floor and had no primary polled again, and took the end of a snapshot that a restore had passed over.
The others then elected a primary in an earlier term, none of whose entries could reach that floor. A voter with a primary never polled, so it said that it was catching up even after that machine was emptied, until it restarted or lost the primary. Commits went on.

A voter now goes on polling while its floor lies in a later term than its primary's. `commit.TestFloorBeyondThePrimarysTermIsAskedForAgain` fails without that. No message changes.
