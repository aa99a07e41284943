# A refused fill changed what its request asked for

**Found by** a tester, a model. It was among the known issues.

**How it showed.** A dispatcher tried a tender for a request that wanted a helicopter, and was refused. The request then asked for a tender.

**Cause.** The rules could not tell a fill from a crew that asks again, so each refused book replaced the need.

**Fix.** A fill now says what it is, with `if_unfilled`, and such a book leaves the need as it is. Below rules level 6 the command still warns.

**Test.** `TestARefusedFillLeavesItsRequestAsItWas`, `TestAFillNeedsItsRequestAsItWasListed`.
