# A hold that was made in the outage was stood down before the backlog was in

**Found by** the review of cut-off camps at 28fc2a94. Another site got the camp's unit 15 s after the link had returned.

**Cause.** A server whose old log had no hold never said that it was behind.

**Fix.** [Keepers](../standing-a-hold-down.md). A server must see the switch to answer it, and answers behind its backlog.

**Test.** `replica.TestAHoldThatIsMadeInTheOutageWaitsForTheBacklog`.
