# A plan took a unit past its duty limit

**Found by** a tester (a model) at 6c765525, by reading the code. One step booked a helicopter, and a later one moved another booking off it, but fell back on the same unit. It had 16 hours of 8, with no override.

**Cause.** A step is checked without the time that other steps are to give up. When the amend took that time back, its booking held it already, so it added nothing and was not checked.

**Fix.** Once all steps have run, `trial.firstOverLimit` checks the time that each has added on the calendars as they are left. Such a rejection names revision 2 of the rules.
A result in which only the mends of 0.4.0 had a say still names revision 1, so each release audits the other's commits as before.

**What was weighed.** To count taken-back time as added would let the amend's search pass over the unit, but misses an amend that is superseded and so keeps its slots. To count all time in the last check would reject a plan whose later step has an override.

**Test.** `booking.TestADutyLimitBindsEveryBooking`, "a plan counts the time that a later step keeps after all".
