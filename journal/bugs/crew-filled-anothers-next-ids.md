# A crew filled the requests of another's next ids

Found by the review of the rules at 28fc2a94. A crew booked idle minutes with another's next 50 ids as their `request`. Each of the victim's books was then rejected as `filled`, even a covered one.

**Cause.** A book's id serves as its request's number, and anybody could give any number.

**Fix.** From level 4 a crew's request may be another name's id only once a write has that id, since a crew must still be able to rebook what a dispatcher booked for it. The number is compared as it is stored, so a full-width colon is no way round.

**Test.** `TestACrewCannotFillAnothersNextID` in `internal/booking`.
