# The stream of changes missed that one had become past

**Found by** a short run of the independent check, before 0.4.1.

**How it showed.** In a quiet cluster, a booking ended at 21:57:00, and its change moved to the end of its owner's list. The stream said nothing, so its last `past` stayed too low.

**Cause.** An event came only if the list's sum differed, and the clock is no part of that.

**Fix.** The count of past changes is compared too. A stream whose list has any others looks again when the minute turns, and not only every 10 s.

**Cost.** Those streams all look at the same moment, once a minute. One with an empty list doesn't.

**Test.** `TestAStreamOfChangesTellsWhenOneIsPast`. It shows the event, and not how soon that comes.
