# `if_version` passed for an edit that was no version of the booking

**Found by** the review of the booking rules at 28fc2a94 (a plan), and the reviews after it (WORKED-4). A guarded edit overwrote a dispatcher's change that its author had never seen.

**Cause.** A guard may name its author's edit that found no slots. Every step that was not chosen counted as such a one, even if its own guard had failed. So did a failed amend of any other booking.

**Fix.** Such a step is rejected as `changed`. The primary looks for the named edit in the booking's own history. A tentative answer can't, so it may still pass.

**Test.** `booking.TestAGuardNamesOnlyAVersionOfItsOwnBooking`.
