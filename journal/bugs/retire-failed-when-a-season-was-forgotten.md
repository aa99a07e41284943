# `retire` failed when its replica forgot a season meanwhile

**Found by** `TestOperationsGuide`, which failed once in CI and so refused a whole day's work.

**How it showed.** "not retired: the replica has stopped", at a new laptop that had joined after an archive. Nothing was lost, and a second try passed.

**Cause.** A node starts a new shell to forget a season. `Retire` held on to the shell that it had found, through the 6 s in which word of a laptop's retirement goes round. The test usually passed because the laptop had forgotten the season a moment before its stop. The new shell did not know of the retirement either.

**Fix.** The whole of a retirement goes through `acrossShells`, as clients' calls do, and begins again in the next shell.

**Test.** `TestRetireOutlastsAnArchive`, which failed with those words.

The same run of CI failed in `TestAPowerCutThatTearsTheSecondCopyIsNoDamage`, by a fault of the test. It copies an open folder, and Pebble deleted an obsolete file in the middle of that. Such a copy is now taken again.
