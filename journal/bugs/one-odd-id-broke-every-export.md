# One odd id broke every export

**Found by** the review of the clients at 28fc2a94.

**How it showed.** A resource called "." made each export of the fleet fail.

**Cause.** No URL can name its calendar.

**Fix.** The export goes on without that calendar, since the steady list has its bookings.

**Test.** `TestAnImportTakesNoRowForAnother`.
