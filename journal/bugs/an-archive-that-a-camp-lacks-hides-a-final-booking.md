# An archive that a camp lacks hides a final booking

**Open.** The sweep found it at 2d6e1853, with `--owners --squatters --seasons=true --from 26`.

An archive freed a request, and another booking then filled it. The returning camp had neither commit in its log, but it had receipts. A later receipt restated the archived booking, so the camp saw two bookings for one request. `Overlay.clearRequest` then showed the one with the earlier word as tentative and without slots, though it was final.

The camp can't in general tell a missing archive from a missing cancel. This instance could be decided from when the bookings were made.

We wrote a change that excused the case in the simulation's judge and in the specification, and did not take it, since it only weakens the promise. Sending an archive's commit ahead of the log, like a receipt, should mend the whole kind.
