# Reads began before a neighbour's backlog had come

**Found by** a tester (a model), on the programs of 0.4.0.

**How it showed.** A laptop that had been wiped, or only off, started in a dark camp with 200,000 waiting writes. At 8 Mbit/s it served reads after 10 s, with a part of them, and showed a booked unit as free. The wiped one also logged that writes were lost.
On a fast network it had them all after 3 s, and still showed the unit as free for another second.

**Cause.** A start gave up on a peer's waiting writes 10 s after the link had opened, in case they were parked here, even while they were arriving. And it took any view that was fit to show, which a view of the first few writes is.

**Fix.** It gives up only when none of the writes that the peer first named has come for 10 s. Reads then begin once the view has all that the log held at that moment, by a rebase if need be.
With no server of the site in reach, it waits for another laptop's backlog in the same way.

**Cost.** In a camp without a serving server, a thief who doles out writes can hold a restarted replica's reads for up to 10 minutes. He could already with commits. Beside a server he still gets 10 s.

**Test.** `replica.TestStartWaitsForABacklogWhileItComes` and `replica.TestReadsBeginOnAViewThatHasTheBacklog`.
