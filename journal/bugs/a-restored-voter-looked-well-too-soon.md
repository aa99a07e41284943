# A restored voter looked well before it had the group's log

stall-1. [A fault run](../fault-runs.md#the-second-run-of-30-minutes) stopped committing for good in its 28th minute. It had put one voter's folder back, and waited as it should until that voter's status named a primary and no stall,
and its commits went on rising. Then it put a second voter's folder back. But the first had only fetched the commits. Its Raft log was still 361 entries short, so two voters of three abstained, and met [stall-2](two-restored-voters-wait-for-a-proposal.md).

`Group.Explain` had nothing to say once a voter knew a primary. An operator who repairs one voter after another would have been misled in the same way.

The status now names a stall until the voter's log has reached its floor and, if its folder is known to have gone back, until it has applied an entry of the present primary.
`commit.TestRestoredVoterSaysSoUntilItHasCaughtUpWithTheLog` fails without that.

So `stalled` is set a little longer after each start of a voter, though the others commit. `torture` is unchanged, but since it goes by that status, it now waits longer between two faults of voters' disks.
