# A truck served its old state while its link opened

**Found by** a tester (a model), on the programs of 0.4.0.

**How it showed.** A truck was switched on, with its thin link up. After 2.4 s it showed a booked unit as free. It then refused a unit that had been freed, and with `keep` that became final.

**Cause.** Every laptop looked for peers for 2 s, since its peers were taken to be close by, and only half of that had to follow the load. A dial that had been answered counted for nothing, and a handshake takes 2 s on a thin link.
A camp's server with a long history to load had the same 2 s.

**Fix.** Every replica looks for 4 s once it has loaded. While a handshake is under way it goes on looking, up to 10 s in all. The truck now showed the booking, after 3.5 s.

**Cost.** A laptop that is really alone serves reads 2 to 3 s later than it did, and a server up to 2 s later. It takes 10 s if dials are answered and handshakes hang, as with a paused peer or a modem that answers for the far end.
A write is still answered from the replica's own state before reads begin, as at any replica that is cut off, but [no refusal stands](a-refusal-stood-on-a-state-too-old-to-read.md).

**Test.** `replica.TestStartWaitsForAHandshakeButNotForEver`, `replica.TestTimeSpentLoadingIsNoSearchForPeers`, and `TestATruckDoesNotServeItsOldStateWhileItShakesHands` on real processes.
