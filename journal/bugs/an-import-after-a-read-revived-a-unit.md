# An import revived a broken unit if its user had only read elsewhere

**Found by** a tester, a model, on real processes.

**How it showed.** A dispatcher read a list at the office, and then imported one changed cell in a dark camp. Another unit, which had broken meanwhile, was in service again.

**Cause.** At a replica that was behind the session, the import wrote every cell, in case the user's own import was missing there. Any read makes a session so.

**Fix.** The home remembers which units its last 16 imports changed. Only those of an import that the replica lacks are restated, and `in_service` only if that import set it. An import that writes nothing away from a voter now also warns in the seconds before the camp knows that it is cut off.

**Cost.** The session's file grows by the ids of those units. A restated unit still gets the file's kind, tags and attributes. `TestAnImportBehindTheSessionDropsNoRow` had a plain import undo its user's own `move`, which it doesn't do at an office. It now asks that of `--positions`, and checks where the unit ends.

**Test.** `TestAnImportBehindItsSessionRestatesOnlyWhatItsUserImported`, `TestADarkCampClaimsNoMoreThanItKnows`.
