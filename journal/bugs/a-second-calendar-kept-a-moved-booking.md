# A second calendar kept a moved booking

**Found by** a tester (a model) of the command line. Release 0.4.0 has it.

**How it showed.** One home exported all bookings, and also those of the next 48 hours. A booking moved by four days. The long export came first, and the short calendar kept the old time for good.

**Cause.** Exports that differ only in `--during` share one record. An event outside the window was sent only if it had changed since any export last selected it.

**Fix.** The record keeps the span of the times from which an event has moved, and an export sends the event if its window overlaps that. A record for each `--during` would have been shorter. But a script that works out its dates gives another text each day, and would never have cancelled anything.

**Test.** `e2e.TestEachOfTwoCalendarsHearsOfAMove`.
