# A server spoke for its camp before it had met its laptops

**Found by** a tester (a model), in 5 of 5 runs on real processes.

**How it showed.** A laptop got a final result while its server was down. The only voter went back to a snapshot, and rightly waited. The server and the link returned together, and the tender became final twice, though the laptop was on.

**Cause.** The server told the voter its last commit 50 ms after its start, before the laptop had dialled it again.

**Fix.** A server tells a voter without a primary that it is `Starting` for its first 10 s. It doesn't count as heard meanwhile, unless all its known laptops have been asked. It says how many it knows, since the next tester showed that its census comes 2 s too late for a laptop that is newer than the snapshot. To go by `Ready` would not do: a server serves reads as soon as a voter that does has answered. A server of 0.4.0 doesn't send the field.

**Test.** `TestAServerThatHasJustStartedIsHeardOnceItsLaptopsCanHaveFoundIt`.
