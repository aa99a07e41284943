# Beside results ahead of the log, a change could lack its cause or its slots

disk-24. This was left of [disk-23](an-early-change-did-not-fit-its-booking.md). A result leaves out the cause that a notice has already, and the slots of a booking that it doesn't change.
A camp that got it ahead of the commits which had those listed the change without a cause, and perhaps as `gained` with no slots. We saw that in 90 reads over 250 seeds of the simulation, always marked as tentative.

The camp doesn't have what is missing, and to leave the change out could hide a loss. So it now says that: the cause is `catching_up`, and the kind is `lost` for as long as the camp has no slot of the booking, just as its calendars show it.
A first mend adjusted the notice as the result was applied. The simulation showed that a second cancel can free the slots without touching the notice, so it is done as the list is read.

`TestAnEarlyNoticeOfABookingThatHasYetToComeIsDescribed` shows it, and the simulation now demands a cause and a fitting kind of every change beside such results.
It costs a new value of `cause`. A crew can still see a tentative `lost` of a booking that the log then shows to hold a slot.
