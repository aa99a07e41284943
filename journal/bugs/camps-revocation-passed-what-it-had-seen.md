# A camp's revocation passed bookings that the camp had seen

Found by the second review of the operator's tools at 28fc2a94. A laptop that had written a costly backlog at another site was revoked in its camp. 2,051 of its 3,000 bookings were rejected.

**Cause.** A revocation depended on nothing, so a busy primary let it pass another site's writes.

**Fix.** One that is made at the server which enrolled the laptop, or at a sibling, waits for those of the laptop's writes that the primary took before it. Later ones can't delay it.

**Test.** `TestARevocationInTheCampWaitsForTheLaptopsBacklog` in `internal/booking`.
