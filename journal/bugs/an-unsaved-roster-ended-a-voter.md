# A roster that could not be saved ended a voter

**Found by** the review of two offices at 28fc2a94, and the review of the operator's tools at 28fc2a94.

**How it showed.** A voter with a full disk exited when the others marked it absent. Voters with a read-only `identity` all exited when one fell silent.

**Cause.** The error of `SaveRoster` was returned from a job, which stops the replica.

**Fix.** The voter raises an alarm, and tries again each second. Meanwhile it confirms nothing, unless the file lacks only who is absent. Holding back then too would be simpler, but one voter's silence would stop all commits.

**Tests.** `TestAVoterThatCannotSaveItsRosterWaitsAndResumes`.
