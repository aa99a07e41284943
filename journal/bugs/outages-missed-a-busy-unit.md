# The list of outages missed a busy unit's bookings

**Found by** the check of a record of requests at 28fc2a94. A unit with over 10,000 slots had 96 in a service window, and the list gave none, and no `next`.

**Cause.** It cut the unit's slots at 10,000 before it filtered them, and its cursor could only name a resource.

**Fix.** The cursor also has a minute, so a page can end inside a unit.

**Test.** `api.TestOutagesGoOnInsideABusyUnit`.
