# Camps hung up on the office that needed their consent

voters-14. The surviving voters say after 1.5 s that they have no primary. A camp's standby in the lost office says nothing, and so still seemed to have one.
The camp turned to it, and closed the link that it had left, as it does to keep a standby empty. Dialing again cost the failover an election.

It was in the camps' logs of a return on `thin` links, where commits stopped for 8.3 s. A camp now keeps such a link until the peer that it has turned to has spoken, and the same run takes 6.1 s.
Two cases of `topology.TestPlan` guard that.
