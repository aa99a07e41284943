# The age of a view had no bound

**Found by** fault runs, in which a linked camp showed one commit for a minute, and once for over four. Two model-written scripts then reproduced both.

**How it showed.** A camp that made 1,000 bookings a second showed a commit 56 s after its log had it. Meanwhile it answered `booked` for that commit's unit, and the booking was later rejected.
A camp with 200,000 waiting writes and a fourteenth of a processor kept its view until the whole backlog had committed.

**Cause.** `rebase.Schedule.Due` had several reasons to wait, and the bound of a minute belonged to just one of them. A backlog that kept committing had none, and a hub's followers doubled theirs.
The wait for the log was 256 times the cost of a replay. That cost counted the writes which came during the wait, so from about 850 a second it grew faster than the clock.

**Fix.** One bound comes before every reason to wait, and a tail that crews keep adding to waits 16 times its cost. The busy camp now showed the commit after 1 s. [The decision](../when-to-rebase.md#one-bound-on-the-age-of-a-view) has the details.

**Test.** `rebase.TestNoReasonToWaitKeepsAViewForOverAMinute` and `rebase.TestWritesThatComeWhileAViewWaitsDoNotKeepItWaiting`.
