# A resent release for later became a correction

A model found it with `emberlab stories`, in story 20001543 and in six others of the first 4,000 with lost disks. Release 0.4.0 has it.

**How it showed.** At 1:00 a dispatcher released a booking from 2:00, in a dark camp that lacked it, and was refused. The crew worked on. The camp's disk was lost, and at 10:00 the release was sent again with its ticket, and applied. Four worked hours were then in neither column.

**Cause.** A release whose `at` is before its making corrects the record. Its ticket did not say when it was made, so the resend's time counted.

**Fix.** The ticket has that minute, which release 0.4.0 reads too. In a log without it, a release with two answers is no correction.

**Test.** `TestTheTicketOfAReleaseForLaterSaysWhenItWasMade` in `internal/booking`, and `TestWhatTheStoriesWithMishapsHaveShown` in `internal/timesheet`.
