# The time of a commit

**Decision.** `committed_at` is the median of the wall clocks of the voters and camp servers in touch. A server tells its voters the time when a link opens, when its clock has been set by 2 s or more, and every ten minutes. A voter carries that forward by its own monotonic clock, and passes it on to the other voters every 2 s.

**Figure.** With the primary's clock a day ahead, a fallback for the next hour is still granted (`TestOneWrongClockChangesNoFinalResult`). An idle uplink carries one message of about a dozen bytes in ten minutes for each voter.

**Undo it if** clusters of two clocks become usual. If those have differed since both voters started, a primary goes by its own.

## The problem

A fallback is only for time that is still to come, so a final result now depends on a clock. One office server with a wrong date would have rejected every fallback as `past`, for good.

## Options

All but the last were only weighed.

| | |
|-|-|
| The time in every status message | Every status on an idle link would grow. |
| The stamps of the writes in the block | A returning camp's are hours old, and a stolen laptop chooses its own. |
| Never earlier than the last commit | One moment with a wrong majority would then hold the log in the future. So the time may go back a little. |
| **A message of its own, when the clock changes** | A reading that waited behind a backlog is a few seconds early, and results go by whole minutes. |

Laptops have no say, since there are many and any may be stolen. A server speaks only for itself. Of two clocks in the middle the primary takes the nearer to the last time on which two agreed. Without one it takes its own, or a single stolen server could overrule a single voter.

## A primary that wakes

The first design took every reading as fresh. In a run of the independent check, a primary was paused for 7 s and stayed primary. The readings that had waited in its connections outvoted its own clock, and 23 commits were dated 6 s before their writes were sent. After minutes, a fallback would have got time that was over.

- **A pause.** A reading can be late, but never early. So for 2 s after a pause, one that is behind by no more than the pause leaves that clock as it was known. Going by the primary's own clock after each pause would have been shorter, but one wrong clock would then decide.
- **A stalled link** delays a reading too. In one seed of about 8,000, two servers' readings waited 3 to 5 s and dated commits before their acceptance. So one that is behind by less than its link may be silent changes nothing.
- **A suspend** stops the monotonic clock, so every reading that is carried forward is behind. The primary can't tell that from its own clock being set ahead, where the others are right. But links don't outlive a suspend. So while it is outvoted after such a leap, it commits nothing until each link has spoken again or is lost. That takes 2 to 8 s.

A suspend that is too short to end the links leaves a server's reading a few seconds early until its next one.

## A clock that was outvoted

At first a clock's vote ended with its link. The independent check (`--wide`, seed 2100001 at 2e7a3339) set the primary's clock a year ahead, cut the camps off, and killed one voter. Of the two clocks left the primary took its own, and dated 401 commits a year ahead.
The documents allowed that, but a kill must not cost a right answer, and two clocks are usual once an office is lost.

Each voter now keeps the last median that a second clock bore out, and tells it to the other voters for the sake of one that restarts. It only chooses between clocks that are in touch.
Letting every lost link keep its vote would have been shorter. But all such votes fall behind together in a suspend, and would then outvote every right clock.
