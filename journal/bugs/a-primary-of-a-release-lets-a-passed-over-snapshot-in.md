# A primary of release 0.1.0 lets a snapshot in that a restore has passed over

xvoters-8. **Ended** with the code that let voters run beside release 0.1.0, and its tests; both are at 172bb3d7. It is what remains of [xvoters-2](a-passed-over-snapshot-won-an-election.md): a machine that runs 0.1.0 is put back to a snapshot that a restore has passed over.
Today's voters no longer answered its poll. But a primary of 0.1.0 gave it a marker, which is all that it needs. After two restores and a wrong clock it was then elected for its later terms, and gave commit numbers out again.
After one restore it could acknowledge places that it had committed in its own past.

## A marker from a primary of 0.1.0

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

## A machine of 0.1.0 that is put back in the middle of the restore

This is mended too (`unanimity.go`). Such a machine got its floor before anybody could screen by the leap, and then it and another voter of 0.1.0 elected and committed without us.
A leap is *open* at a voter until that voter knows it to be committed. Meanwhile a voter of today now keeps these rules. Each test named fails without its rule.

- It helps to commit the leap only once every voter of 0.1.0 has shown an entry of that term, or is declared lost. So a machine that has a floor can't be passed over.
  A primary of 0.1.0 sends that entry to all by itself, so we only put our acknowledgement off, and need not oust it.
  `TestNothingCommitsBesideASnapshotOfTheFirstReleaseThatHasFoundAFloor` and `TestRestoreWaitsForAVoterOfTheFirstReleaseUntilItIsDeclaredLost` show it.
  A leader stops sparing a log once a majority follows, or the two rules would wait for each other (`TestSparedVoterOfTheFirstReleaseGetsTheLeapOnceAMajorityFollows`).
- That is not enough where the voters of 0.1.0 are a majority with the machine itself, since they commit the leap without us. But only voters of today leap.
  So a log that ends a leap beyond all their terms has been put back. While there is one, no voter of 0.1.0 is answered, since it would take that term and pass it on, and no floor is taken from it.
  `TestSnapshotOfTheFirstReleasePutBackInMidRestore` and `TestSnapshotOfTheFirstReleaseUndoesNothingThatItCommittedWithoutUs` show it.
  Nor is a log answered that lacks the leap and reaches the end of one that has it (`TestSnapshotOfTheFirstReleaseThatIsLongerThanALogWithTheLeapGetsNoAnswer`).
- It holds a voter of 0.1.0 back until that one has reported the camps' commits since its last start, and until the leap is durable.
  `TestSnapshotOfTheFirstReleasePutBackAtTheLeapFetchesTheCampsCommits` and `TestFirstReleaseIsHeldBackUntilTheLeapIsDurable` show it.

The simulated voters of 0.1.0 still have some of today's caution. So we also ran groups of three and five with the release's own `commit` package, under random restarts and cuts, in a harness that we have not kept.
A stall here is a group in which commits had stopped, or a voter stayed out, after all was healed and the machine was emptied.

| What happens | Runs | Forks before | Forks now | Stalls before | Stalls now |
|-|-|-|-|-|-|
| A machine is put back in the middle of the restore | 1,200 | 10 | 0 | 7 | 4 |
| It is put back after the voters of 0.1.0 have gone on alone | 1,200 | 34 | 0 | 25 | 16 |
| None is put back, and most voters are killed or cut off just after each of three elections | 1,200 | 0 | 0 | 13 | 7 |
| None is put back, and one voter is killed just after the election | 1,200 | 0 | 0 | 0 | 0 |
| None is put back: no faults, random faults, a voter wiped again and again, or an upgrade with kills | 600 each | 0 | 0 | 0 | 0 |
| A machine is put back after a restore that 0.1.0 made alone | 600 | 11 | 5 | 3 | 2 |

The stalls that remain in the first three rows ended once the voters were upgraded, and in all but one `status` named a voter of 0.1.0 ([xvoters-10](a-sound-voter-of-a-release-was-taken-for-passed-over.md)).
The cost is that a machine which is put back during a restore now mostly stays out until it is emptied, and can stop commits until then. That was so in 758 runs of the first row, where it had been 147.
A voter of 0.1.0 that dies in the second before the first commit stops commits until it is back or declared lost. A restore without faults takes a few heartbeats longer. No message changes.

