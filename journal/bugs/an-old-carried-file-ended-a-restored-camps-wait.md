# An old carried file ended a restored camp's wait

**Found by** a tester (a model) at release 0.4.0. A dark camp's server was restored, and somebody read a stick that was older than its backup. The server then served the backup, and answered `booked` for a unit that it had shown as finally booked.

**Cause.** Any voter's file counted as having caught up. On a link the peer must serve reads, and its word is fresh.

**Fix.** A file counts only if it was written after the restore, and has no fewer commits than its reader. Its writer must have served reads, had a primary and known of no other log. The file says so in a new optional field, and one from 0.4.0 is taken to have been such.

**What was weighed.** A number that the camp sends and the voter repeats would need no clocks, but would take a stick there and back.

**Cost.** A stick that was written before the restore must be written again. If the restored machine's clock is far behind, only the count of commits guards it.

**Tests.** `replica.TestOnlyANewFileFromAVoterThatServesEndsTheWait` and `replica.TestAFileSaysWhetherItsWriterWasSureOfItsLog`.
