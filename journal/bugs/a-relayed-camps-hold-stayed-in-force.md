# The hold of a camp that came back through another stayed in force

**Found by** the review of links at 28fc2a94. Other sites were refused free units for as long as the relay lasted.

**Cause.** Voters counted only the servers at the ends of their own links.

**Fix.** Relays carry the camp's answer like any write. The server also signs each beacon for the voters, or its silence would put the hold in force again at once.

**Test.** `replica.TestARelayedCampStandsItsHoldDownOnce`.
