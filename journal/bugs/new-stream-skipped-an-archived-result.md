# A new stream passed over a result that its session awaited

xearly-3. A stream without `Last-Event-ID` begins at its session's last answer, if that has waiting writes. Where a camp had since archived that part of the log, it began at the floor, and never told of those writes.

It now answers 410, as it does to a stream that resumes there. `e2e.TestANewStreamDoesNotSkipAnArchivedResultThatItsSessionAwaits` shows it.
The cost is one such refusal even if the writes commit after the archive, since a camp can't always tell. Any read moves the session on, and so does the refusal itself.
