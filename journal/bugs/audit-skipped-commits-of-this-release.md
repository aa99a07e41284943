# `audit` skipped commits of this release as an earlier one's

**Found by** a tester, a model, on real processes.

**How it showed.** A cluster that had run only one release gave `executed` 6 of 7 and `earlier` 1, and exited 0. In random runs up to 64 of 69,000 commits went uncompared.

**Cause.** The audit rebuilt each request from the log's JSON, which lacks some hints, such as the step at which a plan was refused. Its notices and requests drifted from the replica's. A rule then stamped a revision that the primary had not, which looked like another release.

**Fix.** With `rows=true` the log gives each body as it is stored, less a hold's secret and a ticket's code. From rules level 6 no earlier release can be the primary, so a missing stamp is a mismatch, and the rows are compared byte for byte. The audit now keeps every body in memory, and not only those of edits.

**Test.** `TestAuditComparesEveryCommitWhole` on real processes, and `TestACommitOfThisReleaseIsComparedWhole`. Every other test that audits now compares whole rows too.
