# A repeated search, or a repeated booking that had got its fallback, was not questioned

**Found by** a tester (a model), in Chromium on release 0.4.0.

**How it showed.** The crew got a second tender without "That is booked already".

**Cause.** The check read only the calendars of the units that the new booking names.

**Fix.** It reads the crew's own bookings. A need also repeats a slot of its kind and its very hours, if it is a search, or if that slot is the fallback of the same unit. A device that doesn't know what was asked for asks about any fallback.

**Cost.** A crew that does want a second tender by a search answers one more question.

**Test.** `demo.TestARepeatIsQuestionedThoughItWouldGetAnotherUnit`.
