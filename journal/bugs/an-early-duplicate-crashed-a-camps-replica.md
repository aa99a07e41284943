# An early duplicate crashed a camp's replica

backlog-4. The simulation found it with `--holds`, once changes to the link's coder had moved its seeds. A receipt for a duplicate said that a booking had ended, so the tentative view hid that booking's slots.
The overlay took it for granted that every write sets a record of its own first, and a duplicate sets none. In an empty overlay that was a panic. Otherwise it could change the row of the step before in place, and an undo would leave it changed.

A step now changes only rows that it has added itself (`Overlay.setBooking`). `state.TestAnEarlyDuplicateHidesABookingAndIsUndone` shows both. The fix costs nothing.
