# `import` called a row booked though its note differed

**Found by** the review of the clients at 53f83f69. It said "already booked as the file has them", and exited 0.

**Cause.** The comparison with the booking in the slot left the note out.

**Fix.** Such a row is named with its booking, and the command exits 3. An empty cell says nothing of the note, and white space doesn't count, since spreadsheets change that.

**Not chosen.** To amend the note. An old file would then undo what a crew has written since.

**Test.** `TestImportCallsNoRowBookedWhoseNoteDiffers`.
