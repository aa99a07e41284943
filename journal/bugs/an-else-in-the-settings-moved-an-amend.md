# An `else` in the settings moved an amended booking

**Found by** a tester (a model) of [the first fix](settings-for-booking-changed-an-edit.md). Release 0.4.0 has it.

**How it showed.** `amend ID UNIT WINDOW` found the unit taken, and booked the one that `emberline.toml` gave as `else`.

**Cause.** The command asked whether the flag was typed only to choose its case, and then built its needs from the setting. `book --instead-of` never asked.

**Fix.** Both drop an `else` that was not typed before they do anything else.

**Test.** `e2e.TestAHomesSettingsForBookingChangeNoBooking`.
