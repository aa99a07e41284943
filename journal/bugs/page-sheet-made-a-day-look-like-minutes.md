# The sheet made a slot of over a day look like 20 minutes

**Found by** the review of the clients at e9a4f496. Sunday's sheet read "Sat, Jan 9 18:08 to 18:28".

**Cause.** A time on the sheet's own day had no day, even after one that had.

**Fix.** The end has its day whenever the start has.

**Test.** `demo.TestSheetGivesBothDaysOfASlotThatBeganEarlier`.
