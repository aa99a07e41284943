# At rules level 1, a booking was active again just after its cancel had become final

upgrade-2. Below level 2 a cancel that finds its booking ended has no effect. Its receipt took the place of the tentative cancel, so a returning camp showed the booking as active and committed until the log came.
Results ahead of the log were meant to need level 2, but nothing checked that.

A replica now neither asks for receipts nor takes them until its own log has come to level 2. Every later commit was then decided at that level, which a check at the voter would not have ensured.
`replica.TestThereAreNoEarlyResultsBelowLevel2` shows it. The cost is that a camp which was dark while the level was raised gets no early results until its log has passed the upgrade.
