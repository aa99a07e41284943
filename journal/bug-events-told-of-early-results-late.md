# Events told of an early result 18 s after a waiting client had it

reads-11. **Open.** It is mended only for streams of the log. Events and lists read the view, and a reader who merely looked waited 35 µs for each waiting write before a replay began, in the hope that the log would come first. With 200,000 writes that was 7 s, and then seven times as long as each replay.

Our first attempt only began the replay at once. On a very busy machine a stream was then still 10 s late, since the replay takes turns with the receipts that keep coming.
So a stream of the log now has its own cursor into the receipts, and tells of each as it comes, for up to 8,192 that the view lacks. `replica.TestAStreamIsGivenAReceiptBeforeTheViewIsRebuilt` shows it.

Lists, changes and streams of named writes still need the view. Its replay now begins as soon as anybody looks, and rests for three times as long as it took (`replica.TestSomebodyWhoLooksIsSoonShownReceipts`).
That costs up to a quarter of a core in place of an eighth, while receipts come and somebody reads.

They can still be seconds behind a waiting client, which `replica.TestAListHasAnEarlyResultAsSoonAsAWaitingClient` shows. A result can't be put into the view alone, since every waiting write after it may then come out otherwise.
