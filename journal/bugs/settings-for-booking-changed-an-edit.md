# Settings for booking changed an edit

**Found by** a tester (a model) of the command line. Release 0.4.0 has it.

**How it showed.** A `note` in `emberline.toml` replaced a booking's note at `book --instead-of`. With an `else` there, `amend ID --crew X` exited with 2.

**Cause.** Both commands took a setting for a flag that had been typed. Only the crew and the incident were guarded.

**Fix.** Both ask `wasTyped`.

**Test.** `e2e.TestAHomesSettingsForBookingChangeNoBooking`.
