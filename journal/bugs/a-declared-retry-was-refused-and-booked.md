# A declared retry was answered `rejected`, though its first copy was booked

**Found by** the review of the clients at f0f7bf1d. [The first mend](a-retrys-refusal-was-said-to-stand.md) changed only the command line's words.

**How it showed.** A book reached an office, and its answer was lost. A dark camp refused the retry. With `keep` a refusal stands, so the crew would book another unit, and have two.

**Cause.** A declared retry was `pending` only where it would have been shown slots.

**Fix.** With `keep`, it is also `pending` where it would be refused.

**Cost.** If no first copy was stored, the refusal comes only with the commit. Meanwhile the list of changes has it as a tentative `lost`.

**Test.** `replica.TestADeclaredRetryIsPendingOnlyWhereThatProtectsKeep` and `e2e.TestADarkCampClaimsNoMoreThanItKnows`.
