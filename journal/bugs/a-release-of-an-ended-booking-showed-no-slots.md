# A release of an ended booking said that nothing was left

**Found by** the reviews of the rules for worked time after 0.3.0, as WORKED-5.

**Cause.** A result had slots only if its booking was active, since a cancel's must be empty and a result doesn't know its operation.

**Fix.** An attribute of the result says that the ended booking's slots are its own.

**Test.** `booking.TestAnEditTakesOnlyHoursThatItCouldHaveMeant`.
