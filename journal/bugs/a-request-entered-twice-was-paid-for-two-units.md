# A request that was entered twice was paid for two units

A tester, a model, found it in release 0.4.0.

**How it showed.** A dark crew booked E-7 and was shown T-14. Dispatch booked E-7 for it, by radio, and got T-22. The timesheet paid 66 hours for a request of 36, with no mark.

**Cause.** The rules give a request one booking only as its writes commit, and nothing in the timesheet compared two bookings.

**Fix.** Where two bookings of a request overlap and one is waiting, both are marked `in_doubt`. If dispatch's came later and the crew has had no word of it, it is only listed, so that story pays 36 hours. [The decision](../doubtful-pay-has-a-mark.md) says why the other order pays both.

**Test.** `TestARequestIsNotPaidTwiceInSilence` in `internal/timesheet/mishaps_test.go`.
