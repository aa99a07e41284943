# The page's handover called a change of crew a change of details

**Found by** a tester (a model), in Chromium on release 0.4.0.

**How it showed.** Giving T-42 from Engine 41 to Hotshots 7 read "Changed the details of T-42". A withdrawn request had no row. What a camp did in the dark had the time of its return, with no note.

**Cause.** An item had only the labels that its write left, and there was none for a withdrawal.

**Fix.** The replica gives the former labels and the withdrawals, and the page words both. The list says that its times are those of the commits.

**Test.** `demo.TestAHandoverNamesAFormerCrewAndAWithdrawal`.
