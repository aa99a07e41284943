# At rules level 1, a retry makes its own session's later amend fail

replay-2. **Ended in 0.3.0,** where [order belongs to requests](../order-belongs-to-requests.md), and level 1 is gone. The rest is as it was written for 0.2.0. `torture --from` 0.1.0 showed it once, with seed 7 at afa039e9, before the level was raised. A client amended a booking in one camp, amended it again at a laptop, and then sent the first amend again in another camp, with its token as it was by then.
That copy committed first, and its fence named the later amend, which was rejected as `superseded`. Level 1 has no list of changes, so only the amend's result says so. It is the rule of release 0.1.0.

From level 2 on, a write is never superseded by a lower counter of its own `CLIENT`. To apply that at level 1 is one condition, which we tried, and undid. A voter of 0.1.0 that is the primary still decides as before, so it is no whole mend.
And `audit` works every result out again. By our reading, that of 0.1.0 would then take our result for a false one, and ours would object to logs that 0.1.0 has written. Nor can the accepting replica leave the later amend out of the fence, since [it can't tell a retry from an overlapping request](a-retry-fenced-another-device.md).
The sender can, with its first token, and our clients do within one call and with `--id`.

`booking.TestARetryDoesNotFenceItsSessionsLaterAmendAtEitherLevel` is expected to fail at level 1. The judge of `torture` is as it was, so a run from 0.1.0 can fail on this.
