# Two commands gave advice that could not be followed

**Found by** two testers, both models, on real processes.

**How it showed.** `swap` and `import --all-or-none` advised `--override`, which they lack. A crew that withdrew a lost extension was told to cancel the booking that stood.

**Cause.** The first advice was given for any write. `cancel` refused the id of any amend of its own home, before it looked at the unfilled requests.

**Fix.** A plan's refusal names `book` and `amend`. `cancel` looks at that list first.

**Test.** `TestASwapAdvisesNoFlagThatItLacks`, `TestALostExtensionIsWithdrawnFromTheHomeThatMadeIt`.
