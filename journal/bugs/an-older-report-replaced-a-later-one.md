# An older report replaced a later one

**Found by** two testers (models), one following the manual and one trying other products' bug reports. Release 0.4.0 has it.

**How it showed.** A report of three hours ago moved a tender by 133 km, after one of a minute ago had it at its base. With a fast clock, the older of two reports in one request won, and a repeat moved a unit back.

**Cause.** A report was compared with the recorded place, and not with the later one that had been too near to record. And every time to come was cut to the present before anything was compared.

**Fix.** A report first meets the one that the replica keeps, by the times as they were sent, and only the winner is weighed against the record. One that is over five minutes ahead would keep out the true ones until its time came. It was dropped at first, and [now counts as made on arrival](the-trackers-mends-broke-sound-feeds.md).

**Cost.** Kept reports are still in one replica's memory, so after a restart or a failover an older one can be recorded until the feed repeats the later.

**Test.** `api.TestTheLatestReportWinsInAnyOrder`.
