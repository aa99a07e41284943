# Escape in a question sent the booking

**Found by** a tester (a model), in Chromium on release 0.4.0.

**How it showed.** In "Is this in its place?", Escape counted as "No, I need both". The refused request stayed listed for a second unit.

**Cause.** A dialog had two answers, and closing it gave the second. Here both answers booked.

**Fix.** A dialog has any number of answers, and always a way back, which has the focus. That way takes effect at once, since a tab that is hidden just afterwards may not get the event `close`; a new test hung on that once in five runs. A question that was answered in another tab now says so too.

**Test.** `demo.TestEscapeInAQuestionSendsNothing`, `demo.TestAnAnswerInASecondTabSaysThatItCameTooLate`.
