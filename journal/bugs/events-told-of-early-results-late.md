# Events told of an early result 18 s after a waiting client had it

reads-11. **Mended in 0.3.0,** where [a receipt goes on top of the view](../receipts-on-top.md). The rest is as it was written for 0.2.0, which mended it only for streams of the log.

Events and lists read the view, and a reader who merely looked waited 35 µs for each waiting write before a replay began, in the hope that the log would come first. With 200,000 writes that was 7 s, and then seven times as long as each replay.

Our first attempt only began the replay at once. On a very busy machine a stream was then still 10 s late, since the replay takes turns with the receipts that keep coming.
So a stream of the log now has its own cursor into the receipts, and tells of each as it comes, for up to 8,192 that the view lacks. `replica.TestAStreamIsGivenAReceiptBeforeTheViewIsRebuilt` shows it.

Lists, changes and streams of named writes still need the view. Its replay now begins as soon as anybody looks, and rests for three times as long as it took (`replica.TestSomebodyWhoLooksIsSoonShownReceipts`).
That costs up to a quarter of a core in place of an eighth, while receipts come and somebody reads.

They can still be seconds behind a waiting client, which `replica.TestAListHasAnEarlyResultAsSoonAsAWaitingClient` shows. A result can't be put into the view alone, since every waiting write after it may then come out otherwise.

Two more ways were built, and tried with 200,000 waiting writes on `thin`, in one run each on a machine that was several times overloaded. Without either, a list and a named stream had two results 16 s and 44 s after a stream of the log.
The second is later because the replay rests for three times as long as it took.

- **A tentative read waits while the view lacks receipts.** It then never calls a final write tentative, but shows nothing sooner. Receipts keep coming, so 21 of 82 reads were refused, where none had been, and even the first result took 44 s. It was undone.
- **A named stream takes its results from the receipts.** They came within 0.1 s. But its session must then wait for the view, so its bookings, its changes and its other writes fall silent until the replay is over, and so does news of a loss in the camp. Lists gained nothing.
  We judged that worse than a late word that a result is final, and undid it.

A stream of the log without `ahead=true` can't give its `committed` event sooner at all. That must come once and in order, under a number from which the stream resumes ([upgrade-3](event-ids-crashed-old-clients.md)), and the commits before it have yet to arrive.
