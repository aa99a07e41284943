# A backup failed when its replica took up a base

check-3. A camp server that was ready answered a backup with 503, "the replica has stopped". It was starting over from the base of an archive just then. Nothing was lost.
[The independent check](../independent-check.md#after-the-second-round-of-fixes) showed it with seed 882010.

Other calls are made again once the replica has started over, and backups and carried files were not. Now they are, unless their first byte has gone out. After that the connection is broken, and the command says to try again.

`node.TestABackupThatHasYetToBeginOutlivesAStartingOver` shows it. It costs nothing.
