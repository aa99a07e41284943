# A server spoke for its camp before it had met its laptops

**Found by** a tester (a model), in 5 of 5 runs on real processes.

**How it showed.** A laptop got a final result while its server was down. The only voter went back to a snapshot, and rightly waited. The server and the link returned together, and the tender became final twice, though the laptop was on.

**Cause.** The server told the voter its last commit 50 ms after its start, before the laptop had dialled it again.

**Fix.** Cold voters don't count a server as heard in the first 10 s of its link, unless all its laptops have been asked. That adds up to 5 s to a cold start if a laptop is off.

Two tries came before that, and the next tester broke each. The first went by the laptops that the voter knew. But the server's census comes 2 s too late for one that is newer than the snapshot, so the server now says how many it knows. The second had the server say that it had just started, which missed one whose cable had been out. To go by `Ready` would not do either: a server serves reads as soon as a voter that does has answered.

A third tester found that the last of these changes had let a force go through before the server's census came. A force now waits for that too. It had also stalled every cold start beside a camp with two running servers and a laptop that is off, since the second server's links never get 10 s old. Any one old link to the camp's servers now does (`TestColdVotersHearACampWithTwoServersAndALaptopThatIsOff`). That tester also showed what is still open: a laptop that neither the voter nor the server has met is not counted. To wait out the 10 s always would close that, and is untried.

**Tests.** `TestAServerThatHasJustComeBackIsHeardOnceItsLaptopsCanHaveFoundIt` and `TestAForceWaitsForAServerToNameItsLaptops`.
