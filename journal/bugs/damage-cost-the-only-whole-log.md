# Damage cost the only whole log

**Found by** the check of an earlier attempt at the disk's fixes.

**How it showed.** A voter whose history was damaged fetched it again from voters with `--keep-log`. The old writes, which only it had kept, were then served nowhere.

**Cause.** Nothing read a history that had been set aside.

**Fix.** A commit that comes without its body gets it from there, if the record is sound and the hash agrees.

**Tests.** `TestAVoterKeepsTheWritesThatOnlyItsDamagedHistoryHad`.
