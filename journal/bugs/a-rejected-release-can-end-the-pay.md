# A release that was answered as rejected can end the pay

A model found it with `emberlab stories`, in story 24023246. **It is open,** and release 0.4.0 has it.

**How it showed.** A crew booked in a dark camp, and released the booking at an office that lacked it. The answer was a final `not_arrived`, so the crew worked on. The timesheet listed its hours as lost until the book committed.

**Cause.** The copy records `pending`, and commits before its answer leaves. The timesheet takes a pending release to have stopped the work.

**Why it is not mended.** [A new incident has the same race](../which-answer-was-heard.md), and is answered `pending` for that reason. The same should do for a release and a cancel (`Relabels` in `internal/booking/sending.go`). That changes what clients are answered, and we had no time left to test it.

**Test.** `known-bugs/pay/release_that_was_answered_as_rejected_ends_the_pay.py` is expected to fail.
