# A duty limit's warning forgot the hours that were flown under a lost booking

**Found by** a tester, a model, on real processes.

**How it showed.** A dark camp had flown H-1 for seven hours when its booking lost a clash over the last half hour. Another crew then booked seven more. The timesheet paid 14.5 hours under a limit of 8, and there was no warning.

**Cause.** The warnings read only the calendar, and a lost book leaves nothing there.

**Fix.** The commit [records those hours](../hours-under-a-lost-booking.md), and the warnings count them. The further book still succeeds, with a warning in its answer.

**Test.** `TestTheHoursOfALostBookingAreKeptForTheWarnings` and `TestHoursThatWereWorkedUnderALostBookingCount`.
