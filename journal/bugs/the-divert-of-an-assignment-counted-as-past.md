# The divert of an assignment counted as past

**Found by** the review of the clients at f0f7bf1d.

**How it showed.** `watch` and `changes` said nothing when a running booking was diverted before its crew had acknowledged getting it.

**Cause.** Such a change has no `was`, and what is left of the booking is over, so the replica marks it `past`.

**Fix.** The commands keep such a change for 72 hours if the booking has been cut short. The first fix took any edit for that, even of the note.

**Test.** `TestTheDivertOfAnUnacknowledgedAssignmentIsTold`.
