# An import took one row for another

**Found by** the check against other systems' bug reports at 28fc2a94, and the review of the clients at f0f7bf1d.

**How it showed.** It booked part of a request, called another request's slot already booked, and added 412 beside 0412.

**Cause.** Rows were judged one by one, and without their request or the rest of the fleet.

**Fix.** A request's rows stand or fall together, the request is compared, and an id that has lost its zeros is refused.

**Test.** `TestAnImportTakesNoRowForAnother`.
