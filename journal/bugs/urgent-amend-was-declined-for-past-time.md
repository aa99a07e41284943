# An urgent amend was declined though it had its first choice

**Found by** the simulation with restless clocks at 98d780fa. Its judge objected to an express copy that was declined over time that had passed.

**Cause.** An amend that is cut to its moment has the cause `past`, and the primary took any such cause for a lost slot. The judge also took a need that was over for one that could be had.

**Fix.** A booked amend with that cause is not declined, and the judge cuts the needs first.

**Test.** `emberlab sim --owners --restless --seasons --holds=true`, which showed it at seed 5.
