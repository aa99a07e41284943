# A hold that a camp had relied on stayed dormant when the voters came back

**Found by** reading the steward while its other half was replaced.

**Cause.** A new primary goes on as soon as it hears a camp. If that camp had given covers while there was no primary, its hold never came into force, and the office could take the slots during the upload.

**Fix.** The server saves that it has relied on a dormant hold, and says so until it sees the switch. The primary makes that switch first.

**Test.** `replica.TestAHoldThatWasReliedOnComesIntoForceThoughItsCampIsHeardAtOnce`.
