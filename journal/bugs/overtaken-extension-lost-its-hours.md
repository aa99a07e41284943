# An extension that a second one overtook lost its hours

**Found by** the review of the new rules for worked time at ed2e5f20. A crew extended its booking in a dark camp, worked five hours past the old end, and extended it again at the office. Those hours were only `shown_then_lost`. Release 0.3.0 had kept them.

**Cause.** The second amend was cut to its moment, and the first was superseded whole.

**Fix.** An amend that finds all its booking's time over records its moment. The superseded one fills the gap up to there. Filling any gap that it was shown would also pay for a pause that the crew had asked for. An extension that a cancel overtakes, or that is a step of a plan, still loses the hours.

**Test.** `booking.TestWorkedTimeOutlivesEveryEdit`.
