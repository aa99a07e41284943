# A crew's text became a formula after a semicolon

Found by the review from the user's documents at 28fc2a94. `Engine 41;=1+1;` was exported without quotes, and a spreadsheet that splits at semicolons computed it. Escape sequences in a note reached the terminal, and `'=1+1` lost its apostrophe on import.

**Cause.** Only the start of a cell was disarmed, and encoding/csv quotes for commas alone.

**Fix.** Each part after a semicolon, a tab or a line break is disarmed, such cells are quoted, and other control characters become spaces. `import` takes exactly those marks away. A program that reads the export sees them, as in a note with a line that starts with a dash.

**Test.** `FuzzTextStaysTextInASheet` in `internal/exchange`.
