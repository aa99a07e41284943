# The page's ledger let go of a tentative booking when the level was raised

xclients-1. A laptop can learn of rules level 2 while its own writes are still on their way, as in a camp's return. The page then dropped every entry that had nothing to tell at that moment.
The list of changes doesn't know what a write of level 1 was shown. So if a booking from the page of 0.1.0 was then lost, the crew was told of a loss, but not of which unit or time.

An entry now stays until it is final. `TestLedgerKeepsATentativeBookingWhenTheLevelIsRaised` shows it, by having the page believe in level 2 too early. Such a loss is now told twice.
