# Events told of an early result 18 s after a waiting client had it

reads-11. Events and lists read the view, and a reader who merely looked waited 35 µs for each waiting write before a replay began, in the hope that the log would come first. With 200,000 writes that was 7 s, and then seven times as long as each replay.

A replay for receipts now begins as soon as anybody looks, and rests for three times as long as it took. `replica.TestSomebodyWhoLooksIsSoonShownReceipts` shows it.
The cost is up to a quarter of a core in place of an eighth, while receipts come and somebody reads. We did not give streams a cursor of their own into the receipts, since lists and changes would still have been late.
