# An amend erased hours that had been worked

**Found by** the reviews of the clients, the crew's page and the user's guides at 28fc2a94. An amend at a camp that lacked the booking, or that was behind the session, gave the morning to a unit that never worked it. So did a later start for the same unit, on the command line or the page. All said that they had succeeded.

**Cause.** An amend replaced all of a booking's slots. Each client added the past back, by its own clock and from its last read.

**Fix.** At level 4 [the rules keep worked time](../worked-time.md). The clients send only what the user asked for.

**Test.** `booking.TestAnAmendChangesOnlyTimeFromItsMoment`, `demo.TestNoEditChangesAWorkedMinute`.
