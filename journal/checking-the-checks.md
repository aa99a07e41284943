# Checking the checks

**Decision.** When a test or a checker is changed, somebody who did not write the change reads it, and asks whether it is as strict as before.
Where they can, they plant bugs under the old check and the new.

**Figure.** The first such reading found seven changes that had lost something. A later one found two more, of which one had hidden a regression. The [latest](#after-37e624f) found nine, and took back eight.

**We would undo** it if such readings stopped finding anything.

**What is gone.** These readings were of the first core. Its tests of ranges, fingerprints (*prints*), the prelude and inquiries went with it. Commit 3a356a2 is the last that has them.

## The first reader

Signatures, revocation and changes of the voters altered many existing tests and checkers. A reader who had written none of it went through
every such change from b218c9c to 8639f33, and asked whether the new check is as strict as the old.

## What had been lost

| change | what it lost | now (5abe279) |
|-|-|-|
| The simulation's writes got authors, and some revoke tokens | A long run soon revoked most tokens. In 300 seeds 43% of the commits were rejected unread, so their order didn't matter | An eighth of the tokens can be revoked: 8% of the commits. Bookings rose from 70,000 to 126,000 |
| The simulation put off all checks of commits while a block was being applied | Entries and digests of such a block went unchecked if the process crashed, or if the next block followed at once | Those are checked at every step again. Only the state's sum and prints wait, and `TestSeeds` demands that some do |
| `TestBadPeerEndsOnlyItsOwnConnection` was left as it was | Its write of nonsense was now refused for having no signature, before anybody read it | It also sends one that is well signed |
| `TestReplacedVotersNeverPassForFounders` went with the founders' seats | No real processes showed that two empty voters of three make no majority | `TestEmptyVotersMakeNoMajority`, with new keys and with the old ones |
| `TestAdministratorsWhoRevokeEachOther` got a setup that fixes the order, after it had failed | The test was wrong, as stamps promise no order of commit. But the other order went untested | A second test leaves the order open, and demands exactly one winner |
| `audit` allowed any cancel to be rejected, where history is truncated | A dispatcher's cancel could be lost unnoticed | Only a revocation may stop that |
| The roster was dropped from the messages of the wire's tests | Its round trip | Restored |

## What stands

- The limit on forgetful voters, in the simulation and in `internal/commit`, is the old one while the roster doesn't change.
- Forced votes are how a handover works; a forced pre-vote is still refused. A stranger's messages are ignored rather than refused, as it may be a new member,
  and the test checks that it is not followed. A lone empty voter stalls and says why, where it refused to start; it still founds nothing.
- A fresh key for each attack is stricter, since a shunned key would be hung up on whatever it sent. `--replace` is a new demand of the command.
- A crew's cancel of an unknown booking gets 200 by design, and the test checks that it does the owner no harm. The log's test now compares authors too.
  The 403 that left `TestRights` is in `TestCrewChangesOnlyItsOwnBookings`.
- A falling stamp no longer ends a link, on purpose, and `TestAnotherVersionOfAStreamHoldsNoOtherUp` covers it.
- The Spin model keeps every old case, with its old verdict. Torture only gained faults. Its judge and Schemathesis's exceptions are unchanged.

## Flakes

We repeated the tests of real processes, with and without the race detector, on 32 cores that other work kept at a load of about 100.

**Damage took up to a minute to find.** `TestDamagedHistoryIsFetchedAgain` took from 7 to 61 s, and each of its waits may take 60. When a block fails its checksum, Pebble
computes that 300,000 times more in search of a flipped bit. We had known this, and borne it. The store now checks large blocks as they are read, and twelve runs took 6.5 to 8.2 s.
Cutting ranges into small values would have needed no knowledge of Pebble's format, but a change of ours; that was weighed and not built.
One earlier failure, whose output was lost, had this test's cluster. It may have been this.

**One election too many.** `TestBadPeerEndsOnlyItsOwnConnection` failed once, under the race detector. All voters lost touch at once, and the test's own attacks paused
for the same 1.6 s. So the test's process had stopped, which also runs the links of every parallel test. We suspect, and have not shown, that the collector was waiting for another test's large copy.
The test now runs alone, with the same demands.

**A crash before the sync.** `TestStolenLaptopBlocksNoOtherStream` failed once in twelve runs. It killed a server just after that had shown its first commits, and then wanted reads from it in a camp
that was cut off. By elimination, the server had come back empty. Nothing promises otherwise: it begins that sync at once, but doesn't wait for it. This test and one in `restart_test.go` now wait until the commits are saved,
and `TestLoneBlockIsSyncedAtOnce` demands the prompt sync that they had relied on.

**A wrong alarm.** Simulation seed 7301746 reported a broken P1. A crew had by chance sent an administrator's very request under its id. That is a retry, by design,
but the check compared authors too. It now compares the requests, and the seed passes unchanged.

`TestIdleLinkIsQuietAfterTenThousandRestarts` is simulated, so it can't flake: it spends 8,181 of its 10,000 bytes every time. Schemathesis drew a new seed in each run, and in CI now takes it from the commit.

In all the end-to-end suite ran 28 times, 10 of them under the race detector, and only those two runs failed. The simulation ran 21,000 fresh seeds, with that one alarm.
`.ci/run` with an empty build cache takes 81 minutes of CPU time, and took 9 minutes on that busy machine.

## A second reader

Somebody who had written none of the changes above then read them, from 9f800f4 to 8a3806f.

- **Seed 7301746: the checker was wrong.** Fingerprints leave the author out. The new check still fails from the first seed if a replica takes a different write for a retry.
  The other changes to the simulation's checks, to `audit` and to the wire's tests lose nothing. But the simulation's authors name no replica, so it can't see that only a replica's own tentative copy may answer a retry.
- **The two tests that killed a replica before its sync were wrong**, as P1 covers only acknowledged writes. `TestLoneBlockIsSyncedAtOnce` fails if that sync is put off.
- **`TestBadPeerEndsOnlyItsOwnConnection` demands what it did, but under less load.** That the test was at fault is likely, not shown: its attacks wait for their victim, so a stalled voter would have paused them too.
- **A fixed seed for Schemathesis was a loss**, since CI would have drawn the same requests for ever. Each commit now has its own.
- **Starting from one packet after a cut is what TCP does** after a timeout (RFC 5681). The emulator then grows faster than TCP, doubling in half a round trip, which flatters a surviving connection's time but no count of bytes.
  [The account of it](resuming.md) is fair. Mind its caveat: what a sender puts into a dead link, beyond what was in the air, is not counted, and would take two drops well over 10%.

Another reader took c24d18e, after which a write may be answered `conflict`.

- **Both checkers had become stricter for other answers, but let that one off.** Torture's judge passed four wrong answers that it used to refuse, such as a conflict that was final before an earlier commit had been sent, and the simulation any tentative conflict under a reused id. Both check these again, and the four are tests.
- **The simulation hardly gets there:** 300 seeds gave six tentative conflicts and no final one, and missed a planted bug that kept them all tentative. It also excused a replica without prints, which [did give a rival's result](fault-runs.md#the-check-again-with-signatures); 2608435 ended both.

The history judge's side of b107956 had a second reader too: it keeps every earlier refusal of a `conflict` answer, and adds more.

## The thief and the prelude

A reader who had written none of them took the changes from bb040d9 to 19a6b1d.

| change | what it lost | now |
|-|-|-|
| With a thief, a write may commit before one that its origin held, if that has a stamp over 2^62 | The excuse held without a thief too, where such a stamp could only be a bug's | It needs a thief |
| A laptop under the thief may lag | It was also let off an alarm, a client left waiting, and a neighbour that is ahead | None of these is excused |
| The stolen laptop was no longer cloned, after a false alarm | A copy of its folder in honest hands, as when [it turns up](../docs/emergencies.md#lost-laptop) | It is cloned, and what it held counts as relayed by him |
| `FuzzPrefetch` compares two states, as `Prefetch` now gives ids their keys | That it changes nothing before `Apply` | The sum, and whether the id is known, are compared then too |
| A write with a garbled session gets 200, as the API promises | The status alone says little | The write is read back under the new token |

**The false alarm was one.** With two clones of the stolen laptop forced into each of 400 seeds, 5 broke the order between writes. With what the copy held counted as relayed, none did.

**Our first rule for lagging was stricter than the product.** It excused nobody with a link to any honest replica that was ahead, as security.md then said, and seed 391 of 1,200 failed. The thief's rumours had a laptop dial
other camps again and again. It heard there of 30 commits that it lacked, but dropped each link as surplus within a round trip, for 130 s. Without the rumours it would have had no such link, and been as far behind.
So for a while only neighbours counted (see below). Under these checks 2,000 seeds with a thief passed.

**The benchmarks measure what they did.** The link emulator and the workload are unchanged. A prelude is dialed through the site's proxy, so it pays for its own handshake and shares the
uplink's rate and delay. `TestLongAbsenceEndsWithAPrelude` now demands that its bytes are counted. In the simulation a prelude goes on the link, at its cue,
so one that is lost or late by itself is tested only in `internal/peer`.

**A second reader took that in turn.** Seeds without a thief are checked as strictly as at bb040d9. With one, a single excuse is new: once his laptop is cloned, no write that he had been sent
need follow what its origin held, whether or not he left a gap. That touched 7 of the first 300 seeds, and up to a quarter of a seed's writes. Seed 391 still failed under the first rule for lagging:
the product had not been changed, and the promise had been narrowed.

**So the first rule is back, and the product is fixed.** Two tries at keeping such a link did nothing, because we had misread the trace: it was the other camps that dialed, misled by rumours, and they hung up at the laptop's Hello.
But it had had theirs. It now remembers the highest commit in any server's Hello, and discredits a hub that claims a way to the primary and doesn't bring that (`hubDefaults`). Seed 391 settles in 75 s.
A reader of that fix found that one false Hello would discredit honest hubs until a restart, and that a full disk was no excuse. Both are mended.

Two new tests of real processes raced with time:

- `TestHonestWriteGetsRoundARelayThatHasItFromAStolenVoter` was another crash before the sync. With the camp's syncs of history slowed by 1.5 s it failed. It now waits until the commits are saved, and passes so.
- `TestLongAbsenceEndsWithAPrelude` gives the prelude one round trip in which to begin. We made that 1 s, and put it back to 600 ms, since the longer one would pass a prelude that is too late for `geo`. It fails if preludes are switched off, go round the uplink, or get a wrong key.

## A log that passed too quickly

The independent check once [lost part of a truncating log](fault-runs.md#after-the-last-fixes). Had the replicas skipped entries, or dropped them early? We repeated that moment on a busy machine: five voters
with `--keep-log 6000`, three killed, a backlog at the other two, and the three started again. The check's follower, which asked one voter after another and paused 40 ms after each, ran beside a new one.

| backlog | load on 32 cores, at the end | rounds | in which the old follower lost entries | and the new one |
|-|-|-|-|-|
| 8,000, as in that run | 139 | 20 | 7 | 0 |
| 14,000 | 200 | 25 | 21 | 2 |
| 16,000 | 54 | 25 | 23 | 0 |

**The fault was the check's.** No page had a gap, replicas agreed on each entry that several served, and every 410 was for a commit that `/v1/status` gave as truncated. But such a backlog commits so fast that its first entries
can be read at a voter for 160 ms at most, and often for under 40. We also sampled the voters' status every 2 ms. In the second row, one sample of 51,488 showed a voter that had dropped any of the cluster's last 6,000 writes.
It had dropped them to the end of a range, which is what a replica that falls behind its peer's truncation is sent.

The new follower has a process for each of the nine replicas. Each asks every 10 ms for the first commits that none has fetched, and leaves the parsing until the run is over. It also makes the three checks above, which the old one did not.
Two more processes for each voter, asking 3,000 and 6,000 commits ahead, ran beside it in the third row. Neither way lost anything, so they were not kept. A voter that keeps everything would be a sure witness, but would change what is tested.
So a follower can still lose, and the check then fails. A client that needs every write should keep `--keep-log` well above the largest backlog.

## Two tests that need a fair machine

Is it the product's fault that two tests in `hostile_test.go` see an election on a starved machine? We stopped processes of a lab with three voters, five times for each cell, and counted the times that the primary changed.

| stopped for | 0.3 s | 0.6 s | 2 s |
|-|-|-|-|
| one follower | 0 | 0 | 0 |
| all voters and the links | 0 | 0 | 0 |
| both followers | 0 | 1 | 5 |
| the links | 0 | 1 | 5 |
| the primary | 0 | 5 | 5 |

We had written that holding up any voter would do it, and that was wrong. The last three rows can't be told from a real failure, so only a longer timeout would mend them, and every takeover after a silence would pay for that.

The slow case compiles 3,000 conditions of 500 bytes, at about 3 ms each: at the camp to validate them, and then at the primary. On two cores of a busy machine it took 58 s, and passed.
Compiling is spread over the library's parser (two fifths), type checker and planner. Its newer parser is not offered through its `cel` package. We changed neither the product nor the tests.

## After ba85edf

A reader who had written none of them took the changes to tests since ba85edf, and the new follower. Most were judged by planting bugs under the old check and the new.

| change | verdict |
|-|-|
| The follower reads all nine replicas | **It had lost something.** Against stand-in servers with 7 planted bugs the old one caught all, and the new one missed two: voters whose `/v1/log` fails, or stops short, since the camps filled in. The log must now come from the voters again, and the camps are only compared with them. It catches all 7, and the storm passed with it |
| `TestFollowersNeverTouchTheDiskAndNothingPilesUp` no longer counted the cache | **That hid a regression.** The store held up to 28,160 entries, where the test allows 12,288. It counts the cache again, and the store is fixed |
| The tests of parked writes let time pass in ticks, and `Bogus` is asked while in touch | As strict. Of 6 planted bugs both versions catch the same 5 |
| The tests of rebases share a setup; an inquiry's answer has a type of its own | As strict: each catches its planted bug |
| In the simulation only a voter answers an inquiry, and a failure is reported | By reading: it follows the shell more closely, and no check changed |
| A spoilt prelude may deliver the pieces before the bad one | By reading: the three old cases remain, with five more, and each states how many pieces may pass |

Searches that a move no longer reruns agreed with plain execution over 12,000 seeds. Of 5 bugs planted there the tests missed two, both near the budget of work. One is now caught. The margin for resources that a search has passed over is still untested.

## After 37e624f

A reader who had written none of them took the changes to tests and checkers since 37e624f, and the eight corrections that the independent check made to its own judge.
Each planted bug ran under the old check and the new, for 60 seeds.

| change | what it let through | now |
|-|-|-|
| A base had to keep only the changes that name a slot in open time | A base that forgets that a `pending` book for open time was rejected (P9). That planted bug failed no seed | It must keep every change that the whole log lists in open time, and the bug fails 52 |
| A replica with a base could answer "archived" for nearly any id above its last commit | That answer for a write that it holds, or has given to that crew as committed (P5). The planted bug failed no seed | Both are refused, and it fails 3 |
| A view could lack a result that it had given early, if an archive might have taken it | A view that denies that write | The view must say that it may have forgotten it |
| The model gave up on a booking that was amended after a `pending` word, or a failed cancel, of unknown order | Silence about that booking, for good (P9). The planted bug failed no seed | The change must be listed, and it fails 1 |
| The model gave up on a booking after some repeated cancels, even if both copies had the same answer | Any list for it, though a planted bug was still caught under both | A duplicate with the same answer excuses nothing |
| A `superseded` write without `after` could be of any numbered session, since `/v1/results` doesn't say | The same from a full log, where it is known to be of none | Only torture's judge has that excuse, and it also goes by the order sent |
| The independent judge took any booking that was gone for its owner's doing, once that had sent a cancel | An amend that was answered `booked` after the cancel, and was lost untold. One old record had two, both of kinds that [have been mended](bugs/README.md) | A later amend with slots ends the excuse |
| That judge let any later change of the author explain `superseded`, and let a resource go back after any early result | A write superseded by another session that never named it; a view without the very move that it had given as final | The change must name the write, and the resource must show the move. Two old records pass both |
| A fence no longer stops a higher counter of its own `CLIENT`, and two tests' ids were renamed to suit | A client that counts out of order can undo its last word | **This stands.** The rule is what saves a retry, and [spec/limits.md](../spec/limits.md) now has the limit |

The product passed the stricter simulation unchanged. The other changes lose nothing. Torture waits longer for a cluster to settle, but still failed it at 60 s ([until later](#p7-and-the-size-of-a-backlog)), and the three words for `same_site` allow the same histories as the one.
The model also took 18 digits for a counter, where the API says 11.

**One demand of ours went too far.** We also asked that a crew whose book for open time is `pending` be told at a replica with a base. Seeds 47 and 92 of `--owners --seasons` failed: a dispatcher had moved the booking into time that was then archived.
P9 is about live bookings, so we withdrew that demand, and the first row covers the rejected ones. Such a crew hears nothing there, and must ask a voter.

**One alarm was the model's.** Seed 104 of `--seasons --thief` failed with and without these changes. A crew's book and its cancel were both answered `rejected` and both took effect, with a dispatcher's amend in between. The product lists that booking as cancelled,
rightly, as the crew may have waited for the book's result. The model allowed such a change only with the cause `edited`, and now also after such a cancel.

## P7 and the size of a backlog

A 30-minute run of `torture` (seed 1401) failed P7: it settled in 130.6 s. The check was then changed to allow 60 s up to a backlog that takes the link 48 s, and the link's time for any excess.
A reader who had not written that change judged it. **The old check was wrong, but the new one was not as strict, and is now tightened.**

**Why the old one was wrong.** P7 is promised only up to a backlog in bytes, and this run's was nearly three times that. When the faults ended, five of the six camp replicas were in one camp, and 732,000 writes had yet to commit.

| were the 129 s needed? | |
|-|-|
| Up from that camp, and from the other | 32.3 MB, and about 1 MB. So the camps did not both send the backlog |
| Links that carried it | One, of 31.0 MB, which never broke. The voters' commits rose in every sample |
| Duplicates among those commits | 8,138, or 1% |
| Bytes a write, from both camps | 46, of which 5 are notes that don't compress |
| An eighth of those writes and their answers as JSON, under `xz` in pieces of 4,096 | 26 bytes a write, without stamps, sessions or signatures. Even that would take the link 77 s |

We found no sign of sending twice. We have not shown that 46 bytes is the least: the benchmark's plainer writes take about 10, and nobody has accounted for the difference byte by byte.

| what the new check let through | now |
|-|-|
| It believed up to 128 bytes an entry. A product that sent 250,000 writes nearly three times would have had 140 s for a backlog within the promise | 48 bytes up and 32 down, where this run took 46 and 28 |
| Each camp could claim the whole backlog, so both could send the same writes | The camps share one allowance, and any excess counts against each |
| The way down was allowed all that the emptiest replica lacked, so one wiped or silent laptop made that the whole log | Only what no replica of that camp had |
| The backlog was counted from what the voters said at that moment, which is too low just after they restart | From the highest commit ever reported |
| Asking them put off the start of the 60 s, by up to 2 s | The meter asks nobody |
| The 48 s were in no document, though the check called them published | [spec/limits.md](../spec/limits.md) has them |

A stall sends nothing, and so buys nothing. By its logs the run above passes the tighter check too, with a limit of 141 s. It was not run again, and **it says nothing about the 60 s**. The 15-minute run does: 48.0 s of link, settled in 50.5.
The 48 s come from that one run. They are more than the documents had claimed, so they excuse nothing that was promised.

Two weaknesses remain. A product that uploads badly while the faults last leaves a larger backlog, and is given time for it. The drills and `settle`, whose backlogs are fixed, must catch that.
And the 48 bytes fit today's load. If that grows heavier, a run beyond the promise may fail unjustly.

**The model's allowance after a rejected cancel** (above) stands: [changes.md](../spec/changes.md) asks for that listing, and it excuses no silence. It applied after any edit by another, even a rejected one. It now needs an amend that took effect.

## A model that never heard of duplicates

A 30-minute `torture` run at f4b4bf0 called an amend wrongly `booked`. Its session had sent an earlier amend again after it, and the first copy of that had since committed as a duplicate, which [lifts the retry's fence](unanswered-copies.md).
The model knew that rule, but the history checker never passed it a duplicate. It now does (6386b32). A second person checked the record and the change, and found it as strict for all that the documents promise.
It newly accepts one history, with ids that have no counter and two retries at three replicas, which is a stated limit. The change has no test of its own.

## Three tests that failed after the fixes of 74392d7's bugs

- `TestDamagedHistoryIsFetchedAgain` failed once because the laptop gave all its history rightly, and never met the damage. That did not recur in 164 runs. Listings showed that the store writes its first tables just when the test flips their bits, so we infer that they were still empty. The test now waits until they hold 2 MiB.
- `TestNoCommandGoesBackOnWhatWatchHasTold` expected one line for each amend, but even a voter shows one as tentative for a moment. It now allows that line, and demands the final one.
- `bench.TestSmoke/holds` took a retry that was answered `pending` for one that records nothing. With [a voucher](bugs/cover-lost-to-its-own-retry.md) it records the covered answer, and the check now knows that.

## After c01a369

A reader who had written none of them took these changes. The verdicts are by reading, but for the last row. **One excused too much, and has been mended. One follows a narrowed promise.**

**The model gave up on too much after a late cancel.** At c01a369 it took such a cancel for the owner's last word, which [changes.md](../spec/changes.md#limits) does not promise if the owner has spoken since.
The mend of marks-4 made the booking `doubtful` for good, so the model also accepted silence about it, even after a later divert, and P9 forbids that. Commit 9b3a3cac put `spokenSince` in its place, and a third reader took that.

- It is stricter than its parent in every case, and it judges silence just as c01a369 did.
- It is looser than c01a369 about a change that is listed, rightly. That may be needless, or have the `was` and the kind of either word, since the limits allow both. Its owner, slots and labels are still checked.
- But that excuse lasted for good, though the owner's next `seen` settles what it knows. It now ends there.
- The model still doesn't demand a change where the late cancel took effect and the owner's later amend, which left no fence, was answered with slots. Nor did c01a369. `booking.TestEveryOrderOfCommitTellsTheOwner` demands it of one session.

**A write may now pass an urgent one that waits.** `mayPassUrgent` in the simulation and `mayWait` in torture's judge are stricter than when they were first written, but c01a369 had neither excuse.
It promised that what a write's origin had seen commits first, unless that later write is urgent or sites take turns. The [mend of last-1](bugs/urgent-book-passes-a-cancel-that-its-camp-cannot-place.md) gave up some of that, and the limits say so.
Neither excuse checks that the urgent write needed to wait. `mayWait` also guards only the booking that the passing write names, not its slot, and only against that site's last urgent write of the session.

| change | verdict |
|-|-|
| `checkRequest` lets a voter lack a hash for a while | Looser, rightly. The limits already said that commits which come back from a camp may lack their hashes. A wrong hash or result still fails at once, and a missing hash at the end |
| The order checks pass over a write that lacks its rights, and count a thief's twin as freeing a slot | Looser, rightly. The first is rejected in any order, so nothing depends on it, and the order between writes ends at a thief |
| A repeated cover is known by its id and hash | Looser, rightly. That is what makes a retry the same write under P2, at any replica |
| `mayPass` also guards others' changes, diverts and the slot that was shown | Stricter, but for the rights above |
| Two cases in `booking` want a change where they wanted none | As strict, and right. Their marks were read without the amend, and such a mark is ignored |
| `TestOldCampServerPassesOnWhatItCannotRead` waits for `to_send` in place of `tentative` | Looser, rightly. A replica that is too old is outside P7, and a write stays tentative at the commit where it stopped. The test now also demands every commit, and the carried file must still hold just 102 new writes |
| `TestOtherSitesPassACostlyBatchAndItsOwnSiteDoesNot` runs alone, at the highest priority | Its checks, limits and load are the same, and it injects no fault. But this does change its timing, to keep elections out. That is right, since the order between writes binds only what an origin had seen, and the neighbour need not have seen the batch. That an election caused the one failure is inferred |
| Torture's crews write only level 1 under `--from` | As strict for every run that there was. The new runs say nothing of holds, `keep` or the list of changes, even after the level is raised |
| The test of power cuts skips beside an old strace, and its disk invents no file for a plain open | As strict wherever it could run before, since only `O_CREAT` makes a file. A skip is silent in CI |
| `checkDescribed` is new, and `tailOf` needs no base | Stricter. The second only words a failure |
| `TestPartsOfACampTakeTheSameCoveredSlot` demands the breach `same_site`, in place of the sweep with holds | As strict. The sweep had to meet it once, and the script must at every run, under the same checks. It fails with a wrong cause planted. The sweep still judges that breach, but met it in none of 1,100 seeds, so it is hardly tried among other faults |

## Summaries, early edits, urgent writes and leaps

A reader who had written none of them took the checks that f823822e, e6872ae3, 53a85f28 and 554e2267 changed. The verdicts are by reading.

| change | verdict |
|-|-|
| `TestASegmentIsStoredOnceAsItCame` and `TestFollowersNeverTouchTheDiskAndNothingPilesUp` count a summary for each segment | As strict. Both counts are still exact, and the second now also forbids a search near the end to touch the disk |
| `TestAnyLostOrChangedKeyIsDamage` lets a summary be lost | As strict. Every key that there was must still be missed, and a summary that is empty, changed or nonsense must be damage. A lost one only makes a search read its segment, which another test compares with a plain scan |
| `readHistory` and `FuzzStoredPair` also search | Stricter. The search comes after the replay and the reads, and reads no old key that they don't, so it can't cover for them |
| Four tests in `state` expect a final booking without the rival's name | As strict, and right. The tentative booking that they had demanded was itself a bug |
| `TestAnEarlyEditIsFinalAndHasNoRivalsLabels` is new | It finds no fault with a booking that is missing, and so let [xlate-1](bugs/an-early-cancel-undid-a-final-booking.md) through. A second test now demands that booking |
| `mayPassUrgent` lets a stranger's edit pass, and a book of a slot that the waiting write would fail to leave | Looser, rightly, and the limits say so. The first changes no booking in either order. The second would not get its slot if the wait ended, and the check asks the rules whether that is so |
| `TestSnapshotWithLaterTermsThatARestoreHasPassedOverLosesNoCommit` has moved to `lineage_test.go` | Stricter. It keeps its three seeds and its check, runs each also idle, which had been the expected failure, and wants every voter to name the contradiction |
| A simulated voter of 0.1.0 withholds no entries, and `restored.pml` has such voters | Stricter, since that release doesn't. The model's old cases keep their verdicts in `check.sh` |
| `passed.pml` is new | It puts a voter back only once another has caught up, and has no voter of 0.1.0. So it says nothing of a snapshot that returns while all the others still count as restored |

## Presumed holds, and vouchers that are passed on

A reader who had written neither took the checks of [disk-19](bugs/a-camp-shows-its-covered-booking-lost.md) and [rules-8](bugs/cover-lost-to-its-own-retry.md). **One was looser than it had to be, and the seeds hardly reach either mend.**
In 1,020 seeds with holds, 20 views presumed a hold, and no voucher was redeemed. So `bayou.TestCampsThatPresumeHoldsAgreeInAnyOrderOfDelivery` and `e2e.TestVouchersThatArePassedOnOutlastARestartAndAFailover` now aim at them.

| change | verdict |
|-|-|
| The plain replay presumes the holds that the view does | Looser. It took the view's word, and asked only that some waiting write had that cover. So a presumption that was needless, or left over from the order of arrival, passed. `checkPresumptions` now holds a view that is up to date, and has no receipts, to a new replay |
| `checkCoverIsShown` is new | Stricter. It overlooked a cover that was lost to an outage, and no longer does |
| The ledger redeems a voucher with the product's own rule | As strict as for any result. It fails if no replica gave that request that cover, and the model judges the logged write against what was sent. It would not notice a good voucher that was left unredeemed; the tests of rules-8 do |
| `checkRequest` lets a replica that is no voter keep the body as it was signed | Looser, rightly. It allows that one body, with the same hash, and only voters serve bodies in the log |
| The tests of disk-19 moved to `bayou` | A little looser. The other site's write now records no answer. If it was shown the covered slot, the booking stays but is no longer called covered, as [the API](../spec/holds.md) says |
| `agreeButForCover` also passes over the effect `Contest` | Made by that reader, for [xcovers-5](bugs/a-presumption-freed-a-taken-slot-for-a-cover.md). Like the other three it is only a forecast, which plain tables don't keep |

By reading, neither the independent check nor torture's judge objects to a redeemed write. Both compare the request and its author, which don't change, and both already met retries that are logged with the site and the answer of their covered copy.

Another reader took that last row. **`agreeButForCover` is as strict as before.** No result had the effect `Contest` until then, and it is taken out of the tentative result alone, so one in a final result would still be found. Outcomes, slots and all other effects are compared as they were.
But nothing in the simulation says whether a `Contest` is right. Only the test of xcovers-5 does.

That reader found no fault in xcovers-6 by reading, and one limit of xcovers-5 by trying. A presumption can push one write onto a slot outside the hold, so that a second write fails there before it gets to its need inside the hold. That need's slot is not contested, and gets a cover.
If both writes committed while the hold was dormant, that cover breaks as `gap`. A late write that takes the outside slot does the same with no presumption at all, so this is the documented exception, and was left.

## Second seens, and seens that lose their ids

A reader who had written none of them took the checks that e6872ae3, 3a1e6744, 5fe2256d, e8cb5ca0 and 0a564b3b changed. **None excuses a change that goes untold, and none had to be tightened.** But no check had met [wave-1](bugs/a-seen-that-lost-its-id-told-nothing.md).

| change | verdict |
|-|-|
| `checkAgainstWholeLog` allows `archived` where a waiting mark or its notice names a forgotten write | Looser, rightly, since only a voter knows that order, and [the guide](../spec/changes.md#after-an-archive) says so. The camp must still list all that a voter does, with the right slots in `now`, and the excuse ends when the `seen` commits. It is a little wider than the rules need, as it doesn't ask whether the order matters |
| The model allows any listing of a booking after a `seen` of it has lost its id | Looser, rightly. Its owner, slots and labels are still checked, silence is judged as before, and the owner's next `seen` ends it. The model doesn't demand that listing; the simulation's check of owners and two tests in `booking` do |
| `spokenSince` ends with the owner's next `seen` | Stricter. An applied cancel keeps it, as it must, and nothing else has changed |
| Four tests in `state` expect a final booking without the rival's name | As strict, and right, as the last reader found. Each still compares the owner exactly. Two have gained the `TellOwner` that a real result of somebody else's cancel has |
| `TestAnEarlyCancelMakesADuplicatesBookingFinal` resets its view | As strict, and nearer to what a replay does |

By reading, the independent check objects to none of the changes that are now listed needlessly. It calls one needless only if nothing but the book has happened, or if the owner has acknowledged a final change and nothing has been sent since.
Such a mark names the notice's own last word, and so meets none of the new doubts. Its crews lose no id of a `seen`.
We also tried 3,000 random logs with early results, edits that had lost their ids, and every choice of what a camp has. No row was final that no commit had left so.
A final booking turned tentative without a waiting edit only where a later result said that it had ended, which [the guide](../spec/changes.md#the-list) allows.

## Whose write committed, and stale covers

Somebody who had written neither change read these two.

| change | verdict |
|-|-|
| Torture's `findWinner` asks which replica accepted the entry | Stricter. It chooses among the same writes as before, and only where it used to guess. Where a copy went unanswered it still guesses the first |
| Both judges object to a stale answer that is covered | Stricter. Each adds one objection and takes none away |

## The first commits after a restore

Somebody who had not written the mend of [voters-11](bugs/the-first-commits-after-a-restore-could-be-undone.md) read its changes to the checks.

| change | verdict |
|-|-|
| `passed.pml` puts snapshots back from the first election on | Stricter. Every earlier moment is still among them |
| Its assertion lets an entry that was never applied be overruled | Weaker in form, but it gives up no run that was checked before. With the old assertion added, and snapshots put back only as late as before, the new rules are safe too (2 elections, 2 entries, 2 restarts; 1,076,276 states) |
| `VOUCHING` and `SECOND` take the place of `SAVING` | Each shows a rule of its own to be needed. The model still saves as before, but no case shows any more that `leapSaved` is needed |
| The simulated voters of 0.1.0 ignore lineages | Stricter, since they protect the others less. They still make and await the second entry, and still doubt a leader's entries, which the release doesn't. So they prove nothing about a primary of 0.1.0 in an idle group |

No commit reaches a client or a camp from an entry that was never applied. Receipts, early results and anti-entropy come from the history, which a proposal enters only through `Apply`.
A primary drafts nothing and sends no beacon until it has applied an entry of its term, and `Overtaken` only adds hashes to commits that are there.
Two things lie outside the model. A roster counts once it is committed, applied or not. And a follower of 0.1.0 doesn't wait for the second entry, so only [its term](bugs/a-voter-of-a-release-vouched-for-no-leap.md) stands for what it has applied.

We looked for a wait that never ends. Groups of one, three and five, idle or busy, with learners, changes of voters, and restarts or cuts between the two entries, all went on in 450 runs.
`TestIdleGroupGoesOnAfterFaultsBetweenTheFirstEntriesOfARestore` keeps some of them. Beside 0.1.0 we found [a fork](bugs/a-voter-of-a-release-vouched-for-no-leap.md) and [a stall](bugs/a-sound-voter-of-a-release-was-taken-for-passed-over.md).

## The cost of a new link

`sim.TestIdleLinkIsQuietAfterTenThousandRestarts` allowed a camp server's restart 10,000 bytes, to show that a link doesn't name dead streams. It began to fail at afa039e9, which changed only the booking rules, with 13,034.
We first blamed a second link, and set a limit for each. A second reader showed that there are always two, so that this had only raised the limit, and we undid it.
Then we blamed the server's overlapping dials, and allowed 3,000 bytes and 1,200 for each connection. That was looser too, beyond five connections, and the failing run made ten. The commit before it had broken the old limit in 4 of 36 restarts.
The test had been right. Eight of the ten connections were the laptops', and six of those came of [a bug](bugs/a-servers-restart-sent-every-laptop-to-the-voters.md), which is mended. The test has its limit of 10,000 bytes again, and the limit for each connection beside it. Its seed and its load are as they were.

## The model of what an owner knows

A second reader compared the model with that of afa039e9, in [the same stories](simulation.md#the-model-against-its-older-self) and in some without counters, by every listing that each accepts. It was looser in three ways, and `model.TestWhatMustBeListedIsHeldToItsCauseAndItsWas` has a story of each.
It took any cause for another's edit that restores the slots, and now demands `edited` again. It took two values of `was` though the `seen` came before the amend, and now takes one. And it gave up after some retries, where it now demands a listing.

In the 761,112 short stories it now accepts no listing and no silence that the old model refused, wherever that agreed with the product. The 152 reversed verdicts stand. In 72 the owner believes other slots, and in 72 the guide demands that an amend with a lower counter end no change. In 8 the listing is right for an owner that has waited for a commit.

**It is still not as strict in every case.** Of the 431,485 stories with two `CLIENT`s, five demand a listing but take any `was`. In three it demands nothing, where the old model wanted a listing that the guide doesn't. In one it wants silence after a retried cancel, where the old model and the product list, and the guide allows either.
Without counters, two stories with a retried cancel want another `was` than both of those give. If a `seen` from another device commits between an amend and a late rejected cancel, two values of `was` pass. Nothing orders that `seen` and the cancel, and each value alone raised false alarms. None of this excuses silence about a booking that the old model rightly wanted listed. The new false alarms remain, and a rare seed could raise one.

We planted nine bugs in `tell.go`, and had both models judge the same 40 seeds with `--owners --restless`. Five were caught, and the new model objected to every booking that the old one did, and to two more. Neither caught the other four in those seeds. In 60,000 drawn stories each of the four added more objections of the new model than of the old.

The guide's new sentence, that an edit which is rejected as it was answered doesn't count, weakens no promise. Such an edit changes nothing and teaches nothing, and the rules passed over it at afa039e9 too. In no story whose order we could tell was an owner left with a wrong belief and no listing.

## The tests that were changed for the rules of 0.3.0

A reader who had written none of them compared the tests of `replica`, `api`, `commit`, `node` and `lab/e2e` with those of 172bb3d7. Most that had gone ran release 0.1.0 beside today's, or tested fences, vouchers and the urgent wait. **Two had gone with a guard that was still needed,** and both failed when they were put back:

- **No result of level 1 may be shown ahead of the log.** The cluster is always at level 3 now, so the test of the level looked dead. But an upgraded camp can still be sent the receipt of an old commit. The guard now goes by the result, so such a camp still gets its new results early.
- **A pending express copy must not pass a copy that was answered.** A ticket makes copies alike, but the ticket of a `pending` answer from elsewhere outranks the copy at hand.

Two more had become looser. One allowed any number of express copies, and one would have passed if its proxy had never cut a request off. These changes were right:

| Change | Why it holds |
|-|-|
| Two tests of receipts send `keep: false` | The camp lacks the booking, and with `keep` its refusal would stand. |
| The test of no cover sends 100 writes after the first copy | With its ticket the retry is refused as that copy was, which another test now demands. |
| The thief's program declares a retry | Its own replica would refuse the write, and the test is of the primary. |
| A damaged label that reads as format 6 opens | It must then be replaced by the sound one, byte for byte. |
| Two dark camps answer one write | It now demands the very result and change, at every replica. |
| A fork need not end the link with an error | The link must be out of use and the log unchanged, in five more cases. |

Nothing replaces the test that upgraded from an earlier release under load, since the voters now go together. The upgrade is tested on stopped and killed homes, and with a camp that books meanwhile.
