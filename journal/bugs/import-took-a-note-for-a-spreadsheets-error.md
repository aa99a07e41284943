# `import` took the note `#URGENT!` for a spreadsheet's error

**Found by** the review of other systems' bug reports at 28fc2a94. An export with that note could not be imported.

**Cause.** Any word between `#` and `!` counted as one.

**Fix.** Only the errors' own names do.

**Cost.** An error's name in a language that is not listed is now taken as text.

**Test.** `TestANoteWithAHashIsNoSpreadsheetsError`.
