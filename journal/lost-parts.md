# The time that an amend loses is a request of its own

**Decision.** If an amend was answered `booked` and loses its clash while the booking stands, its result leaves the row of a refused book under the amend's own id, with a need for the time that has no unit.
It adds no effect, so 0.3.1 applies it and even lists it. It costs about 80 lines, and bytes only on such results, which went as text on a far link until [link version 4](link-version-4.md).
In `TestBytesOfAReturnDoNotRise` a returning camp's commit grew from 0.53 to 0.59 bytes in the season's traffic, from 2.08 to 3.46 in the agency's, and from 9.53 to 10.60 on the bad day.
We would undo it if a request could be filled in part, which would be the better model.

## The problem

A trial of the page found it twice. A crew has a helicopter until 12:00, and extends that to 16:00 in a dark camp. Another crew books 13:00. The amend is rejected,
the crew keeps its morning, and nothing tells dispatch of the afternoon. A move from Monday to Tuesday that lost Tuesday was the same. The list is of requests without an active booking, and this request has one.

## The options

| | |
|-|-|
| List the booking's own request, for the time that it lacks. | A book under that number is refused as `filled`, so nothing could fill it. A cancel to withdraw it would end the standing booking. |
| One more request for each booking, under a number made from its id. | A rebooking fills it for good. The next day's lost extension would then be neither listed nor bookable. |
| A need under the amend's id, without a row. | The list, the base, the cancel and the fill all start from a row. Each would need a second path. |
| A refused row under the amend's id. | Chosen. All of those work unchanged. |

Three details follow from that row.

- A result is about its last row. So the new one goes first, and a replica still finds the amended booking.
- The row's version is the amended booking. That tells it from a refused book, so an `if_version` that names the failed amend still passes. It also keeps 0.3.1 from taking a retry of the amend for a different write.
- Crews extend twice, or change their minds, before the link returns. Two needs for one afternoon would send two units. So each booking has the id of its last lost part among its extras, and later edits of the booking replace, cut or end that.
  I first kept the id in a request row with a name of its own. But every edit then read the one key that stands for all such names, and a camp's replay decided over a third of its writes again, where the test allows a quarter.
  A base lacks the id, which the simulation found within twenty seeds. So a replica that loads one takes it from the open need. Release 0.3.1 keeps no such id in memory, but that ends with its process.
  A later release ignores its checkpoint, and finds the id in the log or in the base that 0.3.1 wrote. `TestACancelEndsALostPartThatRelease031HasStored` shows all three with the real programs.
  Only an edit that a primary of 0.3.1 has decided leaves the part open, since that result is final. Dispatch can withdraw it.

Which time is lost took a second thought. "The time in which the booking holds nothing" misses a second unit that was asked for beside the first. "The time in which it lacks that unit" lists
a replacement that has lost, though the crew still has the old unit. So a need is met by its own unit, or by one that the amend would have given up.
