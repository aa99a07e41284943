# An urgent book passed the cancel that freed its slot, and was rejected for good

reads-1. A crew cancelled a booking in its camp, and then booked the same slot urgently. If the replica was behind the crew's session, as it is after any result that came ahead of the log,
it looked for no dependence at all. The book committed first and was rejected, the cancel then applied, and the crew had nothing.

Such a book is now judged on the view that the replica has, and queues if there is none. That view may lack what the session has seen, so it can't say which slot a cancel of that session frees.
The book therefore also queues if its session has any waiting write but a plain book or a `seen`. The same now holds with `stale=ok`, where the same thing could happen.

To test only the committed state was not enough: it misses a booking that waits along with its cancel, and one that the camp has yet to hear of.
`replica.TestAnUrgentBookThatIsPendingPassesNoWriteThatFreesItsSlot` shows all of these. The cost is that more urgent books queue, and that judging one may take a pass over the waiting writes.
