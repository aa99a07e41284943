# A fallback in time moved the hours that had been worked

**Found by** the review of the user's guides at 28fc2a94. Extending a running booking with `--else +30m..8h` moved all of it behind the obstacle. `--else=-1h` added an hour that nobody had worked.

**Cause.** Only a fallback to another unit was cut to the present, and only a cut made the rules keep the past.

**Fix.** Every fallback is cut, and the past is kept whatever the needs get.

**Test.** `booking.TestWorkedTimeOutlivesEveryEdit`.
