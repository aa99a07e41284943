# An import rewrote what its user had not changed

**Found by** two testers, both models, on real processes.

**How it showed.** A dispatcher in a dark camp exported the fleet, edited one vendor, and imported the file. After the return a broken tender was in service again, and a tracked one was back at its base. At a replica that was behind, a file with one new column undid the user's own correction of another.

**Cause.** Any row with `tags` or `in_service` became a whole put, on purpose: the replica might not have heard of a change, and the file was to win. Attributes could only be replaced together.

**Fix.** Each row is compared with the replica's, cell by cell, and the put leaves the rest. From rules level 6 it can leave the attributes that it doesn't name. `--wait` polls for the rows that are only tentative, where it used to write them again. At a replica that is behind the session every cell was still written, which [was wrong too](an-import-after-a-read-revived-a-unit.md).

**Cost.** A file can no longer overrule a change that its replica has not heard of, and the command says so while that is out of touch. `TestADarkCampClaimsNoMoreThanItKnows` had asked for the opposite. One user's edits of two attributes that commit in the wrong order still lose the earlier, since a resource has one bit left for the order of its parts.

**Test.** `TestAnImportWritesOnlyWhatItChanges`, `TestAnImportBehindItsSessionLeavesTheAttributesThatItDoesNotName`, `TestAPutCanLeaveTheAttributesThatItDoesNotName`.
