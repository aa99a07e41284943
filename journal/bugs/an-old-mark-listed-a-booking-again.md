# An old mark that went to another replica listed its booking again

**Found by** the review of the known limits at 28fc2a94.

**How it showed.** A crew read a change at its camp, amended the booking there, and acknowledged the change at an office. The booking was listed again, with the slots from before the crew's own amend.

**Cause.** Only the replica that gave a mark asked whether it had answered an edit since.

**Fix.** Any replica asks that of the mark's stream, if it has all the answers that the mark names. Without those, an edit that is open in its view may be one from before the mark, and to pass over the mark would hide a change.

**Test.** `booking.TestAnOldMarkIsOutdatedAtAnyReplicaThatHasTheLaterEdit`.
