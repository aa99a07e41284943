# The history gave an id for a crew, and called a Replace that worked a failure

**Found by** a tester (a model), in Chromium on release 0.4.0.

**How it showed.** "T-43 is held by web.3ie8…:37", and twice "It did not work" for one change that stood.

**Cause.** It showed the replica's `reason` as it came, and every step of a plan, also of the alternatives that were never needed.

**Fix.** It looks that booking's crew up. Of a plan it shows the first alternative, and the one that took effect.

**Test.** `demo.TestAHistoryNamesCrewsAndNoFailureOfWhatHasWorked`.
