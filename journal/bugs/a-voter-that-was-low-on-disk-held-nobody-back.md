# A restored voter that was low on disk didn't hold those of release 0.1.0 back

voters-12. We saw it in the code. A restored voter [leaves the polls of 0.1.0 unanswered](restored-voters-of-the-first-release-forked-the-log.md) until the camps' commits are fetched. But one that takes no part, since its disk is nearly full, answered every poll.

`Group.Witness` now follows the same rules as `Group.Step`. `TestWitnessHoldsTheFirstReleaseBackToo` shows it. Without a primary, those voters then wait until space is freed.
