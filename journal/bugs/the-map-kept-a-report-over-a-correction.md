# The map kept a report over a correction

**Found by** a tester (a model) of tokens and revocations. Release 0.4.0 has it.

**How it showed.** A dispatcher put two units back at their base, and the false tracker's token was revoked. The map showed its last reports until a restart.

**Cause.** A `put_resource`, or a `move` without `at`, leaves the time of the sighting as it was. So the kept report still looked later.

**Fix.** A kept report notes what was recorded beside it. Another place with the same time can only be such a write, and ends the report. Its time stays, so that the feed's repeat of it is known for one. A report also names its token, and ends with that.

**Test.** `api.TestACorrectionOrARevocationEndsAReport`.
