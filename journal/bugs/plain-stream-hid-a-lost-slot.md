# A plain event stream did not say that a slot was lost, though its replica knew

xthief-1. [The fix for old clients](event-ids-crashed-old-clients.md) kept results that are ahead of the log out of a stream without `ahead=true`. If the link then went again, a crew that had been told `booked` heard nothing
for as long as the cut lasted, while every read there showed that it had lost. Release 0.1.0's `torture --next` found the silence.

Such a stream now gives that result as `changed`, and calls it tentative. It is final only in its place, so each commit still comes once and in order. A result is left out if the session that opened the stream may have read it as final.
`TestAPlainStreamTellsOfALossThatIsAheadOfTheLog` shows it. It costs one more event for each such result. A client that also read could be told `tentative` of a result that it had just read as final, which was [mended later](plain-stream-calls-a-final-result-tentative.md).

The judge of 0.1.0 can't be satisfied while reads show results ahead of the log. Under P9 it wants the stream to call them committed within 5 s, and also to keep to the log's order. Under P4 it wants a calendar's
committed lines to be those of one commit. Such an objection names a result whose `commit` is beyond that in the replica's status at the time. Today's judge allows both.
