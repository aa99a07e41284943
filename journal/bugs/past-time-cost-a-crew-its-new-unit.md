# Time that was over cost a crew its new unit

**Found by** the reviews of the booking rules and the user's guides at 28fc2a94. A device two minutes fast could not leave a broken unit. A crew that changed units in a dark camp lost the new one to a clash over the old one's morning.

**Cause.** Clients sent worked time as further needs, and needs are all or none.

**Fix.** A need that is over is not checked, and nor is one that only ends a running slot earlier.

**Test.** `booking.TestWorkedTimeOutlivesEveryEdit`.
