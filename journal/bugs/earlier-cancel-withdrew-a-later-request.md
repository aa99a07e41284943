# An earlier cancel withdrew a later request

**Found by** the review of the booking rules at 28fc2a94. A crew cancelled in its dark camp and asked again at an office. It got no unit, and was in no list.

**Cause.** A withdrawal ended the wants that were earlier in the log, whatever the session's order.

**Fix.** A request's row remembers the latest word of each `CLIENT` and line, and ignores earlier ones.

**Test.** `booking.TestANeedIsTheLastWord`, and `TestRequestsFollowTheirModel`.
