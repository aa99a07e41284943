# A cut link went on taking a backlog, ahead of an urgent booking

**Found by** CI: `TestMistypedYearAndUrgentBooking` failed in 12 of 21 runs on a loaded machine.

**Cause.** A trace of the hub's writes showed the first message of the backlog being taken whole 1.3 s into the cut. We put that down to QUIC's probes, which carry new bytes. The hub then encoded the rest, and a booking that was made urgent after that came behind it. Load only made the test's crew slower.

**Fix.** A site gives QUIC no more once 32 KB have gone unreported for three round trips and 0.4 s. On two crowded cores the test had failed in 4 of 6 runs, and then passed in 21 of 21. What a link takes in its first moments still can't be passed.

**Test.** `uplink.TestASelfPacedLinkTakesNoMoreOnceItsReportsAreOverdue`. `TestALinkThatHasNeverLaggedKeepsItsPace` holds the pacer's last change before it.
