# `status` counted on a voter whose disk hung

**Found by** a tester (a model), on real processes at 6c765525.

**How it showed.** One of three voters had completed no sync for 30 s. `status` at the primary said that the cluster outlives the loss of any one voter, and named no slow disk. Commits stopped when another voter was taken down. The tester also saw a voter say that commits flow while it was still absent.

**Cause.** A voter was taken to take part if it was linked and named a primary, which a hung one does since it follows by anti-entropy. A slow disk was reported only after three waits had ended.

**Fix.** A voter whose disk has stalled says so in its reports. `Outlives` and the warning at a stop leave it out, and every voter shows it as a slow disk. An absent voter says that it is.

**Cost.** One optional field in the voters' reports. A voter of release 0.4.0 doesn't send it.

**Test.** `TestNoVoterCountsOnOneWhoseDiskHangs` and `TestVoterSaysSoWhileItIsAbsent`.
