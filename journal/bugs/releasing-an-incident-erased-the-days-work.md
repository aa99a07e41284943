# Releasing an incident erased the day's work

**Found by** the review of the clients at f0f7bf1d.

**How it showed.** At 22:00, `release --incident Cedar --at 02:00` cancelled the finished day shift and the running night shift.

**Cause.** A time without a day was today's.

**Fix.** It is the nearest such time, and is refused if that was yesterday. The first fix lacked that refusal, so a morning's `--at 20:00` cancelled the day. A time that would erase all of a booking that has begun, or any of one that is over, is refused.

**Test.** `TestReleasingAnIncidentFromAnHourErasesNoShift`.
