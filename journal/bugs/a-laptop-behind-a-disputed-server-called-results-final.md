# A laptop behind a disputed server called a lost booking final

**Found by** the review of the known limits at 28fc2a94.

**How it showed.** A camp's server met another log while its uplink was back for a moment. Its laptop went on showing the lost booking as committed.

**Cause.** A dispute kept only a name and a number, and told nobody.

**Fix.** The dispute keeps the other log's sealed block, and a camp's server or a laptop passes that on; see [two logs](../two-logs.md).

**Test.** `TestLaptopBehindADisputedServerCallsNothingFinal`.
