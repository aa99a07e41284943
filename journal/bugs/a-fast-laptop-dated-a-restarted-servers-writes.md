# One fast laptop dated the writes of a server that had restarted

**Found by** the review of the core at 53f83f69, and the independent check (seed 18 at e5f7aa03). A cancel freed nothing, and the refusal of the next crew's book became final.

**Cause.** A replica lost the time at every start, even one inside its process. It then took the later of two clocks, in case its own had stood still.

**Fix.** It carries the time through a restart if the machine stayed on. After a power cut it reads each neighbour's clock [with its known error](../known-clock-errors.md).

**Test.** `replica.TestTheTimeOutlastsARestartOnlyWithinOneBoot` and `TestLaptopsThatAreKnownToBeFastDateNoWriteAfterAPowerCut`.
