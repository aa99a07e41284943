# A hold waited for a laptop that was revoked, or made up

**Found by** the review of the fixes for covers at 7def2f91, and by seeds 3 and 57 of the simulation with a thief. The hold stayed in force until a dispatcher put it again.

**Cause.** The switch into force and a wiped server named laptops from the census and from rumours, which had no keys. A revocation names only a key. A thief could add any name to either.

**Fix.** The census carries keys, and takes them only from a handshake, a server or a voter. A laptop without a known key is not named, and so neither is a rumoured one. The simulation's excuse for a hold that waits for the thief now ends with his revocation.

**Cost.** A full report to a voter has about 20 more bytes for each laptop. A wiped server doesn't call on a laptop of which only other laptops know.

**Tests.** `replica.TestARevocationEndsTheWaitForALaptop` and `TestAHoldWaitsForNoLaptopThatAThiefHasMadeUp`.
