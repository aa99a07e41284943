# An import undid changes that its replica had not heard of

rules-5, clients-14. `import` filled what a file left out from the replica's view, and sent a whole `put_resource`. In a camp that was cut off or behind, that put a broken unit back in service, or wiped one that had joined the fleet meanwhile.

A `put_resource` can now name `tags` and `in_service` as fields to `leave`, and the rules take those from the state in which it commits. `import` does so for whatever a row lacks. The fence of such a put doesn't guard what it leaves.
Tests: `booking.TestAPutLeavesWhatItIsToldTo`, `TestImportInACutOffCampUndoesNothingThatItHasNotHeardOf` and `TestAtLevelOneNoReplicaFillsAFilesGaps`.

The field is of level 2, with the tag 4. Below that level `import` refuses a file with gaps, which is the cost. At first the primary still took one, but a change that committed between its reading and its writing was then replaced.
