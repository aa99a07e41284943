# Every fence spelled its session's positions out again

backlog-1. After [a long fault run](../fault-runs.md#the-run-of-30-minutes-after-the-fixes) each camp fetched 45 bytes for a commit, where 28 had been measured before, and `torture` allows 32.

From level 2 on, a fence names every stream in which its session may have a write waiting. Sessions that have lost writes with wiped disks carry those streams for good, and in that run a fence had 47 positions on average.
The link's coder spelled each one, though the session's last fence had nearly the same. A write's own positions were coded beside the last ones, but only within one stream, and only place by place.

Both now go as runs of the list that the same client had last, or the same author if the id has no counter (`wire/column/positions.go`). The 2,741,781 commits that those camps lacked took 42.8 bytes each as frames, and now take 22.8.
`column_test.TestASessionsPositionsCrossALinkAboutOnce` shows it: 46 positions took 147 bytes a commit and 14 a write, and now take under 2.

The cost: link version 2, which is unreleased, has changed. Version 1 has not. The lists count toward the 16 MiB that a link may learn.
