# A start on a full disk hung

**Found by** a tester (a model), in a random run. A camp's server with a base that it had yet to adopt, and a voter that met damage in its history, took connections and never answered. SIGTERM did not end them.

**Cause.** Flushes waited for room until the whole node stopped. That included the one that adopts a base, and the last one of a shell that is to be replaced. No shell serves during those.

**Fix.** A wait for room ends with its shell, and begins only once the replica is made. A base is not adoptable while the history stands by. A lack of room during a start leads to another start, which stands by.

A flush that gives up inside Pebble halts the store, and a halted store used to keep the folder locked, so the process would have ended in place of hanging. Now a halt waits for the changes to files that are under way, and blocks all later ones. The folder is then as a crash would leave it, and is opened again in the same process. To condemn the writes is now a rename, which takes no room.

**Cost.** A halted store keeps its few megabytes and its open files until the process ends. On Windows those may keep a damaged store from being set aside, and the process then exits and mends it at its next start. That was not tried.

**Tests.** `node.TestAReplicaStartsOverThoughAFlushWaitsForRoom`, `store.TestABaseIsAdoptedOnlyOnceThereIsRoom`, `store.TestAFolderOpensAgainAfterAFlushHasGivenUpWaiting`.
