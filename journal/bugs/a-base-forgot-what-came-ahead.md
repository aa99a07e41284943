# A base forgot a cancel or an amend that had come ahead of its booking

disk-7, sim-4. A crew's book waited on a laptop that was off, and its cancel or amend from another device committed first. Then a season was archived, and the laptop came back to a cut-off camp.
The camp showed the cancelled booking as active, and refused its tender to others. After the amend, which had failed, it listed no change, and answered 410 for a write in open time.

A base kept only what had a claim or a change in open time, and an id that no write has yet has neither. It now also keeps the ids that have been cancelled ahead, and the notices of bookings that have yet to come, with the writes that those name.

`TestABaseKeepsACancelThatCameAhead`, `state.TestABaseKeepsACancelAheadWithoutANotice` and `TestABaseKeepsThatAnAmendCameAhead` show it. The format is the same. A cancel of a book that never comes stays in every base, as a fence does, for about 30 bytes.
