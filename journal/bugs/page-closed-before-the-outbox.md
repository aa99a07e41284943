# A booking left no trace if the page closed while the server hung

Found by the review of the page as a crew uses it, at 28fc2a94. After a reload in the middle of a save, the page also said nothing of the booking, so it was entered twice.

**Cause.** The write reached the outbox only after the check for a double booking, which can take 10 s. Only the code that had sent a write reported its success.

**Fix.** The write is [in the outbox during the check](../checks-before-a-save.md). At its start the page names what is unsent, and it reports every write that is saved late.

**Test.** `TestBookingOutlastsAPageThatClosesBeforeAnyReply` and `TestEveryFormSavesWhatWasEnteredOnce` in `internal/lab/demo`.
