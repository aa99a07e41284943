# *Acknowledge all* took changes that had never been shown

page-1. The page gives cards to the first four changes. If none of the changes had left the crew with nothing, one press acknowledged them all unasked, and the crew had seen only their number.
The button now first lists every change that had no card. `TestAcknowledgingAllShowsWhatHadNoCard` shows it.
