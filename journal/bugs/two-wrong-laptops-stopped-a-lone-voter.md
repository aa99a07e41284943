# Two wrong laptops stopped a lone voter whose clock was right

**Found by** the review of the fixes for covers, at c1673931. Both laptops were an hour slow. Release 0.3.0 went on committing.

**Cause.** Two laptops that agreed always counted against a voter that was alone, even if a camp had just shown them to be wrong. `status` advised only setting the voter.

**Fix.** The voter [notes each laptop's error](../known-clock-errors.md), and a laptop that is behind the last agreed time is no witness. `status` names the laptops to set.

**Test.** `replica.TestLaptopsThatAreKnownToBeWrongStopNoVoter`, `TestLaptopsThatAreSetWrongWhileLinkedStopNoVoter` and `TestLaptopsBehindTheLastAgreedTimeStopNoVoter`.
