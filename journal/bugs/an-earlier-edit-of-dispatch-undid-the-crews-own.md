# An earlier edit of dispatch undid the crew's later one, in the timesheet

A model found it with `emberlab stories`, in stories 20000349 and 20203132. Release 0.4.0 has it.

**How it showed.** Dispatch moved a booking to the incident F3 in a dark camp, and the crew read that. The crew then moved it to F4 in another dark camp. When the first move committed, the timesheet billed F3 again.

**Cause.** Any commit of another author ended a waiting word, even if that write had been made before the word. There was an exception for slots that the crew had acknowledged.

**Fix.** We first widened the exception to labels, and the second story then showed a crew that had only read. Now only a write that was made after the word ends it, and the exception is gone.

**Test.** `TestWhatTheStoriesWithMishapsHaveShown` in `internal/timesheet/mishaps_test.go`.