A second reader ran that harness with other seeds, and with rollbacks, wipes and full disks, and saw no panic. Only the last row forked: 10 of 600 runs, and 13 before.
The third row stalled in 7 of 600, and in 4 before, so neither of those two rows shows a sure gain. Without a voter of 0.1.0, 200 runs sent messages of the same sizes at the same times as before.
It showed one new bug. A primary whose disk has run low only answers polls, and never learns that it has been deposed. It took every later log of 0.1.0 for a snapshot, so one restart stopped commits, in 68 of 200 runs without any restore.
Such a voter now judges as if it knew of no primary. `TestDeposedWitnessAnswersAVoterOfTheFirstRelease` fails without that.

It also showed more of the cost. The wait for every voter of 0.1.0 can follow the loss of one folder too: with a voter killed just at the election, it stopped 35 of 600 groups.
Among five it also lasts if such a voter restarts just then while any other is down, and `status` now says what ends that (`TestRestoreSaysWhatEndsTheWaitForARunningVoterOfTheFirstRelease`).
If the machine that is put back ran today's code when it leapt, the log of a sound voter of 0.1.0 can hold a leap that no voter of today knows of. With the others of today cut off at the election, 49 of 800 groups then stopped until they were upgraded. Before, 15 had stopped and 21 had forked.
A declaration of loss ends the wait even if the removal is then refused or given up, so declare no machine lost that may come back.

An earlier mend for five voters was built and undone. A voter refused its vote to a candidate of 0.1.0 whose log was a leap ahead of its own. It made an exception for a leap that it had from a marker, from an election,
or from a poll of all in which no log had another, since otherwise a restore stops whenever the latest backup is at a voter of 0.1.0. That exception defeated it.
If the voter that would miss the leap restarted just after the other was put back, it took its floor from that log, trusted it, and the log forked as before.

## What is left

**Most voters run 0.1.0, not counting the one that is put back.** `TestSnapshotBesideAMajorityOfTheFirstRelease` shows it, and is expected to fail.
No mend is possible. Once they have their floors, they elect a primary, commit the machine's marker and elect the machine while every voter of today is cut off, so no code of ours runs in that history.
To give them no floors would end every restore and every restart of all the voters beside them.

**All the voters ran 0.1.0 at the restore.** That release makes no leap, so the rules above don't act, even after an upgrade. `TestSnapshotAfterARestoreThatTheFirstReleaseMadeAlone` shows it, and is expected to fail.
We built three mends, and kept the first.

- A voter now polls one of 0.1.0 before it answers, even if the terms have never leapt. It stays silent if it leads and the other log is the later, or if that log has a later term at a place that it has committed.
  So the machine is kept out beside a primary of today, and without a primary once the log has outgrown the snapshot's. `TestSnapshotThatTheFirstReleasePassedOverGetsNoAnswer` fails without either rule.
  That took the forks from 11 in 600 to 5, and stalled none of 600 upgrades with kills. Every start of a voter of 0.1.0 beside one of today takes 100 ms longer.
- An upgraded voter leapt when it first led beside 0.1.0. Alone, that left 6 forks in 600, since it does nothing until that voter has led. It also stopped 2 of the 600 upgrades,
  in clusters that were never restored: a voter of 0.1.0 got the leap, the voters were killed, and it was taken for a snapshot, as in xvoters-10. So we undid it.
- A voter refused the markers of a primary of 0.1.0 without a leap too. Together with the first, that left 7 forks in 600, and so gained nothing. It would also cost an election at each restart in an upgrade, so we undid it.

No mend can close this way. In the test, all the voters restart, and the snapshot's log is longer and has later terms than that of the upgraded voter. That voter sees exactly the same after a plain power cut, if it had been cut off before:
0.1.0 tells only where its log ends, and the restore has left no trace. There it must answer, or no cluster in mid-upgrade would outlive a power cut. Once it has, the machine and one voter of 0.1.0 go on without it.
The machine can also be let in before any voter is upgraded.

If the upgraded voters lose their folders or are restored again as well, they forget the leap. Most voters have then lost data at one moment, which is [beyond what we promise](../../spec/limits.md#voters-and-thieves).
