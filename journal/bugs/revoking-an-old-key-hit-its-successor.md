# Revoking a lost laptop's key shut out its replacement

Found by the second review of the operator's tools at 28fc2a94. A dark camp enrolled a spare under the lost laptop's name. The office revoked the old key, and the spare's bookings were rejected.

**Cause.** The command also revoked all the name's tokens so far, unless the replica asked had met a successor. An office seldom has.

**Fix.** For another site's laptop it revokes the name's tokens only up to the latest that wrote at that key, and says so. If the last 20,000 commits show none, it still revokes them all, since leaving the thief a token is worse.

**Test.** `TestRevokingAnOldKeyAtTheOfficeSparesTheSuccessorsToken` in `internal/lab/e2e`.
