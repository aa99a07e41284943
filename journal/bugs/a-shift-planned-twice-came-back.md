# A shift that was imported twice came back after its cancel

**Found by** a tester, a model, on real processes.

**How it showed.** A crew amended an imported shift, and dispatch imported the list again. When it later cancelled the shift, that was listed as unfilled, and `fill --all` booked it.

**Cause.** The second book was rejected as `filled`, which records a need. A dispatcher's cancel leaves that.

**Fix.** The import leaves such a row out. That can't help a dark camp, `book --repeat` or the form, so a `filled` book whose request begins with `shift:` is also no word.

**Test.** `TestAShiftThatIsPlannedTwiceLeavesNoNeed`, `TestAShiftThatIsPlannedAgainStaysAsItWasLeft`.
