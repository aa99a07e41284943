# An old laptop answered a force for its replacement

**Found by** a tester (a model) that tried the mends of access for release 0.4.1.

**How it showed.** A replacement laptop alone had a final commit, and was off. The old machine of that name was on. A force after a restore named nobody, and the commit's number and slot were given out again.

**Cause.** The voters listed the laptops that they had asked by name.

**Fix.** Where a name has had several keys, the lists have the key too, and so has the refusal.

**Cost.** A server's periodic reports have no keys, and count for the namesake that was heard last. With both machines on behind a server, a force may therefore still ask for `all:laptops`. We have only read that in the code.

**Test.** `TestALaptopsOldMachineDoesNotAnswerAForceForItsReplacement` in `internal/replica`.
