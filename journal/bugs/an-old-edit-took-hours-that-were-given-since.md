# A crew's old edit took the hours of a unit that was sent later

**Found by** the reviews of the rules for worked time after 0.3.0, as WORKED-2. A release waited in a dark camp while a dispatcher gave the booking another unit. It then erased that unit's worked hours.

**Cause.** An edit took all that the booking held after its moment, whenever that had been given.

**Fix.** It leaves passed time that [another site has given since](../overtaken-edits.md#other-authors).

**Test.** `booking.TestAnEditTakesOnlyHoursThatItCouldHaveMeant`.
