# A start with a long tail waited out commits that it did not need

**Found by** reading, after [the eighth long fault run](../fault-runs.md#the-eighth-run-of-30-minutes), where a camp server with 1.4 million waiting writes served no reads for two minutes.

**Cause.** Reads begin once the view has the commits that the peers had at the start. But a view with a long tail waits out a return for up to a minute, or two behind a hub, as long as the log lags at all. We have not shown that this was the only cause in that run.

**Fix.** The start asks for a rebase as soon as the log has those commits. It still waits for the link to bring them, [as it must](../restart-during-a-return.md).

**Still open.** With `settle --backlog 1400000 --missed 300000 --crash-server` on a busy machine, the restarted server refused reads for 40 s before the fix and for 35 s after it, in single runs. Both times that was until the whole backlog had committed. We have not traced why.

**Test.** `replica.TestAStartWithALongTailWaitsForNoCommitsThatCameAfterIt`.
