# A cancel that overtook an amend or a handover freed nothing

**Found by** the search of the core at 28fc2a94. A cancel that named a waiting amend as its version was rejected as `changed`. One that came ahead of a dispatcher's book and handover was `applied`, and the booking stayed.

**Cause.** Both were judged only on what had committed so far.

**Fix.** A guard may name an earlier write of its own `CLIENT` that is on its way. A handover carries out the new owner's cancel that came ahead. See [the design](../overtaken-edits.md#guards) for the case that is still rejected.

**Test.** `booking.TestAnOvertakenWriteCountsUntilTheNext`.
