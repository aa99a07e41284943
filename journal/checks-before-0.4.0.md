# The upgrade to 0.4.0, and a second reading of changed tests

**Decision.** A camp may wait for a backup before it forgets a season: that breaks no program which follows the guide of 0.3.1. An upgrade amid faults is judged by the new release's `emberlab`, since the old judge takes mended rules for faults.

**Figure.** Of 290 outside reproductions, 278 pass as they are, and the other 12 once they back up after an archive. Of nine changes to tests and judges, five were looser than they had to be, and are tightened.

**We would undo** the first if an agency archived and never backed up, which its voters' `status` would show.

## The reproductions

These are scripts outside the repository, each of which shows one bug on real processes. They ran once at 7dbed3d3, six at a time, at a load of 60 to 90. All 12 failures were a camp that took no base, because [a base now waits for a backup](bases-wait-for-a-backup.md).

The guide of 0.3.1 says in bold to back up the voters again at once, and `archive` prints that too. A script that does so sees `floor` rise as before, also if it only downloads `/v1/backup`. One that waits for `floor` *before* its backup would now hang, but it is out of the guide's order, and is the very case in which 0.3.1 could lose commits. The changelog has the step.

**Four more passed only because no base came,** and so had stopped testing anything. We found them by searching the scripts for `archive`. In one, the camp's `floor` was absent before the change and 32,021 after it.
All 16 got one added line, which downloads each voter's backup after the archive. No limit, wait or assertion changed. They passed in their one run.

| | scripts |
|-|-|
| Failed, in `disk` | `archived_uuid_answers_404_while_its_retry_waits`, `cancel_ahead_is_forgotten_at_an_archive`, `change_of_a_forgotten_booking_is_missing_from_its_crews_list`, `change_of_a_forgotten_booking_says_it_holds_nothing`, `dispatcher_is_told_of_losing_a_crews_forgotten_booking`, `new_season_stops_a_returning_servers_reads`, `retried_amend_of_a_forgotten_booking_goes_untold` |
| Failed, in `history` | `camp_lists_a_standing_booking_without_slots`, `committed_write_is_tentative_again_after_archive` |
| Failed, in `sim` | `failed_amend_goes_untold_after_an_archive`, `lost_slot_goes_untold_after_an_archive`, `retried_book_vanishes_untold_after_an_archive` |
| Passed without a base | `disk/write_without_id_is_booked_twice_at_an_archive`, `reads/writes_hang_behind_stalled_download`, `settle/busy_camp_never_takes_the_base`, `settle/laptops_leave_a_server_that_fetches_a_base` |

## What earlier releases have stored

Folders and carried files of all four releases were in kept tests, with waiting writes. Backups were too, but only those of voters, which hold no waiting write, and that of 0.1.0 was restored and never served.
`TestBackupsOfEveryReleaseRestoreWithTheirWaitingWrites` now has each release back up a voter and a dark camp. Its first run failed for 0.1.0, because today's Go client sends `keep`; the test now turns that off.

The recorder of kept clusters knew nothing of level 5. It now leaves an incident, a limit, attributes and a `told`, and a waiting write whose result takes the first three.

## The upgrade from 0.3.1

The runbook had been typed only from this release to the stand-in for the next. `TestUpgradeRunbookFromTheLastRelease` types it from the real 027dbb4e to level 5, beside a dark camp. It passed with 6,209 writes acknowledged meanwhile.
A replica that has stopped for want of an upgrade gives no covers and takes a newer replica's ticket. Scripts showed that for a laptop of 0.3.1 in an outage of 72 s, and a test now holds both releases to it. [A rollback forgot some replicas](bugs/a-rollback-forgot-replicas.md), which is mended.

`torture --next` ran for 3 minutes at 200 writes a second, with seed 691, at a load of 70 to 130:

| `emberlab` of | faults | acknowledged | violations | excused losses |
|-|-|-|-|-|
| 0.3.1 | 174 | 125,833 | **1** | 230 |
| 0.4.0, with `emberline` of 0.3.1 beside it | 193 | 146,102 | 0 | 221 |

The violation is the old judge's. A book was accepted at commit 10,127, its wanted tender was moved 22 km at 10,385, and the book committed at 10,487 with the tender nearest to the *old* place. That is [the mended rule](../spec/booking.md#where-the-crew-asked). Today's judge finds no violation in the same record.
In the second run nothing was committed for 79% of the time of the faults, and for 49% beside a sound majority. The rollout's restarts come on top of the usual faults.

Both runs "use a new effect" by the stand-in's operation, which is none at level 5. So only the runbook's test has 0.3.1 stop at a commit under load.

## A fresh clone

At ed3b0974 the README's demo ran. Outside the checkout, each of these then made a final booking: the program from a git URL, from the release's archive and from its Debian package; the TypeScript and Python libraries from their packages and from a git URL; and the Go library from a clone. Go's module has no host in its name, so it takes a `replace`, as the guide says.

