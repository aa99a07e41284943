# Windows landed on the wrong day or hour

**Found by** the reviews of the clients at 28fc2a94 and f0f7bf1d.

**How it showed.** "22:00/tomorrow 06:00" began yesterday, "22:00+8h" repeated as seven hours, and `amend --rewrite` moved a past shift to today.

**Cause.** The search for a day ignored a fixed end and `--rewrite`, and a repeat had lost the typed length.

**Fix.** Each goes by the window as it was typed.

**Test.** `TestANightShiftKeepsItsLength`, `TestACorrectionStaysOnItsDayAndALaptopSaysWhatItForgot`.
