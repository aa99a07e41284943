# A primary with a slow disk gave up on its own handover

**Found by** a tester (a model), on real processes at 6c765525.

**How it showed.** The primary was its office's only voter, and its syncs took 2 s. It was stopped to have that disk replaced. After 1.6 s it logged "there is no primary in reach" and stopped, without being absent. After its start nothing committed while the camps were dark.

**Cause.** A stop took 1.5 s without a primary for a final refusal. But the voter had itself begun that election, whose winner needed its vote, which waited for its disk.

**Fix.** The lack of a primary is no refusal while the voters that report could elect one. The stop's deadline [grows with the slowest disk](../waiting-for-answers-not-for-timers.md).

**Cost.** A stop can take 10 s among voters that run and yet elect nobody, and a minute beside a very slow disk.

**Test.** `TestCleanRestartBesideASlowDiskOrOverAFarLink`.
