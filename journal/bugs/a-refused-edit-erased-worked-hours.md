# An edit that nobody had heard of erased worked hours

**Found by** the reviews of the core and of the clients at 53f83f69. A crew was refused an amend in a dark camp, and worked on. The obstacle went away, the amend committed, and seven hours were gone without a mark. A plan's other alternative did the same. So did a dispatcher's release that had waited at its client.

**Cause.** Every edit counted from when it was made, as if the crew had acted on it at once.

**Fix.** An edit that was not shown to take effect counts from its commit. Another's edit takes nothing before a replica has accepted it.

**Test.** `booking.TestAnEditTakesOnlyHoursThatItCouldHaveMeant`.
