# `watch --seen` acknowledged a change that it had never printed

clients-2. A crew amended a booking on its phone, the amend was rejected at commit, and `watch --seen` on its laptop printed nothing and acknowledged the change.

`watch` skipped the change of any booking in its profile, trusting a booking event to tell of it. That event compares with the profile, which need not be what the owner knows.
Now a change is skipped only if a line of the last ten seconds has told of the same slots before and after. Otherwise the stream is opened once more, so that such a line has its chance, and then the change itself is printed. Only what was printed is acknowledged.

`TestWatchPrintsAChangeBeforeItAcknowledgesIt` shows it. A change may now be told twice in different words, and each start of `watch` repeats all that is not acknowledged.
