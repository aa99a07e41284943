# Beside results ahead of the log, a change can lack its cause or its slots

disk-24. **Open.** This is what is left of [disk-23](bug-an-early-change-did-not-fit-its-booking.md). A result leaves out the cause that a notice has already, and the slots of a booking that it doesn't change.
A camp that gets it ahead of the commits which had those lists the change without a cause, and perhaps as `gained` with no slots. We saw that in 90 reads over 250 seeds of the simulation, always marked as tentative. The log puts it right.

No mend was tried. The camp doesn't have what is missing, so results would have to carry it, and to leave the change out would hide a loss.

`TestAnEarlyNoticeOfABookingThatHasYetToComeIsDescribed` shows it.
