# A laptop with the base of a voter that was revoked since was taken for a forger

xvoters-6. A replica that knew of a voter's removal and revocation shut out, for a minute at a time, any laptop that sent it a base which that voter had signed. In a cut-off camp two honest laptops so stopped trading writes.

Such a base can't be told from a thief's, so it is still not taken from a laptop. The replica now only stops asking that link for it (`TestALaptopWithTheBaseOfARevokedVoterIsNoForger`).
