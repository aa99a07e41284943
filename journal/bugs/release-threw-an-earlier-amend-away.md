# A release that gave nothing back threw an earlier amend away

**Found by** the second review of the core at 28fc2a94. A crew extended a booking in its dark camp, and released the last two hours at the office. It ended with the booking as it first was.

**Cause.** Any release superseded all the slots of an earlier amend.

**Fix.** One that finds nothing to give back records its minute, and the amend ends there. The same goes for one that has given time back, if all that is left is over. The amend then says which unit worked those hours.

**Test.** `booking.TestWorkedTimeOutlivesEveryEdit`.
