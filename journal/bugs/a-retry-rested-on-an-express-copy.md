# A retry was acknowledged on the strength of an express copy

**Found by** seed 7100338 of `sim --mixed` at 53f83f69.

**How it showed.** A crew's retry was answered, and its session named only an express copy. The primary declined that, and the crew's next read lacked its write.

**Cause.** A replica stores no new copy if it holds one that it accepted itself. That test also passed for an express copy. Outside the simulation it takes a replica that has lost its disk, and gets only that copy back. The write would then be lost.

**Fix.** An express copy never counts as the replica's own.

**Test.** `replica.TestNoRetryIsAcknowledgedOnTheStrengthOfAnExpressCopy`.
