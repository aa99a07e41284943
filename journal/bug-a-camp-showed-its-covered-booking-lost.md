# A cut-off camp showed a covered booking as lost to one of its own fallbacks

disk-19. A camp that is cut off can't hear that its hold has come into force, so its view had the hold dormant. When a late write displaced an uncovered booking there, that one's fallback entered the hold.
The covered booking which had that slot was shown as lost, for as long as the outage lasted. It then committed as it was first shown, by when its crew might have booked another unit.

In a tentative view, a site's own hold now counts as in force for that site's writes. First answers and final results are as before.
The cost is that a camp which is in touch may for a moment show a displaced or `pending` write as kept out of its hold, until the final result lets it in.

`TestACampDoesNotShowItsCoveredBookingLostToItsOwnFallback` shows it. [Writes of other sites](bug-a-camp-shows-a-cover-lost-to-another-site.md) can still do the same.
