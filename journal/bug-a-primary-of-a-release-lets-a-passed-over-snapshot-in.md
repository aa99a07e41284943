# A primary of release 0.1.0 lets a snapshot in that a restore has passed over

xvoters-8. **Open in part.** It is what remains of [xvoters-2](bug-a-passed-over-snapshot-won-an-election.md): a machine that runs 0.1.0 is put back to a snapshot that a restore has passed over.
Today's voters no longer answered its poll. But a primary of 0.1.0 gave it a marker, which is all that it needs. After two restores and a wrong clock it was then elected for its later terms, and gave commit numbers out again.
After one restore it could acknowledge places that it had committed in its own past.

## What is mended

A marker doesn't say whom it is for, but a voter can tell that it is one: an empty entry that is not the first of its term. So once the terms have leapt, a voter of today acknowledges no marker to a primary of 0.1.0 (`ousting.go`).
Unless the others commit it at once, the voter takes the lead, which voids the marker, and then screens whoever polls. One voter of today among three is enough.
`TestPassedOverSnapshotBesideAPrimaryOfTheFirstRelease`, `TestPassedOverSnapshotAcknowledgesNothingToAPrimaryOfTheFirstRelease` and `TestRefusedMarkerIsSavedOnlyWithALaterTerm` fail without it.

We also found a way in that needs no marker. A machine that is put back in the middle of the second restore gets its floor from everybody, since no log has that leap yet. If it was then cut off for a while, one voter of 0.1.0 later followed it.
So a new leader whose terms have leapt now polls a voter of 0.1.0 before it sends entries. If that log ends after a leap which its own lacks, it sends none until a majority has followed it without such voters.
`TestSnapshotPutBackInMidRestoreMisleadsNoVoterOfTheFirstRelease` fails without it.

Neither rule acts in a cluster whose terms have never leapt, or that has no voter of 0.1.0. Otherwise the start of a member beside a primary of 0.1.0 can cost an election, and move the lead to a voter of today.
That took up to 0.25 s beside the real 0.1.0 on loopback, and 0.9 s in ten simulated runs. A new leader's first entry reaches a voter of 0.1.0 one heartbeat later.
If that voter holds a leap that was never committed, and is needed because another is down, commits stop, and the leader's `status` says so. No message changes. The model has no voters of 0.1.0, and checks neither rule.

A second reader found one new bug. If the proposals after a marker filled more than one message, the voter campaigned without the later ones, lost, and ended the next term likewise.
With one of five voters dead, that made an election every second or two, and kept the restarted voter out, for as long as the load lasted. The voter now keeps the entries that it refuses, and takes them all when it ends the term.
`TestBusyPrimaryOfTheFirstReleaseIsOustedOnce` fails without that. Some 2,000 runs of random faults beside 0.1.0 showed no fork and no panic, and stalled about as often as without the rules, so both rules stay. A third person only read that mend.
Terms also leap without a restore, if a voter that has lost its folder finds no primary. With 120 ms between the voters, the election stops commits for up to 1.3 s.

## What is left

- The machine that is put back in the middle of the restore runs 0.1.0 itself, and so does a voter that has the new leap. With three voters, those two elect and commit without us. With five, they need one that has missed the leap.
  `commit.TestSnapshotOfTheFirstReleasePutBackInMidRestore` shows the first, and is expected to fail. With right clocks, we reason, such a machine can still acknowledge what it doesn't hold.
- Most voters run 0.1.0, not counting the one that is put back. They commit its marker without us, so no mend is possible.
- All the voters ran 0.1.0 at the restore. That release makes no leap, so neither rule acts, even after an upgrade. In the simulation the machine was let in, and one voter of 0.1.0 elected it.

We built a mend for five voters, and undid it. A voter refused its vote to a candidate of 0.1.0 whose log was a leap ahead of its own. It made an exception for a leap that it had from a marker, from an election,
or from a poll of all in which no log had another, since otherwise a restore stops whenever the latest backup is at a voter of 0.1.0. That exception defeats it.
If the voter that will miss the leap restarts just after the other was put back, it takes its floor from that log, trusts it, and the log forks as before.
It also stopped 6 of 160 simulated first restores in which voters were killed just after each election. Without it, and with the two rules above, that is 1.

We have not built this: beside 0.1.0, nothing would be final after a restore until every voter held the leap, and no voter of today would acknowledge a leap to a primary of 0.1.0. It would change the first election after every such restore.
