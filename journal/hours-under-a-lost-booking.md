# The hours of a lost booking count toward a warning, from a row of their own

**Decision.** When a write commits, what it was shown of time that is over, and its booking lacks, is recorded for each unit with a duty limit. Only the warnings read that. It is a row in the table of requests that has no owner and no need.
We would give it an effect of its own once another effect makes old replicas stop anyway.

## The options

| | |
|-|-|
| Let the lost booking keep its worked hours | The cleanest record. But those hours may be another booking's by then, and the rules for time that is over are frozen for the timesheet's sake. |
| Read the crew's open change | It has just those slots, and later edits correct it. But it goes when the crew presses *Got it*, which is before the unit is booked again. |
| Read the timesheet | It takes the whole log, 19 s at 300,000 bookings, and only a voter has that. |
| A new effect | It needs the rules level, and every camp of 0.4.0 would stop at the first such loss. |
| **A request's row without an owner** | Chosen. Every release since 0.3.1 stores it, and none lists it. A result has one only if a unit with a limit loses time that is over. |

## Why no rule counts them

The primary doesn't know that the crew flew, only that it was told it could. A refusal on that ground would keep a rested helicopter from a fire, and only a dispatcher could override it. A warning costs nothing if it is wrong.

## What failed

At first each edit replaced all that its booking had recorded. An amend after the return then erased the flown hours. An edit now replaces only the time from its own moment on, so a cancel in the dark still ends them.

## What is left

A base has no such rows, so a camp that has just started from one warns of less for a day. A plan that commits with other steps than were shown records only the steps that were shown slots. The independent check accepts any excess between that of the calendar and that with all shown time.
