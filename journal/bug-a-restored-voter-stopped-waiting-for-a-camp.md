# The removal of a lost voter gave up on a camp's commit beside a restored voter

voters-8. The mend of [disk-22](bug-the-removal-of-a-lost-voter-waited-for-an-archived-commit.md) lets `--lost` stop waiting for a camp whose commits a remaining voter's log proposes.
That is right if the remaining disks are intact. But a restored voter without a mark is not refused, and may have forgotten the primary that overruled those proposals. They were then committed under the camp's numbers.

A voter now says in its report that it was restored, and then everybody waits for the camp, as before. Release 0.1.0 ignores the field.

`TestRestoredVoterWaitsForACampThoughItsCommitsAreProposed` shows it. If that camp can't deliver, the wait lasts until it is stopped or blocked.
