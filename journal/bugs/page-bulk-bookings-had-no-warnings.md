# Apply and "Days in a row" gave no warnings

**Found by** a tester (a model), in Chromium on release 0.4.0.

**How it showed.** *Apply* booked a unit 400 km from its last fire with no time to travel, and said only "Filled 2 requests". Three overridden shifts said only "3 booked".

**Cause.** Both send a batch, and only the answer to a single write had warnings.

**Fix.** A batch's results have them too. A series shows them as any answer does. *Apply* leaves a notice with the first five, and counts the rest.

**Test.** `demo.TestBulkBookingsGiveTheirWarnings`.
