# A crew was told that it had nothing, beside the unit that filled its request

**Found by** the review of the page as a crew uses it, at 28fc2a94.

**Cause.** A change is about one booking, and the card looked at no other.

**Fix.** The page looks for an active booking of the crew with the change's request. The card then names its unit, and offers no other.

**Test.** `demo.TestLossIsNamedAndThenWhatDispatchHasFilledItWith`.
