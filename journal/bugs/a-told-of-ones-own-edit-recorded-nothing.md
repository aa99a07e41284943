# A crew was told of dispatch's own edit, and never heard that it was lost

**Found by** a tester, a model, on real processes.

**How it showed.** A dispatcher moved a crew to another unit, radioed that, and pressed *I have told them*. The move was then rejected in a return, or undone. No list had a change, and the crew went to another crew's unit.

**Cause.** The accepting replica calls a mark outdated if its author has edited the booking since. That rule is for a `seen`, whose author is the owner. For a `told` it looked at the dispatcher's own notice, and took her amend for a later edit. The telling was recorded, and the answer was not.

**Fix.** Only a `seen` has outdated marks. The primary also ignores that hint on a `told`, since a replica of 0.4.0 still sets it.

**Test.** `TestATold`, "counts for an edit that its dispatcher has made". In the simulation every second `told` is now by a dispatcher who also edits.
