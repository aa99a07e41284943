# Writes were acknowledged into a log that had been written over

**Found by** the review of the fixes for damaged stores. An older copy of the folder was put over a running replica's with `cp`.

**Cause.** The check for a folder that has gone compared inodes, which `cp` keeps. Later records then lay behind a hole.

**Fix.** The store remembers how its last write to the log and to the manifest began, and reads that back before the next write and with each flush. Times of change were weighed, but are too coarse to tell a copy from the store's own write.

**Cost.** Three reads of 32 cached bytes for each flush.

**Test.** `store.TestNothingIsFlushedIntoALogThatWasWrittenOver`.
