# Editing From moved Until for good

**Found by** a tester (a model), in Chromium on release 0.4.0.

**How it showed.** A relief for 02:00 to 06:00 was booked until 06:00 on the day after. Typing tomorrow's date made a booking of nine days.

**Cause.** *Until* moved with each value that *From* passed through, and only forwards. A date field passes through the first of the month when its day is typed.

**Fix.** *Until* is a function of *From* and of both as they were last set together. So the order of the keys can't matter.

**What else was weighed.** To move it only when the field loses the focus fails on phones, whose pickers set the date and the time in two visits.

**Test.** `demo.TestWhatFromPassesThroughLeavesNoTraceInUntil`.
