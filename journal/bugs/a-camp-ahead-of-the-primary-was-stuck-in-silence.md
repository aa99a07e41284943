# A camp that was ahead of a restored primary was stuck in silence

**Found by** the review of the operator's tools at 28fc2a94.

**How it showed.** Its bookings stayed tentative, while both it and the voter said that commits were flowing.

**Cause.** Two logs were noticed only by a digest, and those agree until the primary gives a number out again.

**Fix.** Four beacons in a row that name one commit below the camp's head begin a dispute, if a voter is linked and none has that head. The camp shows the voter its seal, which raises the alarm there too. The voters don't take the commits back: an operator has given them up.

**Test.** `TestCommitsThatThePrimaryLacksRaiseTheAlarm`.
