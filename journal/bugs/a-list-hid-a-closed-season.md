# A list hid a closed season

**Found by** the review of the clients at f0f7bf1d.

**How it showed.** At a laptop, `list` left out archived bookings without a word.

**Cause.** Only `export` looked at the floor.

**Fix.** Both say so.

**Test.** `TestACorrectionStaysOnItsDayAndALaptopSaysWhatItForgot`.
