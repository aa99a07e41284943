# Part of a name left bookings out, or gave a false all-clear

Found by the review of the page as a dispatcher uses it, at 28fc2a94. "Engine" showed 9 of 14 crews, and "Cedar" said that no request was waiting.

**Cause.** The board tried ten names from a sample that it read once. Not seen and Unfilled sent the part to the replica, which matches whole names.

**Fix.** With a filter, each view reads everybody's rows and selects among them. That costs the whole list at each refresh: for the board, all bookings of the days on show. An empty list names its filter.

**Test.** `TestPartOfANameSelectsEveryNameThatHasIt` in `internal/lab/demo`.
