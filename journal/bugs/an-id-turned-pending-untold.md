# An id turned `pending`, and streams were not told

**Found by** seed 7130277 of `sim --mixed`, near 8f173e10.

**How it showed.** A stream's last word on a write was `rejected`, while a read gave `pending`.

**Cause.** The receipt of another copy showed that a missing commit had the id. The camp lacked that copy, and such a step was never news.

**Fix.** Such a step is news, and a stream gives its id as `pending`.

**Test.** `replica.TestAWriteIsNotDeniedOnTheStrengthOfAReceiptThatSaysNothing`.
