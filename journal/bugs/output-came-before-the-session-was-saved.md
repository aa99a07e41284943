# Output came before the session was saved

clients-6, clients-7. After `list | head`, or the end of a burst in `watch --all`, the next command could go back on committed state. The first died of its broken pipe before it had saved the session, and the second saved only when a later event came.

Printing now takes the desk, and saves its session first. `watch --all` gathers what has come, saves, and then prints it.

`TestTheSessionIsSavedBeforeAListIsShown` and `TestWatchOfAllSavesTheSessionBeforeTheEndOfABurst` show it. A read costs one more write of the file, and a line of `watch --all` may come 100 ms later.

The second test failed now and then. It held back only a proxy, so the replica could tell of a write in the moment before its commit, as the API allows. It now lets that tentative line come first, and demands all that it did.

That test can't catch a save that comes just after the print. `TestWatchOfAllPrintsNothingWhileItCannotSaveTheSession` does, by holding the session's lock. With the order swapped it fails, and the other passes.
