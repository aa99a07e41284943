# A copy of a home from before its first start forked the log

A tester (a model) copied the first voter's home right after `init`, grew the cluster, and later put the copy back. It passed for the only voter of a new cluster, and gave out commit numbers again at once.

The file that gives a copy away was first made at the first start. `init` now makes it. `TestACopyFromBeforeTheFirstStartIsKnownForOne` shows it. A home that is moved to another disk between `init` and its first start now counts as restored, like any other copy.
