# A cancel that withdrew nothing exited 0

**Found by** the walk through the guides at 28fc2a94.

**How it showed.** A crew's `cancel` of another's unfilled request said "final applied".

**Cause.** The rules apply any cancel of what is no booking.

**Fix.** The command looks whether another's request is still listed, and then exits 3.

**Test.** `TestACrewIsToldThatItCannotWithdrawAnothersRequest`.
