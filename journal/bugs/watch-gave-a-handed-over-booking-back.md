# Watch gave a handed-over booking back

**Found by** the review of the clients at f0f7bf1d.

**How it showed.** Once the old crew had acknowledged its loss, `watch` printed "final back to T-14".

**Cause.** It compared slots, and never looked at the owner.

**Fix.** Another's booking is never called back, and news of it names its owner.

**Test.** `TestWatchDoesNotCallAHandedOverBookingTheCrews`.
