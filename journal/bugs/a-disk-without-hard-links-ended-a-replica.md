# A disk without hard links ended a replica that was catching up

**Found by** a review of the libraries (by a model), and shown with a filter that gave `link(2)` the answer of FAT and exFAT. A laptop that was 60,000 commits behind exited at every start.

**Cause.** A flood of commits is written as tables, which Pebble links into the store. It copies a file that it can't link, but not after `EPERM`.

**Fix.** The store's file system reports that refusal as an unsupported operation, and Pebble then copies. No real disk of that kind was tried.

**Test.** `store.TestAFloodIsSavedOnADiskWithoutHardLinks`.
