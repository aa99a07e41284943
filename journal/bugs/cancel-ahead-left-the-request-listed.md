# A cancel ahead of its book left the request listed

**Found by** the search of the core at e9a4f496. A crew booked in its dark camp, asked again and was refused, and cancelled the book at the office.

**Cause.** The withdrawal had the book's place in the session, so the refusal counted as the later word.

**Fix.** The primary finds the cancel in the booking's history, and it counts in its own place too.

**Test.** `booking.TestANeedIsTheLastWord`.
