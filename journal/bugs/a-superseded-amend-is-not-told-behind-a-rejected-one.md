# A crew counted on a superseded amend, and its change didn't say so

check-2. A crew booked for 12 February, and amended that to 15 March in its camp, where it was answered `booked`. It then amended again at an office, which lacked the booking and answered `rejected`.
So it counted on March. The second amend was booked after all, for 17 February, and the first was superseded. The change had 12 February as `was`, and so lay wholly in February. After an archive up to 20 February no camp listed it.
For the same reason such a change was soon past, and was missing from a list that asked for the time which the crew counted on.

[The independent check](../independent-check.md#after-the-second-round-of-fixes) found it with `--wide` and seed 882010. The rules said nothing of a superseded amend if the counters showed the other to be the later.
That is right only if the owner knows the later one's slots, from its answer or by acknowledging them. Otherwise the superseded amend is now told like any other that was answered `booked` and is rejected.

`booking.TestASupersededAmendIsToldUnlessTheLaterOneWasAnsweredBooked` shows it, also behind a `pending` answer. It costs one notice in such a result.
