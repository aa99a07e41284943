# An urgent book took a request that a waiting book had named by an id

**Found by** [a property test](../three-properties.md), in 1 of 40,000 stories. It was not tried on real processes.

**How it showed.** A waiting plan filled the request `E-1` by giving the id of an earlier book, and that step was later cancelled. An urgent book for `E-1` went ahead. The plan was then rejected as `filled`, and its other bookings were lost with it.

**Cause.** The backlog's index has the number as the book gave it. The view knew better, but the camp asked it only for a booking that still fills the request.

**Fix.** The write also queues behind the last booking of its request, if waiting writes have made or ended that.

**Test.** `TestAnUrgentWriteHarmsNoWaitingWrite`, "nor one that a cancelled book has named by another's id".
