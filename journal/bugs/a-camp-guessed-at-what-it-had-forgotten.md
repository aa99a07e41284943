# After an archive, a camp guessed at what it had forgotten

**Found by** the simulation and the independent check, whose judges were then changed to allow it. The review at 28fc2a94 counted it as a bug.

**How it showed.** A camp answered `applied` to a cancel that a voter rejects, took another alternative of a plan, and refused as `changed` an edit that a voter accepts. It also took a step for a retry where a voter sees a conflict.

**Cause.** The rules read a forgotten booking as one that has yet to come, and a forgotten version as one that never failed.

**Fix.** `turnsOnForgotten` finds such a write before it is decided. It is `pending`, changes no booking in the view, and its changes have the kind `archived`. So do those of the steps of a forgotten plan. A final `lost` is listed as at a voter, though the camp has no row of it.

**Cost.** In a dark camp such a write has no result until the link returns. That includes an edit whose `if_version` is plainly out of date, if that version is from before the archive.

**Test.** `booking.TestACampLeavesToThePrimaryWhatTurnsOnAForgottenWrite`. The simulation has lost four allowances, and the independent check one.
