# Choose for part of a loss dropped the other hours

**Found by** a tester (a model), in Chromium on release 0.4.0.

**How it showed.** A crew rebooked four of twelve lost hours. The card and the request went, and nothing mentioned the rest.

**Cause.** Any booking fills its request.

**Fix.** The form names the hours that would go without a unit, and asks. Each unit counts once, so one tender for two is asked about too. An offer with a gap says that the gap leaves the list.

**What else was weighed.** A second book for the rest, made only to be refused, would keep those hours listed. But if the first is lost later, both requests ask for them, and the crew gets two units.

**Test.** `demo.TestChooseAsksBeforeItDropsHours`.
