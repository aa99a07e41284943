# A cancel ahead of its book left the request listed

**Found by** the search of the core at e9a4f496. A crew booked in its dark camp, asked again and was refused, and cancelled the book at the office.

**Cause.** The withdrawal had the book's place in the session, so the refusal counted as the later word.

**Fix.** The primary finds the cancel in the booking's history, and the owner's counts in its own place too. Our first version replayed any such cancel as a fresh word, and a review showed that withdrawing a need which the crew had stated since. So it now withdraws only a refusal that its own `CLIENT` had earlier. One under another `CLIENT` of the session that has already committed stays listed.

**Test.** `booking.TestANeedIsTheLastWord`.
