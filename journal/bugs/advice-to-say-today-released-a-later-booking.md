# The advice to say "today" released all of a later booking

**Found by** a tester (a model) of [the refusal of a time without a day](a-dayless-release-cancelled-a-moved-booking.md).

**How it showed.** `release --at 10:00` was refused at a replica that was behind, with the example "today 10:00". For a booking on a later day, that releases all of it. The refusal of a time outside the booking gave the same example, as in 0.4.0.

**Cause.** The example guessed the day that the command had just refused to guess.

**Fix.** Both give the form `YYYY-MM-DDT10:00`, which can't be run as it stands.

**Test.** `e2e.TestNoWriteGoesByAStateThatItsUserHasSeenPass`.
