# Planning shifts

**Decision.** `book --repeat`, the form and `import` make one ordinary book for each day and unit, and send them as one batch. The store knows nothing of a series. *All or none* is one plan with a step for each booking.

**Figure.** Booking 60 units for 14 days takes 0.16 to 0.18 s on the command line, until all 840 are final, and 0.32 to 0.46 s on the page. The target is a second.

**We would undo** it if dispatchers wanted to change a whole series at once by something other than its incident.

## The options

Only the last was built.

| | why not |
|-|-|
| One booking with a need for each day, as before | The needs of a booking stand or fall together, so one clash or divert takes the fortnight. |
| A rule of recurrence in the write | Every calendar, list, hold and answer would need a second kind of slot, and the primary would need time zones, which are not the same on every machine. |
| **A batch of plain books** | It costs a row for each shift, which a calendar needs anyway. |

The client works out the days, by its own zone's clocks. So a night shift keeps its hours, and lasts 13 when the clocks go back. A shift that would begin at a time which the clocks skip, or show twice, is refused on the command line.

## Doing it twice

A command can be cut off after its batch was stored. The ids of a series count on from one, so `--id` repeats it exactly.

A file has no such id, and is often imported again after a few rows were mended. We weighed ids that are hashed from each row. A row that was cancelled, or was rejected once, could then never be imported again.
So `import` reads the calendars first, and leaves out a row whose slot already has a booking with the same crew, incident and owner. The same reading is the dry run.

That was not enough. The independent check imported one file at an office and at a cut-off camp. Every row of the second copy was lost, and was then listed as unfilled although its crew had that very slot, so `fill` sent a second tender.
A shift now has a `request` that is hashed from its unit, hours and crew, and the store's rule of one booking for a request does the rest. Unlike a hashed id, a request is free again once its booking is cancelled.

Ending an incident sends a release with `if_version` for each booking that the user was shown. A release that leaves nothing is a cancel, so one kind of write serves both commands, worked time always stays, and a booking that changed after the question is left alone.

## Times

Three voters ran on eight cores of a busy machine, with an empty store. Each figure is of 840 bookings.

| | seconds |
|-|-|
| `book --repeat 14 --wait`, three times | 0.16, 0.18, 0.17 |
| `export --incident` | 0.19 |
| `import --dry-run`; `import --wait`; the same file again | 0.10; 0.20; 0.17 |
| `cancel --incident --yes --wait` | 0.21 |
| `--all-or-none`, of 252 | 0.15 |
| The page at 0497a8d5, until it has drawn the answers | 3.2 to 3.7 |
| The page now | 0.32 to 0.46 |

We had expected the page to be held up by writing 840 entries to the browser's storage. That was 3% of its time. Four fifths went to drawing the cards of unsent writes, each of which read and parsed the whole outbox again.
Another 5% went to rewriting the list of remembered fallbacks once for each answer. The page now does each once.

## Files as people save them

A table of three bookings was written again in 59 ways. 50 gave the same result, three differed because their content or the machine's zone did, and six were refused with the line and the cause. None was misread.
Dates such as `8/25/2027` are among the refused. One row could be guessed, but then a file would be read or not by the days that it happens to have.
