# `retire` passed a replica whose commits the voters lacked

**Found by** the review of the operator's tools at 28fc2a94.

**How it showed.** It said that the folder could go, at a replica that had the only copy of a final booking and knew of two logs.

**Cause.** It judged only the tentative writes, by the replica's own log.

**Fix.** It passes only in touch with a primary whose beacon is at or beyond the folder's last commit, and never in a dispute. So it now needs a link even if no write is waiting.

**Test.** `TestRetireNeedsThePrimarysWordForItsCommits`, and the end of `TestCommitsThatThePrimaryLacksRaiseTheAlarm`.
