# Two restored voters of release 0.1.0 forked the log beside one of today

voters-7. All three voters were restored, and two of them ran 0.1.0. That release takes no notice of a restore, so those two elected at once and gave the camps' commit numbers out again.
The camps then refused the voters' log and raised an alarm. From there it looked as if nothing committed.

That program can't be changed, but after a start it waits for an answer from every other voter. So a restored voter of today now answers none of 0.1.0 until all the voters have fetched the camps' commits, which that release does when it is asked.
It takes its term from the answer too, so it [uses none again](a-learner-keeps-a-forgotten-proposal.md).

`TestOneVoterOfTodayHoldsRestoredOnesOfAReleaseBack` shows it with the released program, and `TestOneRestoredVoterHoldsThoseOfTheFirstReleaseBack` in the group's harness.
`TestRandomFaultsBesideTheFirstRelease` looks for stalls. No message changes.

While a voter of today is being refilled and has no primary, one of 0.1.0 that restarts waits about five seconds longer. They can also [wait for each other](a-wiped-voter-holds-those-of-a-release-back.md). If every restored voter runs 0.1.0, they still fork, as that release always did.
