# A calendar export that can be merged

**Decision.** The command line remembers what it exported for each selection, and reads again each booking that is no longer listed. An event that has gone is exported as cancelled, again and again until 30 days after its end. `SEQUENCE` is the second at which a change was first exported.

**Figure.** It costs one read for each remembered booking that the selection lacks, and no change at the replicas. It was not timed.

**Undo it if** calendars are fed from several machines. A machine cancels only what it has exported itself. A route that lists bookings by their last change, whatever their status, could then replace the memory for final results.

## The problem

Calendar programs merge by `UID`. An export had only active bookings, so a cancelled one, and a slot that an amend had dropped, stayed confirmed on a crew's phone.

## Options

| | |
|-|-|
| Find what has gone in `/v1/results` | Weighed. It needs no memory, but reads a season's log for one crew's calendar, and exports every cancellation there ever was. It also misses the case that matters most: a tentative booking that was exported and then lost has no slots in the log. |
| Compare with the file that is overwritten | Weighed. It fails for standard output, and the file may be of another selection, whose events would be cancelled although they stand. |
| **Remember in the home** | Built. |

A counter for `SEQUENCE` would start again in a new home, and calendars would then ignore its revisions. Seconds since 2026 fit the field until 2094.

That a replica lacks a booking doesn't show that it has gone: it may be tentative at another camp, or archived. Only a cancel, a divert, a rejection or an amend cancels an event.
A booking that has merely left `--during` is revised and not cancelled. The memory is saved before the export is written, so that no event is ever out without being remembered.
