# A repeated command was not the first one

**Found by** the reviews of the clients at 28fc2a94 and f0f7bf1d.

**How it showed.** `fill` under a used id answered for another request. A repeat of `swap` or `book --repeat` exited 2, and one of `release` counted from the repeat. `import` advised a flag that it lacks.

**Cause.** The profile kept too little of the first attempt, or under another id than was looked up.

**Fix.** It keeps the words and the swap's steps, a series looks under its first id, and the repeat of an edit says how long it has waited.

**Test.** `TestARepeatIsTheFirstCommandOrIsRefused`.
