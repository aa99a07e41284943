# A carried file that was read late hid waiting writes

**Found by** the second review of the operator's tools at 28fc2a94.

**How it showed.** `replicas` listed a dark camp as heard just now, with nothing tentative.

**Cause.** The file had no date, and its writes were not counted.

**Fix.** It is dated by its writer's clock, and is noted with its age and its writes unless later news has come.

**Test.** `TestACarriedFileIsListedWithItsAgeAndItsWrites`.