Of the direct requirements without a tag, the TOML library moved to a release. `pprof` and the fork of `quic-go` list none. Tagged libraries with a later minor release stayed: CEL's costs enter results, and the others had no fault that we had met.

## The second reading

The reader wrote none of these changes.

| change | verdict |
|-|-|
| `judgeNeedless` in `check` skipped any booking of which a dispatcher had told. | **Looser.** A new lie lists an acknowledged change that was also told, and that judge missed it. A `told` now excuses a listing only if it had other slots, and was not replaced by the owner's mark. On a record of 61,309 commits that judges 194 more cases, with no objection. |
| `overLimitWithHoldsOpen` replaced `overLimitInOwnHold`. | **Stricter in one way, looser in another.** It rightly demands that the write would fail with its holds open. But a limit at any fallback then excused the cause `over_limit`, which belongs to the wanted unit. A fallback now counts only if a need names no unit. The same record passes, and takes that excuse five times. The test beside it, for units outside a hold, still takes any fallback's limit, as it always has. |
| The simulation judges a resource with its attributes as one row. | **Stricter.** It is again the line of 0.3.1, and a mixture of two commits no longer passes. The new test in `state/attributes_test.go` only adds. |
| Three tests of receipts run in the stage `alone`. | **As strict.** Limits, workload and assertions are the same, and both patterns of `.ci/run` come from one variable, so none is left out. Other tests' load was never part of what they show. |
| Schemathesis allows `list-warnings` a 400. | **Needed, but looser.** JSON Schema can't say that a window ends after it starts, and six other lists have that exception. But no test would have seen a good parameter refused. One now sends nine good queries, and the empty window. |
| A test of holds waits for the voters' census before its cut. | **As strict.** It waits for what [the specification](../spec/holds.md#keepers) asks before a laptop covers, and changes no assertion. That condition is new in 0.4.0, and is in the changelog. |
| The test of power cuts backs up every voter. | **As strict.** Every node must still have the base, and the laptop must start from it. |
| `exchange/attributes_test.go` and `variants_test.go`. | The last edit is **stricter**: a free remark is refused again, as in 0.3.1. The one before was **looser**, since it left each row's attributes out of the comparison. They are now compared. |
| `torture` forces an election when a replacement leaves two offices waiting for camps. | **Looser at first,** in liveness alone. It forced if any camp had a fault, so a voter that wrongly went on waiting for a camp in reach would no longer have failed P7. It now forces only for a camp that the voter names and a fault holds, and asks again each time. That the two voters are spared for some 15 s costs nothing, since such runs stood still. |

Three later changes of `torture` were read too. Encoding an event before the record's lock is as strict, since its time is still taken under the lock. So is dropping idle connections after 5 s, which avoids a race of HTTP and excuses no answer.
But its README now suggests 300 writes a second for a run of 30 minutes, where it had 3,000. That is **a lighter workload**, so a clean run at 300 says nothing of the runs at 3,000 that have failed.

## The reading of those mends

Another reader, who wrote none of them, read the tightened judges and the remaining changes. All were as strict but one, which now is.

| change | verdict |
|-|-|
| The excuses for a `told` and for `over_limit` in `check` (9b357db7) | **Stricter.** Each new condition implies the old one. The old one looked only at a booking's first `told`, but one client sends them in turn, so no later one excuses more. No lie is gone, and one is new. |
| Imported attributes, and good queries for warnings (09b427d0) | **Stricter.** Every case still compares its rows and what was ignored. It now also compares each row's attributes, and demands none where the file has none. The queries only add. |
| The tests of lone replicas and of long lists (54756280) | **Stricter.** A list had to be whole 11 s after it last grew, and must now be whole at once while a rollback is possible. An invitation needs level 5 in place of upgraded voters, and a new test shows that with the real 0.3.1. The cost of a new key is still judged at level 5, as it was. Below that it grows with the list, as in 0.3.1. |
| The test of epochs (91c60cc6) | **Stricter about order, and looser in one point.** We made four faults in `session/line.go`, and the package's tests caught three. A session's first epoch could be 2, which the rules take for an earlier edit, and only the old test had pinned it. A new one does. |
| The 16 reproductions that back up after an archive | **As strict.** They differ from the originals by that call and its import alone. Two never demand that the base has come, nor did they before. We ran those, and both saw it come within their limits, while writes went on. Six others make an archive. Two of those wait for a base, but only under options that are off in the usual run. |
| The two reproductions of a stopped replica, now for 0.3.1 | **Stricter.** They first demand that the old replica has stopped. The one on covers then allows none at all, beside its old check. |

## A tester's finds

The tester wrote none of the product, read the last changes of behaviour, and tried them on real processes.

**One epoch for each request (91c60cc6) was a regression, and is taken back.** Every library draws a new `CLIENT` when it starts, and the guide says to go on from the saved session. A script sent what such a program sends:

| the saved session lacks | 0.3.1 | 91c60cc6 | now |
|-|-|-|-|
| three answered edits, in touch | the new edit stands | it is `superseded` | it stands |
| the same, in a dark camp | it stands | it is `superseded` | it stands |
| an edit whose answer was lost, and which commits last | it stands | it is undone | it stands |

