# A new replica that was low on disk served an empty database

**Found by** the review of the operator's tools at 53f83f69. Books of free units were refused as `unknown_resource`, and those refusals stood.

**Cause.** A replica that could store nothing more counted as caught up, even if it had never had a state.

**Fix.** Only one with a state does. Any other refuses reads, answers `pending`, and says that it needs room.

**Test.** `replica.TestEmptyReplicaThatIsLowOnDiskServesNothing`.
