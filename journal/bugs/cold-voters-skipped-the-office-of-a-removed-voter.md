# Cold voters skipped the office of a removed voter

A tester (a model) found it on real processes. A removed voter ran on, showed a booking as final, and went dark. The voters were put back to snapshots from after the removal, did not wait for its office, and made T-14 final a second time.

`liveSites` left all offices to the commit group, which knows only its members. Now a voter that has had a link to a removed one keeps that site among its camps, and waits for it until the key is revoked. A voter that was dead at its removal is not awaited.
The cost is that a removed voter which is switched off must be revoked, as the manual already says, or each cold start needs a force.

`TestColdVotersWaitForARemovedVoterThatRanOnUntilItIsRevoked` shows it.
