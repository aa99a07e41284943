# Camps hung up on the office that needed their consent

voters-14. The surviving voters say after 1.5 s that they have no primary. A camp's standby in the lost office says nothing, and so still seemed to have one.
The camp turned to it, and closed the link that it had left, as it does to keep a standby empty. Dialing again cost the failover an election.

It was in the camps' logs of a return on `thin` links, where commits stopped for 8.3 s. A camp now keeps such a link until the peer that it has turned to has spoken, and the same run takes 6.1 s.

That mend was too narrow. Just after a return, camps are still visiting each other, and one passed on its stale way to the lost primary. It did speak, so the others hung up on their only voter, and dialed again at the slow pace of a standby.
The simulation showed it once its timed failover could fall into a return: 2 of 140 such runs took over 10 s. Now only a voter next to the primary counts, and of 800 runs the slowest took under 9 s and 769 under 6.
Three cases of `topology.TestPlan` guard both.
