# The sheet didn't mark a unit that had left a booking

clients-21, page-3. The sheet looked for what was gone by booking, so a booking that kept one of its units hid the loss of another. It also remembered only the last sheet, so printing one incident's took the marks off every other's.

It now looks by line, and remembers the last 20 sheets. `TestSheetMarksWhatHasLeftIt` shows both.
