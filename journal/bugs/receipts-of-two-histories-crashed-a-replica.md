# Receipts of two histories crashed a replica at every start

weak-1. It was noticed by reading, and then shown with genuine signatures. An early amend gives a booking that is not known yet a stand-in, with its slots. If a later receipt then made that booking, or closed a service window under its id, the overlay set a new record and left the stand-in's claims behind.
The next result on those slots was a panic, or an endless loop. Receipts are saved, so the replica stopped again at every start.

No one history has such a pair, since a book commits before its amend, and the view sorts receipts by commit. The signature covers the commit, the name, the id and the result. So a peer without a voter's key can't cause it by altering, reordering, dropping or replaying the receipts of one history.
It takes a voter's key, or voters that were restored and gave commit numbers out again. After that an honest camp could meet it, and a stolen hub could replay old receipts to cause it.

Such a book is now not shown early, like a duplicate whose first copy is missing, and such a close leaves the stand-in alone. The link stays, since the signatures are good; the log raises the alarm when it contradicts a receipt. It costs nothing.

`replica.TestReceiptsOfTwoHistoriesStopNoReplica` and `state.TestAnEarlyResultOfAnotherHistoryLeavesAStandInWhole` show it. `state.FuzzEarlyResults` applies and undoes well-formed results that no rules gave, and found the second case.
