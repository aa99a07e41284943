# An incident that a crew had acknowledged undid its own later one

A model found it with `emberlab stories`, in story 20000349. Release 0.4.0 has it.

**How it showed.** Dispatch moved a booking to F3 in a dark camp, and the crew acknowledged that. The crew then moved it to F4 in another dark camp. When the first move committed, the timesheet billed F3 again.

**Cause.** Another author's commit ends a waiting word, unless the crew knew of it. That exception held only for slots.

**Fix.** It holds for labels too, if the acknowledgement was made where that write waited.

**Test.** `TestWhatTheStoriesWithMishapsHaveShown` in `internal/timesheet/mishaps_test.go`.
