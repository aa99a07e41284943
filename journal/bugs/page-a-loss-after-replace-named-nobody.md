# A loss after Replace did not say who had booked first

**Found by** a tester (a model), in Chromium on release 0.4.0.

**How it showed.** The card said "your change of it went through", or "one of several changes that were to be made together".

**Cause.** The page sends such a replacement as a plan. The change's cause is then `revived` or `not_chosen`, which says how the plan came out.

**Fix.** For those causes the page reads the lost hours' calendar, and names the unit and whoever has it.

**Test.** `demo.TestALossAfterReplaceSaysWhoBookedFirst`.
