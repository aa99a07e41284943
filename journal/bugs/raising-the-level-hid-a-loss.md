# A loss at rules level 1 was never told once the level had been raised

clients-12. The outbox left a changed result to the list of changes if level 2 was in force when it heard the result. But a write that committed at level 1 makes no change, so a phone that was closed in between told nothing.

An entry now notes the level that was known when it was made, and only one made at level 2 is left to the list. `TestLossAtLevelOneIsToldAfterTheLevelIsRaised` shows it. A write that was made at level 1 and commits at level 2 is told twice.
