# A backup after a wipe replaced the last copy of a write

**Found by** the test of the operator's tools at e9a4f496. A dark camp's server lost its folder and started empty. Its next nightly backup replaced the one that had a waiting booking.

**Cause.** The replica knew by its mark that a write was missing, but gave the search up without a record. [The fix for a salvage](a-backup-after-a-salvage-replaced-the-last-copy.md) looked only at damage.

**Fix.** A camp's server or a laptop logs the loss, and names the write in `data/writes.lost`. It makes no backup until that write has turned up, or an operator has deleted the file.

**What was weighed.** The same at a voter would refuse the backup that must follow a force. An alarm in `status` would also go off whenever the write is only on a laptop that is shut, so at first there was none. [That was wrong](retire-passed-a-replica-that-had-lost-writes.md).

**Test.** `e2e.TestNoBackupReplacesTheLastCopyOfAWriteThatWasWiped`.
