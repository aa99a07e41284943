# A force missed laptops that only their server knew

**Found by** a tester (a model), on real processes. In both stories a force passed without `all:laptops`, and a tender became final twice.

**How it showed.** A laptop was enrolled after the voter's backup, got a final result past its server, and was switched off. Then either the server restarted, or the laptop was the replacement of one that was on.

**Cause.** Only voters saved their census, so a restarted server reported only the laptops that had linked since. And a voter that hears of two namesakes from their server takes the one that was heard last for the replacement.

**Fix.** A server saves its census when that gains a key or a retirement. A force names every laptop's key that is neither revoked nor retired, whether or not it seems replaced.

**Tests.** `TestAServerNamesItsLaptopsAfterARestart` and `TestAForceNamesBothOfTwoLaptopsThatItHearsOfFromTheirServer`.

At first it saved no retirement. `TestOperationsGuide` then failed once in about 17 runs, when a force named a retired laptop. We infer that the only voter that was left had joined moments before, and had heard of that laptop only from its restarted server. `TestAServerRemembersThatALaptopHasRetired` shows the server's part.
