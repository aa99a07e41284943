# A camp gave up the sound writes behind a damaged one

**Found by** a tester (a model) of the operator's tools, at release 0.4.0. A laptop was gone, and one sector went bad at its server. On a thin link about 3,500 of 7,980 salvaged writes never committed, the server said `Tentative 0`, and `retire` said that the folder could go. On a fast link a voter's clean restart lost 66,976 of 119,000.

**Cause.** After two sweeps a replica took any gap for a thief's. It stopped counting and sending the writes behind it, deleted them above 16 MiB, and had `retire` pass them over. The voter took such writes at one message a second, since they never committed under their own names, and kept the rest in memory only.

**Fix.** [A write is kept, counted and sent until its id has a result](../the-primary-copies-parked-writes.md). A voter's queue moves on with that result too. `status`, `retire` and the voters' list of replicas count parked writes.

**Tests.** `replica.TestAParkedWriteIsOwedUntilItsIDHasAResult`, `replica.TestAFloodBehindGapsEndsLikeAnyOther` and `replica.TestAVoterTakesABacklogBehindAGapAtFullSpeed`. `e2e.TestWritesThatOutlastDamageToBothCopiesCommitInOrder` damages real files.
