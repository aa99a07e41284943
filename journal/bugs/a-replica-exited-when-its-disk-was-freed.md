# A replica exited when its full disk was freed

**Found by** a tester (a model), in a random run. A server had started on a full disk, with damage in a table of old writes. Once there was room it exited with "opening a store for writing: corrupt data".

**Cause.** The end of a standby dropped the kind of its error, so that a lack of room would not be waited out on a store that is half open. Damage lost its kind too, and so had no remedy.

**Fix.** Damage keeps its kind, and leads to the usual salvage. Any other failure there has the folder opened again.

**Test.** `store.TestDamageThatIsMetAtTheEndOfAStandbyIsSalvaged`.
