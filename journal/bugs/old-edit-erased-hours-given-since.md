# An owner's old edit erased hours that were given since, without a trace

**Found by** the review of the new rules for worked time at 5a51fa70. A dark crew released its booking. Three hours later the office gave that booking another unit, for a relief crew. When the release committed, those seven hours left the export.

**Cause.** An owner's edit counts from when it was made, and the export marked only time that somebody else had taken.

**Fix.** In part: the export marks those hours as `taken_unseen`. The booking still loses them.

**Test.** `exchange.TestTheHoursOfABooking`.
