# A lost first answer was dated by its resend

A model found it with `emberlab stories`, in stories 20113417, 20113051 and 20207208. Release 0.4.0 has it.

**How it showed.** A dispatcher handed a booking over at 3:00 in a dark camp, whose disk was then lost. The write was sent again at 10:00. The relief's hours from 3:00 were billed to an incident that the booking had got at 8:00.

**Cause.** The resent copy has the first answer by its ticket, but the timesheet took that to have been given at the resend. A ticket also has only the minute, so any commit in that minute passed for later news.

**Fix.** The earliest copy in the log counts as answered at the end of the minute of its making. An edit that has only waited at its client looks the same, and counts so too.

**Test.** `TestWhatTheStoriesWithMishapsHaveShown` in `internal/timesheet/mishaps_test.go`.
