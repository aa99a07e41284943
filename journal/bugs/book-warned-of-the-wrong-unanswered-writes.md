# `book` warned of a refused series, and not of an unanswered plan

**Found by** the reviews of the clients at 28fc2a94 and 53f83f69.

**Cause.** A series forgot its refused writes only if its first id was new. The warning looked only at plain books, so a repeat of `--all-or-none` without `--id` could book twice unwarned.

**Fix.** A series forgets each id that was new. The profile notes that a plan books.

**Test.** `TestBookWarnsOfAnUnansweredPlanAndNotOfARefusedSeries`.
