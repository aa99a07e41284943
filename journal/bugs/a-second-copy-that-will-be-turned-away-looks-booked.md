# A second copy that will be turned away looks booked, and is not listed

sweep-7. **Ended by the list that compares a set of answers with what stands:** the rejection stays open, so the booking is listed. What follows is the bug as it stood at 172bb3d7.

`emberlab sim --from 62061086 --seeds 1 --owners --squatters --movers --thief --seasons` shows it there, as it does at 500f73c4. A squatter has an owner's `CLIENT`, which names nobody.
The owner's book is answered `rejected`. It sends the book again as urgent, and doesn't go by that copy's answer, which is `booked`. The first copy is then turned away, and leaves the id free.
The tentative view so takes the second for a new write that has come out as it was shown, and lists no change. That ends when the second copy commits, and is turned away too.

We tried answering such a retry `pending` once a receipt has turned its first copy away. That mended more of [sweep-6](a-retry-under-a-taken-client-was-covered.md), but not this, where the retry comes first.
A whole mend would have to teach the tentative view whose each `CLIENT` is, and we have not built that.

`sim.TestASecondCopyOfABookThatWasTurnedAwayIsListedWhileItWaits` was expected to fail on that seed. A seed repeats only at its own commit, so the test now plays the story step by step.
