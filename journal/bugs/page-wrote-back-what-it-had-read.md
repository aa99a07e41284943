# The page's tools acted on rows that had changed

**Found by** a tester (a model), in Chromium on release 0.4.0.

**How it showed.** *Apply* and *Choose…* filled requests that were withdrawn or had other hours. Two dispatchers each cancelled half of a double. A divert took more than its dialog showed. An incident's form put an old priority back, and a limit's would have done the like.

**Cause.** None of those writes said what its author had seen.

**Fix.** They send [the checks of rules level 6](../../spec/requests.md#what-the-author-saw), and each refusal has its own words. Below that level, `level5.js` reads the rows again just before the write. At any level, a divert reads its losers again after the question, and asks again if one has changed. A limit's form reads the limit again, and refuses.

**What failed.** We first meant to cancel half of a double by a plan with `stands(other)`, which needs no new level. But a booking that is released still stands, and no condition sees a version.

**What is left.** Below level 6 nothing is checked across an outage. A limit is still put whole, so of two that are set on either side of an outage the later commit stands.

**Test.** `demo.TestApplyFillsOnlyRequestsThatStandAsTheyWereShown`, `demo.TestChooseFillsNoRequestThatHasBeenWithdrawn`, `demo.TestHalfOfADoubleEndsOnlyWhileTheOtherStands`, `demo.TestADivertTakesNoMoreThanItsDialogShowed`, `demo.TestAnIncidentsFormSendsOnlyWhatWasChanged`, `demo.TestALimitsFormUndoesNobodysChange`. All but the last play it at once, at both levels, and across an outage.
