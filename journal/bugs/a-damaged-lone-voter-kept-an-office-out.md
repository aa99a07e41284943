# A damaged lone voter kept the other office out

Found by the review of the known limits at 28fc2a94. The voter could not send some old commits, and the returning office took commits from voters only.

A voter now takes sealed commits from a camp while the primary withholds them and no other voter has them. Those lack their bodies, which stay in the history that the damaged voter sets aside.

`replica.TestVoterTakesFromACampWhatADamagedPrimaryCannotSend` shows it.
