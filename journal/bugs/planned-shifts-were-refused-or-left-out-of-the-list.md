# Planned shifts were refused or left out of the list

**Found by** the review of the clients at 28fc2a94.

**How it showed.** `book --repeat --count 2` got one unit a day, and `list` lacked the bookings that the profile had forgotten.

**Cause.** Equal needs had one request. `list` took the profile to have all that the user had made.

**Fix.** Equal needs are numbered, and `list` leaves out only what it has listed already.

**Test.** `TestARepeatWithACountBooksAndListsEveryUnit`.
