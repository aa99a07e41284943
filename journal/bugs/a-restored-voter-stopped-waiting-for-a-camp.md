# The removal of a lost voter gave up on a camp's commit beside a restored voter

voters-8. A mend of [disk-22](the-removal-of-a-lost-voter-waited-for-an-archived-commit.md) let `--lost` stop waiting for a camp whose commits a remaining voter's log proposed.
That is right if the remaining disks are intact. But a restored voter without a mark is not refused, and may have forgotten the primary that overruled those proposals. They were then committed under the camp's numbers.

At first a voter said in its report that it was restored, and then everybody waited. The log still forked if the voter didn't know, as after a snapshot of its whole machine. So the mend of disk-22 was undone, and no release has it.

`TestRestoredVoterWaitsForACampThoughItsCommitsAreProposed` shows both forks. That opened disk-22 again, until it was mended by digests and not by numbers.
