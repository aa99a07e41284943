# A refusal that stood let the next edit pass its guard

**Found by** the second review of the core at 28fc2a94. Of two amends chained by `if_version`, the first was refused in a dark camp. The second then overwrote a dispatcher's final change.

**Cause.** The refusal committed with its old cause, without a look at its own `if_version`. It then counted as an edit that had only found no slots.

**Fix.** At level 4 it commits as `changed` if its version no longer holds.

**Test.** `booking.TestARefusalThatStandsOpensNoGuard`.