From one token, "another `CLIENT`, then its own" and "its own, then another" look the same, so only one can be right. Programs move on to a new `CLIENT` at each start, and seldom go back to an old one. The page and the command line keep theirs.
[The fault that the change had mended](order-belongs-to-requests.md#a-lost-edit-superseded-a-later-one) is so a known issue again, with a test that is expected to fail.

**A voter that woke from a freeze could break a cover.** It read a dark camp's last heartbeat from its connection, and took that for fresh. So it left the hold dormant and committed a rival, though the camp had been giving covers. It is a race, probably with the link's timeout.
We had set out to break 288fe943, which passes on second-hand word. That only spreads the fault: a follower that was frozen for 26 s then misleads the primary. The mend ignores word that is read within 3 s of waking, which can only bring a hold into force sooner.

| | 0.3.1 | before 288fe943 | after it | mended |
|-|-|-|-|-|
| The only voter is frozen for 68 s: runs that lost the covered booking | 0 of 5, though it has the same line | | **2 of 5** | 0 of 6 |
| One of three is frozen for 26 s, and again: runs with the hold in force after 52 s, not 30 | | 0 of 1 | **2 of 3** | 0 of 3 |
| A follower is frozen, and the primary killed: runs that lost it | 0 of 1 | | 0 of 2 | |

These are few runs of a race, so the proof is `TestOldWordThatIsReadAfterAFreezeDoesNotPutAHoldOff`, which fails each time without the mend. We did not try a machine whose monotonic clock stands still while it is suspended.

Nothing else was found:

- **Beside 0.3.1.** Three runs each sent 306 amends at random to old and new replicas across a cut, in mixed batches and with declared retries. Each booking's last edit stood everywhere, no retry was a conflict, and the audit passed. One run had an old voter, and two had old relays for the new hint.
- **Receipts, the handover and revoking** got one short run each. Six urgent books behind 2,000 writes had the office's results. An erasure, a correction and overrides were worded rightly. `revoke` answered as before the change, but that run had no laptop's write for a hold, which is what was mended.
- **One old message contradicts itself.** An office says of a camp's laptop that it "has never met" it, and then that "it knows" it.
- **`torture`** ran for 90 s at 150 writes a second with both mends, seed 1313 and no drills, at a load of 400. It had no violation in 22,490 acknowledged writes and 51 faults. It excused 1.5% of them, and so proves nothing about P1.
- **Only read:** the timesheet's three changes, the rollback, the told gain and the warning of `fill`.

## The last reading of changed tests

| change | verdict |
|-|-|
| `TestOperationsGuide` and `a_bad_year.txt` (1077de49) | **As strict.** We compared every command, expected line and disaster with those that the old pages gave, and they are the same. So are the three repairs that it takes from the pages, and the trucks' commands. The test of each procedure only adds. As before, a repair whose comment is renamed would be skipped in silence. |
| The harness repeats `replicas --problems` | **As strict.** No page had typed it before, and the test of health has its own loop. |
| The words for a voter without a backup (6dd4016d) | **As strict.** Both tests demand the whole new phrase. |
| An earlier run's answer (e48f087a) | **Stricter.** It has sound credentials now, so only its stream can get it refused. |
| Crews at an empty site (14903ae0) | **As strict.** It draws as before wherever it did not panic, and adds a test. |
| The header of the test's voter (e9493071) | **As strict.** It mends the fixture, and changes no assertion. |
| `TestASteadyPageReadsOnlyTheChunksOfItsCommits` | **Stricter.** It counts the pages of the real scan, under the same limit. Its own constant of 16 pages in a chunk must follow the ledger's. |
| `TestTheShortCutAgreesOnDrawnResults`, `spill_test.go`, `TestLedgerAgreesWithAMap` | **As strict.** Seeds, sizes, limits and what is compared are the same. The ledger's test had never looked at the table of ids that it has dropped. |
| The packages that only compute (fb517765) | **As strict as before the split.** `schema` and the parts of `state` go from the race detector in CI to that of the sweep, where their code had been as part of `state`. None of them starts a goroutine. Every package keeps its plain and its long pass. |

`TestNewsThatGoesRoundTheVotersDoesNotPutAHoldOff` got two lines of set-up with the mend for a frozen voter. A second reader found that it needs them: without a recent look the voter would ignore the echo, and the test would pass whatever it did with that.

## A run of CI on the overloaded machine

A first `.ci/run` of 69f38c73 met a load of 400, and we stopped it after 20 minutes. The benchmarks' smoke tests, one browser test and one test of large plans had run out of time. Two failures were real, and both were the tests' own:

- `TestDemo` expected the story's times without their zone.
- `TestAPanicInReadingAPeerEndsOnlyItsLinkOrFile` showed a race in one run of 150. It replaces a field and then dials, and the race detector can't see that order, since links use raw system calls. The test now takes a lock that the link takes too, and passed 400 times.
