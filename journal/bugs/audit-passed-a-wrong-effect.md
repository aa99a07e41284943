# `audit` passed a right answer with a wrong effect

disk-21. The log shows a result's outcome, cause and slots, and `audit` compared only those. A primary that answered `applied` to a cancel and freed nothing would have passed, until somebody wanted that slot.

A complete audit now ends by comparing the replica's committed bookings with those that the rules have left. A booking whose version is a later commit is passed over, so it works while writes go on.
`TestARightAnswerWithAWrongEffectIsFound` shows it. It costs one reading of the list of bookings, and is left out at release 0.1.0, which has no such list.

Resources, holds and notices are not compared, as the API doesn't say which commit last changed them. A wrong effect on those shows once it changes a result.
