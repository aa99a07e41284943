# A crew counts on a superseded amend, and its change doesn't say so

check-2. **Open.** A crew booked for 12 February, and amended that to 15 March in its camp, where it was answered `booked`. It then amended again at an office, which lacked the booking and answered `rejected`.
So it counted on March. The second amend was booked after all, for 17 February, and the first was superseded. The change had 12 February as `was`, and so lay wholly in February. After an archive up to 20 February no camp listed it.
For the same reason such a change is soon past, and is missing from a list that asks for the time which the crew counts on.

[The independent check](independent-check.md#after-the-second-round-of-fixes) found it with `--wide` and seed 882010. `tell` in `booking/tell.go` says nothing of a superseded amend if the counters show the other to be the later.
That is right only if the later one was answered `booked`. Otherwise the earlier one's slots should keep the change alive, as `doubt` does. No mend has been tried.

`booking.TestASupersededAmendIsToldIfTheLaterOneWasAnsweredRejected` shows it, and is expected to fail.
