# A camp kept two links to a lost office, and hung up on the other

**Found by** seed 9103840 of `sim --mixed` at 28fc2a94.

**How it showed.** The larger office was lost 1.3 s after three camps had returned. The smaller one had not committed 10 s later.

**Cause.** It needed the consent of all three camps. One had two links to the lost office, and was only now dialing the other. A hub keeps two uplinks, and ranked a voter without a primary last. So it closed the new link 60 ms after the answer, and dialed again when the dead links timed out.

**Fix.** While the voter in use has been quiet for longer, a voter without a primary ranks as a standby. [The earlier mend](camps-hung-up-on-the-surviving-office.md) had that rule only for links that had been in use. The seed passes at 28fc2a94 with this alone.

**Test.** `topology.TestPlan`, in "nor for a second voter of the quiet office".
