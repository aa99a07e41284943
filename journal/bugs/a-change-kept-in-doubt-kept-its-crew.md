# A change that a camp only kept in doubt stayed in another crew's list

xsweep-1. It is what the mend of [sweep-1](a-camp-listed-a-change-for-another-crew.md) had left. Random stories on both sides of an archive showed it about 15 times in 400,000.
An owner's waiting book for one crew had the id of a forgotten book for another. A voter listed the change for the waiting book's crew. The camp listed it as `archived`, but only for the other. The owner's own list had it.

**Cause.** That mend compares the crew in a write's notice with the one before. Where the camp's rules found nothing to tell, `keepInDoubt` made the notice, and gave it no crew.

**Fix.** That notice now has the crew and incident that the write names. `booking.TestAChangeThatACampOnlyKeepsInDoubtIsInTheListOfTheCrewThatAVoterGivesIt` fails without that, and the same stories pass with it. We have not kept them.
At first it got them even where the camp has the booking, whose own then count. That could make a seen of some 450 marks `too_large` at the camp (`booking.TestTheLabelsOfBookingsThatACampHasDoNotMakeASeenTooLarge`).

**Cost.** If they differ from those before, the change is in the list of every crew and incident until the write commits. A voter never takes that path, so no committed result or format has changed.
