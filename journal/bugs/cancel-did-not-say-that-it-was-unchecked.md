# `cancel` did not say that its id had gone unchecked

xclients-5. It is what was left of [clients-3](cancel-by-an-amends-id-freed-nothing.md). At a replica that is behind the session, as is usual in a cut-off camp, `cancel` and `hold end` sent a mistaken id without a word, and `watch` later called the write applied.

The write must still be taken there, so they now warn that the id can't be checked. `TestACancelThatCannotBeCheckedSaysSo` shows it.
