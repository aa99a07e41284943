# One voter was low on disk, another restarted, and commits stopped

commit-2. A voter below its reserve dropped every message of the group, and so also the poll without which no other voter can restart. All three ran, and nothing committed.

A voter that takes no part, for want of disk or of a newer release, now answers polls and does nothing else. An answer needs no disk, and is as true as that of a voter which is itself recovering.

`TestVoterRestartsBesideOneThatIsLowOnDisk` shows it. It costs nothing.
