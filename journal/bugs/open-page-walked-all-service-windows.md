# One open page walked through all service windows under the lock

**Found by** a tester (a model) at 6c765525.

**How it showed.** With 735,000 service windows and one crew's page open, the replica stood still for a second at a time, a fifth of its time in all.

**Cause.** Each round of the watcher built a map of all downtimes and compared it with the last one, unmetered.

**Fix.** A fleet's members never change in place, so the watcher keeps the pointers and compares the windows only of units that have been replaced.

**Tests.** `TestActivityLooksOnlyAtTheServiceWindowsThatHaveChanged`.
