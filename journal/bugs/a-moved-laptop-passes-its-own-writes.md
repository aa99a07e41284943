# A laptop that has moved to another camp passes its own earlier writes

moved-1. **Mended in 0.3.0.** While sites take turns, a write depends on the earlier writes of its replica's key, as it does on a cancel that frees its slot. An express copy doesn't.
So we chose the first of the two evils below: the new camp waits for the old camp's backlog, up to the laptop's last write there. That is a delay, and only while the primary is overloaded, whereas the other gave a clash to the later write.
It is one more kind of row in `booking/depend.go`. A prototype had it in `bayou`, which then had to know of keys, and also held back revocations and the primary's own switches of holds. The rest is as it was written for 0.2.0.

[The sixth run of 30 minutes](../fault-runs.md#the-sixth-run-of-30-minutes) objected 11 times to the order between writes. We read the five that it printed.
A laptop acknowledged a booking in one camp, and was started in the other 3 s later. Its first writes there committed up to 2,200 commits before that booking.

We infer the cause from the code, and the test shows that it can do this. While the primary is overloaded, sites take turns, and a stream goes by the site of its first write. The laptop's new stream so belongs to the new camp, and passes the old camp's backlog.
No write passes one that it depends on, so only a clash between the two can go to the later one, and the other's crew is told. [The limits](../../spec/limits.md) allow that between sites, but the judge holds one replica to its order wherever it stands. We have not changed the judge.

We built no mend, since no order keeps every promise here. The laptop's earlier write follows the old camp's backlog, and the new camp's later writes follow the laptop's new one. To keep the laptop's order too, the new camp must wait for that backlog, but no site is to be held up by another's.
To let the laptop's stream wait alone would break the new camp's own order instead. The present choice gives up the order of writes that don't depend on each other.

`bayou.TestALaptopThatHasMovedKeepsItsOwnOrder` is expected to fail.
