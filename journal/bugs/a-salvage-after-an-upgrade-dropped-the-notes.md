# A salvage at the first start after an upgrade dropped all notes

**Found by** reading (by a model). Release 0.3.1 keeps no copy of the notes, and a salvage took them only from that copy.

**Fix.** Without a current copy, the salvage reads the notes from the damaged store, if that still opens, has every batch, and can read them all. Damage among the writes in a table then costs no note.

**Still a limit.** If the damage is in the log, the manifest or the notes' own block, and the copy is missing too, the notes are lost. [No reading of one damaged copy can tell a note's last value](../salvage.md#the-notes). Final revocations come back from the history as it is read.

**Test.** `store.TestASalvageTakesTheNotesFromTheStoreIfTheDamageHasMissedThem`.
