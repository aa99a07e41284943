# The independent check is kept

Two earlier checks were written from the documents alone, run, and never saved. The third is in [`check`](../check/README.md), with [its list of promises](../check/PROMISES.md).

[Aimed scenes](aimed-scenes.md) has the latest runs, and what is open.

**At 74392d7 it failed all of its 19 runs,** of 3 to 5 minutes each, with three voters and with five. Six lines failed in most of them, for the bugs history-1 to history-6. In two runs history-6 also ended a wait early, which fails line "46, 47". All else that it judges held, and the replicas settled within seconds.
Random histories are not enough, though: aimed tests broke many of the promises that held here.

Its first 12 runs also raised false alarms. Each was traced in the record, and the check was corrected:

- It read the log's `next` as a string, and asked a search with no wanted resource for a `cause`.
- It held changes in archived time to the promise for live bookings, and counted history-4 a second time.
- It compared the log's `shown` with the answer `conflict`, and with a later answer after `pending`.
- It left a contested id out of its state when the voters had dropped the body.
- It took a connection that a paused replica closed on waking for a refused write.

A run whose clients sent no session tokens failed promises 7, 8 and 18, as it should, and one whose camps were never healed failed 10.

The self-test first planted its lies in a stored record of 1.6 MB, which had been cleaned by hand. It now makes its own, or takes one that was kept. For a while it let that record fail, and tried each lie in five places. That was looser, and a second reader put back both rules: the record must pass, and each lie has one place.
The judge has since become stricter. It excuses no `unfounded` cover, and no retry within the site that had its token. Some of its streams are plain ones, which must give no result early and no token in an id.

## After the fixes

Somebody who had written no fix ran it at a0dc8fd, on new seeds and beside other work. The product's code has not changed since. The first four runs used the judge as it was at 74392d7, and the last the stricter one in `check`.

| seed | voters | commits | faults | violations |
|-|-|-|-|-|
| 771301 | 3 | 71,667 | 73 | none |
| 771302 | 5 | 69,450 | 82 | none |
| 771303 | 3 | 62,838 | 78 | **1 of "15, 16", and 6 of "21 ... before an archive"** |
| 771304 | 5 | 72,512 | 75 | none |
| 771305 | 3 | 77,457 | 79 | **6 of "21 ... before an archive"** |

All settled within 2 s. None reached "17 ... the answer to a retry after pending", since that answer is now `pending` again.

- The violation of "15, 16" is xarchive-9, which is open. An earlier run, with seed 146335, showed it twice.
- Each six of "21" are one change, which six camp replicas leave out. A book for open time was answered `rejected`, and its `pending` amend was for time that was then archived. So the crew counted on nothing in open time, and [the API](../spec/archiving.md) lets a camp forget that.
  `mayLeaveOut` in `check/judge/changes.go` goes by the book's needs and ignores the amend's. We thought that the judge was wrong. A second reader found that it was not: promise 21 allows no omission at all, and the judge's exception is only a concession. So the product was mended.

It also ran several times while the fixes were being made. Apart from seed 146335, those runs failed only on history-1 to history-6, before they were mended.

At the same commit, 2,000 new seeds of the simulation ran, 125 for each combination of `--holds`, `--thief`, `--owners` and `--seasons`. One failed, by [a form of archive-3](bugs/a-tentative-change-lacks-its-forgotten-booking.md).
With `--squatters` added to all four, 3 of 60 seeds had failed a little earlier; [security-9](bugs/a-crew-took-anothers-next-ids.md) says why.

## After the second round of fixes

Somebody who had written no fix ran it on new seeds while the last fixes were landing, each time on the newest code, on a machine with a load of up to 360. "Saved" is the judge as it was at 74392d7. No seed was run twice.

| seed | judge and flags | code | voters | commits | faults | violations |
|-|-|-|-|-|-|-|
| 882001 | saved | 652b358 | 3 | 60,831 | 79 | none |
| 882002 | saved | 32849d3 | 5 | 72,906 | 78 | none |
| 882003 | saved | 13232dd | 3 | 68,548 | 82 | none |
| 882004 | saved | 483b6da | 5 | 74,423 | 85 | none |
| 882009 | saved | 5a18b65 | 3 | 68,988 | 75 | none |
| 882006 | `check` | 32849d3 | 3 | 70,634 | 74 | **1 of "15 ... sends it again"** |
| 882005 | `--wide` | 652b358 | 3 | 68,876 | 93 | none |
| 882008 | `--wide` | c33e4c3 | 5 | 78,543 | 98 | none |
| 882010 | `--wide` | 5a18b65 | 3 | 77,214 | 96 | **3 of "15 ... sends it again", 6 of "20, 42", and 1 of "55"** |
| 882007 | `--provoke` | 13232dd | 3 | 65,372 | 96 | **6 of "19 ... another device"** |

All settled within 2 s. None reached "17 ... the answer to a retry after pending".

- All four of "15" are [check-1](bugs/a-voucher-died-with-its-hold.md): the hold had been ended and put again, unknown to the camp.
- The six of "20, 42" are one change, which six camp replicas leave out. That is [check-2](bugs/a-superseded-amend-is-not-told-behind-a-rejected-one.md).
- The one of "55" is a backup that got 503, "the replica has stopped", from a ready camp server at the moment when it took up its base after an archive. Nothing was lost, and the command said to try again. That is [check-3](bugs/a-backup-failed-as-its-replica-took-a-base.md).
- The six of "19" are replay-1: each retry went with the session as it was by then. No retry that had its first token, as its session or in `Emberline-First-Session`, superseded anything.

`--wide` and `--provoke` are new, and [the check's README](../check/README.md#what-it-does) says what they add. The judge has four more lines, and a camp may no longer leave out a change whose `pending` amend was for open time.
The self-test caught all 88 lies in the record of 882005.

## Once more, at 57cc472

Somebody else who had written no fix ran it on five new seeds, all on that one commit, at a load of about 50 to 110. Nothing was run twice.

| seed | judge and flags | voters | commits | faults | violations |
|-|-|-|-|-|-|
| 883101 | saved | 3 | 71,347 | 83 | none |
| 883102 | saved | 5 | 76,502 | 82 | none |
| 883103 | saved | 3 | 67,868 | 77 | none |
| 883104 | saved | 5 | 70,995 | 74 | none |
| 883105 | `--wide` | 3 | 71,627 | 95 | none |

All settled within 2 s. None reached "17 ... the answer to a retry after pending", and none used `--provoke`.
A clean run still has what [the judge allows](../check/README.md#what-it-allows). In all, 68 writes were lost with their only disk, 352 covers broke as `archived`, and 8 broke to another copy of their request. The last two are the symptoms of rules-7 and rules-8, but these cases were not traced.

The 13 cases that show the defects of 3a356a2 all passed. Of the 110 reproductions of the bugs of 74392d7, 106 passed and four stand. All four are in the known issues:

- commit-3: nothing committed for 60 s after a restart beside a dead voter.
- upgrade-7: nothing committed for 30 s after a restart beside a voter of 0.1.0.
- rules-7: an archive through the API had a cut-off camp's covered booking rejected.
- reads-11: a stream without `ahead=true` was at least 30 s behind a waiting client.

The reproductions of replay-1, rules-8 and reads-13 pass, but narrower forms of those bugs are open.
These runs don't cover what changed after 57cc472, which includes [a mend to early results](bugs/a-duplicates-booking-stayed-tentative.md).

## After disk-19 and rules-8, at 81e739d

Somebody who had written no fix ran the saved judge on four new seeds, all on that one commit, at a load of about 25 to 140. Nothing was run twice.

| seed | flags | voters | commits | faults | violations |
|-|-|-|-|-|-|
| 993101 | | 3 | 70,664 | 71 | none |
| 993102 | | 5 | 70,408 | 77 | none |
| 993103 | `--link thin --flood 20000 --gap 1500ms` | 3 | 121,297 | 93 | none |
| 993104 | `--archives 3` | 5 | 72,700 | 81 | none |

All settled within 6 s. None reached "17 ... the answer to a retry after pending". The judge allowed 179 writes that were lost with their only disk, and 714 covers that broke as `archived`.

The logs have 99 retries that a voucher gave the site of their covered copy. Each has the slots and the hold that its crew was answered, and all but one, whose booking had been `edited`, committed so.
At most two of them seem to have been redeemed at the primary, going by their replicas' last status. So these runs say little about that mend.

**Six covers broke in a way that the judge allows, but that the known issues did not name at that commit.** It is a form of rules-8 with the copies in the other order.
A crew was answered `pending` at an office, and sent the request again at a camp, with its token and `stale=ok`. The camp knew that it was behind the session, and still answered `covered`.
The office's copy decided the id, so five crews got other slots and one got none. `crew-22:426` of seed 993102 is that one. That is [check-4](bugs/a-stale-answer-was-called-covered.md).

## At 249ed48

Somebody who had written no fix ran the saved judge on four new seeds, all on that commit's code, at a load of about 10 to 65. Nothing was run twice, and **one run failed**.

| seed | flags | voters | commits | faults | violations |
|-|-|-|-|-|-|
| 995101 | | 3 | 78,689 | 80 | none |
| 995102 | | 5 | 72,920 | 85 | none |
| 995103 | `--link thin --flood 20000 --gap 1500ms` | 3 | 143,179 | 105 | none |
| 995104 | `--archives 3` | 5 | 64,127 | 89 | **12 of "20, 42"** |

The twelve are one change, which no voter lists. A dispatcher cancelled `crew-3:428`. Its crew then sent a cancel with `if_version`, which was answered `pending`, and its retries got the final `rejected`.
That doesn't say that the booking is gone, but the rejected cancel took the dispatcher's off the list. A cancel records no answer but `rejected`, so the crew was taken to know. That is [check-5](bugs/a-rejected-cancel-ended-a-change.md). The same three writes show it at 81e739d too.

All settled within 8 s. None reached "17 ... the answer to a retry after pending", and 995101 did not reach "15 ... sends it again". The stricter judge in `check` found nothing more in these records.
The judge allowed 292 writes that were lost with their only disk. It allowed 259 covers that broke as `archived`, 45 as `edited`, 7 as `diverted`, 3 as `same_site` and 1 as `released`.
Two more broke to an earlier copy at an office. Both were retries without any token, which is the open part of rules-8.

The 13 cases of 3a356a2 all passed. Of the 110 reproductions, 106 passed, and commit-3, upgrade-7, rules-7 and reads-11 stand as before.

The self-test had once missed the lie "the latest amend is superseded", with seed 412633. The lie was then narrowed to a booking's only amend, and all 89 were caught with that seed. **A second reader found that this is less strict:** it no longer exposes a judge that lets any earlier amend supersede a later one.
Nor is it likely that the old lie was no lie. In the new record, none of its 2,892 places could rightly be superseded. But 173 follow another device's retried amend, and there the judge objects under "19 ... another device", which the self-test counts as a miss. An amend that follows just one, from the same device, avoids those places and exposes that judge. The self-test now takes that one, in the second reader's own words. It then caught all 89 lies with seed 412633.

## After the last fixes, at f8d013d

Somebody who had written no fix ran the saved judge once more on the seed that had failed, and on five new ones, all on that commit's code, at a load of about 50 to 60. Nothing was run twice, and no run failed.

| seed | flags | voters | commits | faults | violations |
|-|-|-|-|-|-|
| 995104 | `--archives 3` | 5 | 63,836 | 89 | none |
| 996101 | | 3 | 66,138 | 71 | none |
| 996102 | | 5 | 73,085 | 85 | none |
| 996103 | `--link thin --flood 20000 --gap 1500ms` | 3 | 104,934 | 91 | none |
| 996104 | `--archives 3` | 5 | 72,957 | 81 | none |
| 996105 | `--archives 8 --gap 1s` | 3 | 73,354 | 125 | none |

A seed doesn't fix the timing, so 995104 need not have met the three writes of check-5 again.
All settled within 6 s. None reached "17 ... the answer to a retry after pending", and 996105 did not reach "15 ... sends it again". The stricter judge in `check` was not run.

The judge allowed 9,206 writes that were lost with their only disk. Of those, 9,091 were tentative at one voter in 996103, which took a flood while its office was cut off, and was wiped four seconds later.
It allowed 410 covers that broke as `archived`, 55 as `edited`, 12 as `diverted`, 1 as `same_site` and 1 as `released`. One more broke to another copy that had no token, which is the open part of rules-8.

The 13 cases all passed. Of the 110 reproductions, 106 passed, and commit-3, upgrade-7, rules-7 and reads-11 stand as before.

These runs have no thieves. A second reading found that, at this commit, [the mend of xthief-5](bugs/a-revoked-token-left-a-change-for-good.md) **can hide a change**. So 8bd5fff undid it, which is the last change to the product.
Somebody else who had written no fix then ran four more new seeds on that commit, at a load of about 40 to 55. All settled within 5 s.

| seed | flags | voters | commits | faults | violations |
|-|-|-|-|-|-|
| 997101 | | 3 | 74,979 | 77 | none |
| 997102 | | 5 | 76,302 | 82 | none |
| 997103 | `--link thin --flood 20000 --gap 1500ms` | 3 | 116,552 | 91 | none |
| 997104 | `--archives 3` | 5 | 61,383 | 83 | none |

None reached "17 ... the answer to a retry after pending". The judge allowed 316 writes that were lost with their only disk, and 326 covers that broke as `archived`, 40 as `edited`, 6 as `diverted` and 4 as `released`.

## At 70d766d6

Somebody who had written no fix ran the saved judge on four new seeds, all on that commit, at a load of about 30 to 85. Nothing was run twice, and no run failed. But **the records show a break of promise 17 that the judge leaves out**.

| seed | flags | voters | commits | faults | violations |
|-|-|-|-|-|-|
| 998101 | | 3 | 73,162 | 82 | none |
| 998102 | | 5 | 73,111 | 86 | none |
| 998103 | `--link thin --flood 20000 --gap 1500ms` | 3 | 130,664 | 100 | none |
| 998104 | `--archives 3` | 3 | 62,466 | 76 | none |

All settled within 8 s. 998103 did not reach "15 ... sends it again". The judge allowed 372 covers that broke as `archived`, 36 as `edited`, 9 as `released`, 3 as `diverted`, 2 as `same_site`, and 2 to another copy that had no token.
It allowed 8,266 writes that were lost with their only disk. Of those, 8,137 were at one voter in 998104, which was wiped nine seconds after all voters had restarted, before there was a primary, and two seconds after a flood.
Another voter was in reach. In a trial by hand, two such voters took 10 s to share their writes.

None reached "17 ... the answer to a retry after pending", and we found no flags that would. That line needs a write with `keep` that is answered `pending` and then tentatively `booked`, all at one replica, and [the mend of history-3](bugs/answer-after-pending-was-not-kept.md) gives no such answer.
The load does try: of 1,424 such retries, 1,203 were `pending` again and the rest were final.

**A retry at another replica can still get an answer that is not kept.** The judge skips a write that went to several replicas. In these records 105 such retries were answered `booked`.
A copy of the judge without that exception could judge 53, all sent with `stale=ok` and answered as stale. Of those, 36 were kept, 13 had lost their slots, and **4 got other slots although theirs were free**.
So `crew-33:303` of 998101 was `pending` at a voter, was answered T-4 from 12:00 at a cut-off camp, and committed with T-4 from 11:00. The first copy decides the id, and it records no answer.
Two of the four were listed as changes, and the other two were cancelled by their crews. Two cut-off camps show it with one write and its retry. At that commit the known issues did not name it, and [the API](../spec/booking.md#keep) said that such retries are `pending`.

## After the last fixes, at afa039e9

Somebody who had written no fix ran the saved judge on four new seeds, all on that commit, at a load of about 20 to 65. Nothing was run twice, and no run failed.

| seed | flags | voters | commits | faults | violations |
|-|-|-|-|-|-|
| 999101 | | 3 | 70,480 | 78 | none |
| 999102 | | 5 | 70,599 | 84 | none |
| 999103 | `--link thin --flood 20000 --gap 1500ms` | 3 | 143,137 | 90 | none |
| 999104 | `--archives 3` | 5 | 72,724 | 85 | none |

All settled within 8 s. None reached "17 ... the answer to a retry after pending".
The stricter judge in `check` found nothing more in these records. It judged 2,345 retries that had the token of a `pending` answer, and none was given a tentative result.
Neither judge checks that `keep` holds for a retry at another replica without that token, which is the open part of [check-6](bugs/keep-did-not-hold-a-retry-elsewhere.md).

The judge allowed 137 writes that were lost with their only disk. It allowed 239 covers that broke as `archived`, 27 as `edited`, 12 as `released`, 4 as `diverted` and 2 as `same_site`.
One more broke to another copy that had no token, which is the open part of rules-8.

The self-test made a wide record with seed 778341, which passed, and caught all 90 lies in it. That was the only run with two devices or streams of changes.
The 13 cases all passed. Of the 110 reproductions, 106 passed, and commit-3, upgrade-7, rules-7 and reads-11 stand as before.

These runs have no thieves, revocations, restores of all voters or replicas of 0.1.0, so they don't test the mends of xthief-5, disk-22 and xvoters-8.

Two small changes to the rules followed: the mend of [sweep-2](bugs/a-camp-kept-the-fence-of-a-forgotten-retry.md), and one condition for an amend with a lower counter than its pending book.
At d9ead2dd, which has both, somebody who had written no fix ran the saved judge once on each of 999201, 999202 (five voters), 999203 (`--archives 3`) and 999204 (both), and it found no violation in 286,810 commits and 320 faults.
That reader could not break the first change, but the second can hide a change that afa039e9 listed, if [counters don't rise](../spec/changes.md): the book `a:9` is `pending`, its mark is read, the amend `a:2` is answered `booked` but rejected at commit, and a `seen` of that mark then ends the change. So we undid it. It had made no difference where counters rise, as they do in this check.

## At 500f73c4

Somebody who had written no fix ran the saved judge on four new seeds, all on that commit, at a load of about 5 to 40. Nothing was run twice, and no run failed.

| seed | flags | voters | commits | faults | violations |
|-|-|-|-|-|-|
| 1000101 | | 3 | 68,285 | 85 | none |
| 1000102 | | 5 | 69,954 | 75 | none |
| 1000103 | `--link thin --flood 20000 --gap 1500ms` | 3 | 97,794 | 100 | none |
| 1000104 | `--archives 3` | 3 | 72,942 | 78 | none |

All settled within 7 s. None reached "17 ... the answer to a retry after pending". The stricter judge in `check` found nothing more in these records.
The judge allowed 202 writes that were lost with their only disk. It allowed 225 covers that broke as `archived`, 39 as `edited`, 9 as `released`, 7 as `diverted` and 2 as `same_site`, and 3 that broke to another copy.

A copy of the judge then looked at cases that it leaves out, and showed no new bug.

- With those 3, 30 covers broke to another write under the same id. All were those of rivals, who share ids and send no token. That is the open part of rules-8, or an id that doesn't say whose it is.
- Of 915 writes with `keep` that were sent again and whose first slots were still free, 3 got other slots. Each went to a second replica without a token, and got what it was answered there. That is the open part of check-6.
- Every booking that was missing from its owner's last list stood as that owner had been shown it at some time, also where a disk or an answer had been lost. No amend took effect after a later one of its author.
- Without `stale=ok`, 30 retries of a write that the session had seen committed were answered `pending`, which the API allows. No such read went back.
- 14 reads got 503, "the replica has stopped", from a camp's replica that was starting over from the base of an archive. A read may be refused, but those words and the error in its log make it seem worse than it is.

These runs have no thieves, upgrades, changes of voters, second devices or streams of changes.

## After the last fixes, at 251f05bb

Somebody who had written no fix ran the saved judge on four new seeds, all on that commit, at a load of about 5 to 90. Nothing was run twice, and no run failed.

| seed | flags | voters | commits | faults | violations |
|-|-|-|-|-|-|
| 1000201 | | 3 | 69,300 | 81 | none |
| 1000202 | | 5 | 65,765 | 89 | none |
| 1000203 | `--link thin --flood 20000 --gap 1500ms` | 3 | 117,528 | 100 | none |
| 1000204 | `--archives 3` | 5 | 66,597 | 85 | none |

All settled within 7 s. None reached "17 ... the answer to a retry after pending". The stricter judge in `check` was not run on these records.
The judge allowed 418 writes that were lost with their only disk. It allowed 197 covers that broke as `archived`, 51 as `edited`, 5 as `diverted`, 3 as `released` and 3 as `same_site`.

The 13 cases all passed. Of the 110 reproductions, 106 passed, and commit-3, upgrade-7, rules-7 and reads-11 stand as before.

The four runs have no thieves, upgrades, replicas of 0.1.0, changes of voters, second devices or streams of changes, so they don't test the mends that need those.

## On the rules of 0.3.0

**The check now sends and judges the new rules, and excuses a retry only where the documents state a limit.** A case of a limit in which the crew is not told would undo that.
A model that had written none of the product, and read none of it, made the change from the documents. It had read `internal/lab/model`, the other second copy of the rules, so the two are not independent of each other.

Every run lasted 3 minutes, on a seed drawn at random and the newest code, beside other work with a load of up to 310. No seed was run twice. The violations are those that the judge gave at the time.

| seed | flags | code | voters | commits | faults | violations |
|-|-|-|-|-|-|-|
| 838727 | `--wide` | 16075728 | 3 | 81,228 | 91 | **6 of "21 ... before an archive" (A), 23 of "62, 74" (B)**, and the false alarms of the judge's first draft |
| 158472 | | 65ccf668 | 5 | 87,284 | 76 | **6 of "21 ... before an archive" (A)** |
| 213111 | `--wide` | b2f32b99 | 5 | | | It did not run, since `emberlab` did not build. |
| 263054 | `--wide` | bdfcb67b | 5 | 76,119 | 93 | **1 of "80" (C)**, and 7 from two rules that had just been changed |
| 539172 | `--wide` | 980b0716 | 3 | 75,567 | 86 | **2 of "17 ... pending" and 2 of "80" (C)** |
| 278876 | | 7e3adcaa | 3 | 85,625 | 79 | **2 of "80" (C)** |
| 532289 | `--wide` | 917081c0 | 5 | 81,516 | 94 | 7 of "81", which were false |
| 666575 | | 097dc9bc | 5 | 71,690 | 75 | **1 of "17 ... pending" (D)**, and 2 of "80", which were false |
| 154217 | `--wide` | 0e0be3bc | 3 | 74,257 | 91 | 16 of "81" and 1 of "80", which were false |
| 429541 | `--wide` | 45752bea | 5 | 75,707 | 90 | none |
| 730319 | | 4881bdad | 3 | 79,792 | 78 | none |

All settled within 2 s. Run 263054 used the `emberlab` of f26ea2d1.

- **A.** A cancel of a service window that was answered `pending` was listed as a lost booking. After an archive the camps listed it for good as `archived`, for every crew. It is mended.
- **B.** A primary that was paused for 7 s, and kept the lead, gave 23 commits the time at which it had been paused. No clock was wrong. It is mended in f11671ea.
- **C.** After about 14 covered answers, a session token took no ticket of any other answer. A retry without its own ticket was then answered `booked` although its first copy was `pending`, which 0.2.0 had prevented. It is mended in 2afc27a5.
- **D.** A book with `keep` was answered `pending` and committed, and the token then dropped its ticket, though the crew had not read the result. A retry with `stale=ok` and no ticket, at a camp that lacked the commit, was answered with a free slot that it never got. The crew was told. It is mended in 9d45e718.

### What the judge no longer allows

- A write with `keep` that went to several replicas was not judged. It is now, if its retries had the ticket.
- A retry could supersede a later amend from the crew's other device.
- An archive could close time that a hold in force reached into.
- A `put_resource` behind a later `move` could be superseded whole.
- A booking could be listed once more if a `seen` committed after a later one, and be shown without its labels beside an early amend.

### Where the judge was wrong

The first four are in rules that are new in this round. They have yet to be read by somebody else. The records of 532289 and 154217 pass the corrected judge.

- It demanded the first copy's site, `shown` and lines of every retry with a ticket. The site passes only with an answer inside a hold, as the documents now say, and is judged while that hold stands. A retry that is sent once the write has committed decides nothing, so only the first entry, and copies that surely raced with it, are judged.
- It demanded a change for a `pending` answer that merely repeated an open one and left no copy. It also placed a `pending` release or cancel by the book's needs, and not by the slots that the crew knew, which an archive had closed.
- It demanded a ticket in the answer to a forgotten write that had waited for its commit.
- It looked for a declined copy's request by an id that the entry doesn't have.
- Two rules were changed while it ran, and it followed them: `if_version` may name an amend that was rejected as `unknown_booking`, and only a mark ends the news of another's labels. Under the new judge, the earlier record of 158472 fails on both, as it should.
- An urgent write may have two entries, and a crew may get 403 for a booking that a dispatcher has tried to give away. Both follow from the new rules.

We first guessed that C was the documented loss of tickets beyond 1,000 bytes. The record then gained the token's length, which was 846 bytes.

### Torture

`emberlab torture --duration 90s`, with all drills, had no violation on seed 666172 at f26ea2d1: 48 faults, 290,685 commits, and 858 refusals that stood. It excused 1,198 of 260,638 writes.
Nor had 60 s with `--fenced --no-drills` on seed 611443 at c33b5424: 33 faults and 113,550 commits, with 1 write excused.
Its test `TestShortRunKeepsThePromises` failed once at 760e8cf3, under a load of about 200. Three first writes at a camp server took 3 s while a later one took 0.5 s. All writes there then stalled for 5 to 7 s, so we take it for the machine, but that is not proven.

### The self-test

A first draft caught all of its 115 lies in the record of 838727. In that of 532289, one lie was missed because it altered a reading of a mark that the judge does not use, and a new one had no place because the audit read no calendar of the present. The lie was replaced, and the audit widened.
In the record of 429541, 114 of 116 were caught. One of the others altered a late copy, which is no longer judged, and now alters the first. One was planted in a refusal that stands, and now avoids those. Both were then caught in that record, in a run of those two alone.

## The simulation's checks of holds

Three of them raised false alarms with `--holds --thief`, which no test combined. `TestSeedsWithOptionsCombined` now does.

- A camp whose server a thief has killed is cut off for good, so its hold is rightly in force. The check now demands that, and that every other dormant hold is stood down.
- A thief can sign several writes under one name. Whether a replica had seen a write now goes by which of them it had.
- A thief can have a covered write commit before one that it rests on, as [spec/threats.md](../spec/threats.md#what-a-thief-can-do) says. The check of covers allowed that, until [covers ceased to rest on waiting writes](bugs/cover-rested-on-another-cover.md).

## With two offices, up to d1ded3e9

Somebody who wrote no product code, but read it to explain failures, ran each seed once, at a load of about 30 to 220. The violations are those that the judge gave at the time. All runs settled within 9 s.

| seed | flags | code | voters | commits | faults | violations |
|-|-|-|-|-|-|-|
| 2100001 | `--wide` | 2e7a3339 | 3 | 70,666 | 87 | **401 of "62, 74" (A)** |
| 2100002 | `--wide` | 2cf0c737 | 3 | 83,136 | 89 | **1 of "15, 16" (B)** |
| 2100003 | `--offices 2 --camps 4 --laptops 1 --duration 100s --archives 1` | 6b6852c4 | 3 | 114,791 | 44 | none |
| 2100011 | | 6e571a97 | 3 | 72,658 | 87 | none |
| 2100012 | | 6e571a97 | 5 | 86,160 | 76 | 1 of "80", which was false |
| 2100013 | `--wide` | 6e571a97 | 3 | 71,105 | 93 | **1 of "17" and 1 of "80" (C)** |
| 2100014 | `--wide` | 6e571a97 | 5 | 85,019 | 98 | none |
| 2100021 | `--wide` | 512a46da | 3 | 59,057 | 96 | **2 of "80" (D)** |
| 2100022 | `--wide` | 512a46da | 5 | 78,692 | 94 | **1 of "80" (D)** |
| 2100023 | `--wide --offices 2 --camps 4 --laptops 1` | 512a46da | 3 | 138,001 | 91 | 12 of "22", which were false |
| 2100024 | `--offices 2 --camps 3 --laptops 1` | 512a46da | 5 | 106,024 | 76 | none |
| 2100031 | | d1ded3e9 | 3 | 60,019 | 75 | none |
| 2100032 | `--wide` | d1ded3e9 | 5 | 79,669 | 92 | none |
| 2100033 | `--wide --offices 2 --camps 4 --laptops 1` | d1ded3e9 | 3 | 138,125 | 102 | 2 of "22", which we take for false |
| 2100034 | `--offices 2 --camps 3 --laptops 1` | d1ded3e9 | 5 | 117,471 | 76 | 2 of "17", which we take for false |

In all ten drills the other office went on within 6 s. These four faults are mended.

- **A.** The primary's clock was a year ahead, and outvoted. With the camps cut off, one kill left two clocks, and it went by its own.
- **B.** A covered amend whose slots were superseded, but not its note, had the breach `unfounded` in place of `edited`.
- **C.** A laptop whose view lagged behind its log answered the retry of a committed write as a new one.
- **D.** A release's ticket didn't pass its site, which matters now that a release can outlive its book.

The judge was corrected four times, and each record then passed. Somebody else has read the first two changes. **The last two have yet to be read.**

- 2100012: a token drops the ticket of a write that has committed, so a stale retry gets lines of its own. Only the tightened rule objected.
- 2100023: a cancel at a camp can't replace the answers about a booking that the camp has forgotten.
- 2100033: a voter committed a book before it had answered it, otherwise than it would have answered. The guide says that this is listed, but the judge allowed it only if the client had asked to wait.
- 2100034: a write's first answer was `booked` or `rejected`, and lost in a kill. Its retry was `pending`, and the next got the first answer, which was kept. The judge took `pending` for the first answer. It now allows just the result that the deciding copy records.

The four new lies were caught, each in one of these records. The whole self-test has not been repeated.

## With plans, requests and changes of voters, up to 635c2dc4

**The judge makes each step of a plan a request of its own, so that every older rule holds it too.** Only the choice of an alternative needed new rules. A model that had read none of the product's rules wrote them from the documents.
**Three of the last five runs failed,** each on one small case that was [mended later](#mended-later). None of the runs lost a write beyond what the judge allows, changed a final result or booked a unit twice.

Each seed was drawn at random and run once, at a load of about 20 to 400. The violations are those that the judge gave at the time. "Two offices" is `--offices 2 --laptops 1` with three or four camps.

| seed | flags | code | voters | commits | violations |
|-|-|-|-|-|-|
| 809192633 | `--wide`, 150 s, the earlier load | 74cfb311 | 3 | 64,331 | none |
| 344929132 | a draft of `--short` | 74cfb311 | 3 | 15,551 | 1 of "91, 93", which was false |
| 700692271 | `--short` | 0497a8d5 | 3 | 17,311 | **8 of "10" (A)** |
| 922024792 | `--wide` | ede9eefb | 5 | 116,034 | **11 of "10" (A)**, and 4 of "99" and 9 of "20, 21", which were false |
| 208530875 | `--short` | ccf6f82c | 3 | 34,322 | 1,388 of "43" and 9 of "99", which were false |
| 924446889 | `--wide`, two offices | 97f0aa23 | 5 | 163,167 | 2 of "44", which were false |
| 425580041 | `--short` | 1028432d | 3 | 34,112 | 1 of "11" and 1 of "101", which were false; a lie was missed |
| 451202972 | `--wide` | 54f11831 | 3 | 105,719 | **1 of "80" (B)**, and 2 of "101", which were false |
| 434670229 | `--short` | 39de99b7 | 3 | | none, but a lie was missed |
| 225497 | `--short`, in CI | 39de99b7 | 3 | | **1 of "11" and 1 of "74" (C)**; a lie was missed |
| 254747410 | | 443a0155 | 5 | 106,376 | none |
| 332815906 | `--wide`, two offices | 275cca11 | 3 | 169,706 | **1 of "80" (B)** |
| 343434086 | `--wide` | 4eb34df9 | 3 | 113,252 | **3 of "21" (D)**, and 1 of "80", which was false |
| 501961302 | `--short` | 2951be4a | 3 | 16,840 | none |
| 903319169 | two offices | 6ca98cdd | 5 | 155,435 | 9 of "43", which were false |
| 662121136 | `--wide --link thin` | 1e399813 | 5 | 89,344 | 2 of "91, 93", which were false |
| 194730689 | `--wide --archives 3` | dc445fdf | 3 | | none |
| 328103 | `--short`, in CI | | 3 | | none |
| 84710123 | `--wide` | f2a15550 | 3 | 108,027 | none |
| 509500898 | `--wide`, two offices | f2a15550 | 5 | 156,730 | **3 of "99" (E)** |
| 219314106 | `--wide`, two offices | f2a15550 | 3 | 173,074 | **1 of "22" (F)** |
| 244774383 | `--wide` | f2a15550 | 5 | 117,023 | none |
| 222080883 | `--wide`, 2 minutes | 635c2dc4 | 3 | 100,038 | **1 of "17 ... pending" (G)** |

The four at f2a15550 had 19,501 plans, of which 2,540 came out otherwise than shown. They saw results ahead of the log 3,208 times in answers and 15,790 times in streams, replaced 12 voters, and lost a whole office 12 times. Each timed failover took at most 4 s, and all settled within 2 s. No run reached "17 ... the answer to a retry after pending".

These are mended.

- **A.** A base that kept two steps of one plan was taken for damaged, so camps threw their history away and refused reads.
- **B.** A retry that met its first copy's commit at a lagging view left a duplicate with another `shown` than its ticket's.
- **C.** A divert was rejected for an outage in past time that it would not have taken.
- **D.** A `pending` cancel of a service window that was then rejected was listed as a lost booking.
- Trials by hand found four more. A step's event had an id that did not cover it. Results came ahead of the log by its count of commits, so long notes held them back for 15 s. One file that was imported at two sites left every shift unfilled, ready for a second unit. A dry run called archived and held time free.

### Mended later

- **E.** When a waiting book is sent again as urgent, the log's entry for its express copy lacks `urgent`. The list of unfilled requests is right.
- **F.** Another's amend that erases an empty note counts as a change of the labels, so the booking is listed needlessly.
- **G.** A write's first answer was lost in a kill, and its retry was `pending`. A stale retry with that ticket was then answered `rejected` at a camp, and the write committed as `booked`. The judge allows only the recorded result there. The `pending` now counts as the first answer, and the judge allows no other.

### Where the judge was wrong

With these corrections, the records keep only the violations in bold. That of 922024792 also fails on the earlier ids of steps' events. **Nobody else has read them yet.** The first four change rules from before this round.

- A result may change and come back between two readings. The stream must then have told of both within its 5 s.
- A ticket passes its site only if the hold stood when the first answer was given.
- A camp that takes its base between two readings may leave archived changes out of the second.
- A cancel of a diverted booking is `applied` even in archived time. The specification had a rule for each outcome.
- The last page of the feed need not end at the head. It may lack only a booking that had changed again.
- A cancel of any rejected book withdraws its owner's wants, also of one that a plan did not choose.
- `if_version` may name a cancel that a plan did not choose.
- The judge took a step for a divert, took the steps of a duplicate for repeats, and once ran without the new ids of steps' events.

### What it took to reach the rare cases

With a fault every second, two offices committed nothing for half of the time, and the run tested little. So a camp now returns to a long log before the other faults begin, and each run reports its seconds with new commits. Early results in answers rose from 6 a run to about 800.

### The short run

The self-test read and judged the record twice for each lie, which took 23 processor-minutes for a small one. It now takes each lie back, and first runs only the passes that its promise concerns. That takes 6.5.
A whole short run took 212 s in CI, and 4 to 6 minutes at a load of 120 to 190. It has not been timed on a quiet machine.

Its self-test was then looser than the full one, since a missed lie got a second chance. Three lies were missed in the first five short runs. One showed that the judge ignored a repeated step, and two had been planted where they broke no promise or another one, so their places were narrowed.
The last two runs caught 147 and 144 of 149 and missed none. The full self-test has not been repeated.

## Before 0.3.0, up to e10d7a35

**A lie is now planted only where the record proves it false, and must then be caught, in a short run too.** A lie that is missed where the judge is right would undo that.
**Six of 10 full runs had no violation, and 16 of 19 short ones passed.** One failure is a fault of the product (I), one was a gap in the specification (H), and five were the judge's own. So the check still fails at random when the product is right, and a failure must be traced before it is believed.

A model that wrote no product code, but read some to explain failures, drew each seed at random and ran it once, at a load of 25 to 225 on a machine of 32 cores, of which it could use 18. There are three voters unless the flags say otherwise. The violations are those that the judge gave at the time.

| seed | flags | code | commits | lies caught, of 149 | violations |
|-|-|-|-|-|-|
| 1038535654 | `--wide --offices 2 --camps 4 --laptops 1` | 2e3cc854 | 160,635 |  | **8 of "81" (H)** |
| 853084508 | `--wide --voters 5` | 28caab3b | 125,976 |  | none |
| 35871153 | `--short` | 28caab3b | 15,347 | 146 | none |
| 738533604 | `--short` | a288cd00 | 14,873 | 146 | none |
| 868376418 | `--offices 2 --voters 5 --camps 3 --laptops 1` | a288cd00 | 151,533 |  | 5 of "95", which were false |
| 328235361 | `--short` | f9b5d688 | 15,499 | 144 | none |
| 663884834 | `--short` | cbdc88ee | 15,322 | 144 | 270 of "81" and "95", from a rule that had just been changed |
| 572536803 | `--wide` | 8f06743b | 106,454 |  | none |
| 299308124 | `--short` | 7d0fb28a | 16,065 | 147 | none |
| 1007397423 | `--wide --offices 2 --voters 5 --camps 4 --laptops 1` | 032f6d23 | 168,559 |  | none |
| 572483392 | `--short` | 032f6d23 | 15,736 | 146 | none |
| 376417684 | `--short` | 032f6d23 | 16,155 | 145 | none |
| 670412389 | `--wide --link thin --archives 3` | e4dd7809 | 87,480 |  | none |
| 173487895 | `--short` | 389a546f | 16,755 | 149 | none |
| 42725614 | `--wide --offices 2 --camps 3 --laptops 1` | 389a546f | 149,957 |  | 1 of "55", which was false |
| 643244656 | `--short` | 389a546f | 15,420 | 146 | none |
| 123872694 | `--short` | 1a768209 | 16,699 | 148 | none |
| 12629388 | `--short` | b77a342f | 16,047 | 147 | none |
| 804337923 | `--wide --offices 2 --voters 5 --camps 3 --laptops 1` | f9907748 | 155,052 |  | none |
| 476004859 | `--short` | 36d75221 | 16,718 | 146 | none |
| 45440532 | `--short` | 5ed3da0c | 16,771 | 146 | none, but a lie was missed |
| 322189824 | `--wide --offices 2 --camps 4 --laptops 1` | 85e2b643 | 155,137 |  | **11 of "99" (I)** |
| 389316051 | `--short` | 85e2b643 | 16,402 | 145 | none |
| 772759865 | `--short` | 207375cb | 15,698 | 145 | none |
| 106467173 | `--short` | 4a190cae | 16,816 | 146 | none |
| 922606566 | `--short` | 4a190cae | 16,702 | 145 | none |
| 622177366 | `--short` | 4a190cae | 17,182 | 145 | 1 of "26", which was false; a lie was missed |
| 1021728370 | `--short` | e10d7a35 | 15,177 | 148 | none |
| 17011595 | `--self-test --link thin --flood 500 --camps 3 --laptops 1 --crews 30 --duration 2m` | e10d7a35 | 33,968 | 143 | none |

In all, a whole office lost power 43 times, was cut off 42 times, and came back with old or empty disks 13 times. The runs replaced 47 voters, and had 8,599 answers ahead of the log.
Each timed failover took at most 8 s, and all settled within 25 s. None lost a write beyond what the judge allows, changed a final result or booked a unit twice.

- **H.** An amend was rejected, its booking cancelled, and a retry of the amend rejected again. The amend then took effect before the cancel. The specification listed that, and the product did not. The crew rightly believed the booking gone, so the specification was changed.
- **I.** A book that was refused as `filled` is never listed as unfilled if its request is the id of a cancelled booking. The specification has that only if the booking was still active at the refusal. Book A and cancel it, book B and C for the request A, and move B to another incident: the request is not listed.

### Where the judge was wrong

Each record passes the corrected judge.

- 868376418: a camp left out a change whose slots lay in archived time. The judge knew no slots, since only the retry of a `pending` plan had been answered with them.
- 42725614: a wiped voter that had yet to follow a primary refused a backup, as the guide says.
- 622177366: an urgent cancel passed an amend of its booking that a later, committed amend had wholly superseded. It did not depend on that one.
- 663884834: a stale answer now replaces those to its session's waiting edits. The judge had yet to follow that rule.
- 45440532: **the judge was blind.** Anybody's `seen` after an archive excused a missing change under promise 20, where only the owner's may. It still objected under 77.

### The self-test

At 2e3cc854, seed 776855916 missed the lie "a divert takes the hours that were worked". The judge was not blind, and the lie was a lie. The calendar had only that booking, so without it it was the calendar of an earlier commit, and the judge objected under promise 8 where the self-test wanted 10. An older state after settling now breaks both.

Reading all the lies showed many more that could meet such a place. Each now states what makes it false. Most of those that altered all of a kind, such as every moved booking, now alter one case, which is how the blind spot above was found. Two lies about streams still lean on the judge's own account of what it compared.
One record was tried in six places for each lie. The lies about missing and needless changes were tried in about 3,200 places in 18 records, after that mend. None was missed.

The self-test of a full record, with 160,635 commits, was stopped without a verdict after about an hour and more than 150 processor-minutes. Each lie replays the whole log, and a limit of 11 GB kept the collector busy. That of 17011595 took 14 processor-minutes with its run, and missed no lie, but six had no place, so it ended with 2. Only the short record of 173487895 had a place for all 149.
A short run takes 3 minutes at a load of 25, and about 5 processor-minutes.

### Nine short runs after the fix for a fast laptop

Seeds 18 and 101 to 105 passed at 4d70c74a, and 201 and 202 at 51041fb6. Each took four minutes at a load of 40 to 110.

Seed 203 at 51041fb6 broke promise 10. A hold was switched off by the store's own write, 27 s after its camp had returned and after the run had been called settled. The voters had committed that write, and the camp's laptop showed it as tentative to the audit. It was final there four seconds later. The check does not wait for such writes, so this looks like a false alarm, and the judge was left as it is. With one alarm in nine runs, the check stays out of CI.

### Two false alarms, mended

That guess was right. In 13 of 18 runs of another checker, keepers still wrote 10 to 15 s after the replicas seemed to have settled, and in none after 60 s. The audit now begins a minute after they agree, and still allows nothing tentative. The time to settle, lost writes and the streams are judged by the first agreement, as before.
We thought of waiting only until no hold is in force. But a server may join a hold after it has been stood down, so that marks no end. The cost is that a wrong read which mends itself within that minute is now left to the readers that never stop.

Seed 9202, on thin links, raised two alarms about a crew's own writes. The crew's own plan had cancelled the booking. The judge forgot what it knew of a booking when its crew edited that, but not when a step of a plan did. It now does, for the steps of every alternative, since any may be the one that a tentative view takes.

## Rules level 5

Somebody who had written none of it added promises 114 to 124 from the documents, and read the product's code only to explain two failures.
**No commit passed a duty limit without an excuse,** in 21,173 cases in the runs from 510003 to 510009. Two dark camps together passed the pilot's limit 95 times, and the later book lost. **The runs found one wrong answer, which is mended (J).**

The limits bind the fleet that all crews fight over, and not one of their own. That way they meet every plan, divert, cover and overtaken edit that the load already has. The judge has them twice: as a rule in its copy of the booking rules, and as a condition on the slots before and after each commit, which knows nothing of how a need is filled.

No seed was run twice. The machine had 32 cores and a load of 100 to 380. The violations are those that the judge gave at the time.

| seed | flags | code | commits | violations |
|-|-|-|-|-|
| 510001 | `--duration 90s --flood 2000`, with the earlier check | 6230bcbf | 61,844 | **14 of "62, 74" (K)** |
| 510002 | `--duration 40s --flood 500 --archives 1 --trucks 2` | 6230bcbf | | The driver crashed, since the lab gives a truck the role `laptop`. |
| 510003 | `--duration 30s --flood 500 --archives 1 --trucks 2` | 6230bcbf | 29,506 | 1 of "115", which was false |
| 510004 | `--short --trucks 1` | 6230bcbf | 15,948 | 3 of "115", which were false; 162 of 167 lies had a place, and were caught |
| 510005 | `--duration 2m --flood 2000 --trucks 3 --wide` | 688d9ff7 | 54,856 | **1 of "6, 36" (J)**; 4 of "51" and 1 of "56" (L) |
| 510006 | `--duration 2m --flood 1000 --voters 5 --camps 3 --laptops 1 --archives 1` | 688d9ff7 | 53,152 | 1 of "51" (L) |
| 510007 | `--short --trucks 1` | 688d9ff7 | 16,281 | none; 165 lies had a place, and were caught |
| 510008 | `--duration 1m --flood 1000 --trucks 2 --offices 2 --camps 3 --laptops 1 --archives 1` | 688d9ff7 | 63,689 | **1 of "6, 36" (J)** |
| 510009 | `--duration 1m --flood 2000 --trucks 2 --archives 1` | ae56f929, with J mended | 58,447 | none |
| 510010 | `--short` | the same | 18,008 | none; 161 lies had a place, and were caught |

- **J.** A returning camp got the result of its own `move` ahead of the log. That states the unit's row, but not its attributes, which a missing commit had changed. So the camp showed the new place with the old attributes, and called that `committed`. The simulation judged the attributes as a row of their own, and so could not object; it now takes a resource whole.
  Such a resource is now `tentative` until the log has come. To state the attributes with every move would have kept it final, but would have put them in the result of each tracker's report.
- **K, which is open.** A laptop's clock was set an hour slow, and its camp's server noted that. The server's own was then set an hour fast, the camp was cut off, and the laptop restarted with the right time. It was now an hour behind the server, just as noted, so the two "agreed", and the whole camp dated its writes an hour ahead. A unit test with those three steps shows it, and doesn't with an error of two hours.
  That is [the limit](../spec/limits.md) of a clock that is set while its program is off. To ignore a note when the laptop agrees with the last known time would only move the fault to a server that has slept for just that hour. The judge still objects, so a run that draws both errors fails.
- **L.** Replicas of both clusters said within the same few seconds that their disks had stopped answering, and all were on one disk. A carried file took 28 s to read just before, and its client gave up at 30 s. We take both for the machine's, but did not measure the disk then.

The false alarms were refusals as `over_limit` of slots in the site's own hold. The specification gives such a refusal the cause that it would have with that hold open, and the judge had stopped at the hold. Both records pass now.

The 17 new lies were each tried in up to 12 places of 510004, and none was missed. Those about incidents and attributes only have a search fail, which any rule would catch. So the judge was also broken on purpose, on the record of 510003. It then objected 37 times if it ignored an incident's place, 25 times if a unit without a number passed `attrs.gallons < 2000`, and 3 times if a cover was no excuse.

One rule is narrower: a booking of which a dispatcher has `told` is no longer judged for being listed needlessly, since that is one more open answer. Only a third of the crews are ever told. A second reader has [narrowed that](checks-before-0.4.0.md#the-second-reading) to a `told` of other slots.
The specification's order of unfilled requests lacked the priorities, and now has them. Not judged: the warnings `too_far` and `unknown_incident`, removed incidents, the choice of offers, and a tentative result against the limits, but for the pilot.

## At the release of 0.4.0

**No run lost a confirmed write or gave a wrong answer, but four of ten failed.** Somebody who had written no code made them, on 32 cores with a load of 150 to 540, of which the host once withheld a third. No seed ran twice, and the judge was not changed.

| seed | flags | code | commits | violations |
|-|-|-|-|-|
| 1799585947 | `.ci/sweep independent` | 69f38c73 | 17,562 | none; 164 of 168 lies had a place, and were caught |
| 904101 | `--voters 5 --aimed` | 69f38c73 | 117,421 | none |
| 904102 | `--trucks 12 --wide` | 69f38c73 | 86,448 | **2 of "51" (M)** |
| 904103 | `--offices 2 --camps 4 --laptops 1 --trucks 3 --flood 20000` | 69f38c73 | 237,688 | none; a failover took 8 s, and settling 32 |
| 904104 | `--trucks 12 --wide` | 52f3a543 | 95,524 | **1 of "9, 48" (N)**; settling took 44 s |

The check has no power cuts, and never runs `fill --all`. So a separate script, which is not in the repository, put the voters, a camp's server and four trucks on ext4 images, and shut those down without a flush. A canary showed each time that unsynced data was gone.
Camps with 6,000 clashing books each and trucks with 250 returned at once, to 900 tenders with a limit of 8 hours in 24. Two dispatchers and a camp repeated `fill --all` meanwhile. Power failed twice in the return, and once more while two bulk fills raced.
It judged promises 1 to 10, 12, 17, 20, 34, 36, 83, 98, 99, 114 to 116 and 123, and caught six planted lies. A killed process closes its sockets, so its failovers are easier than a real loss of power.

| seed | who loses power | camps, trucks | code | commits | seconds to go on | violations |
|-|-|-|-|-|-|-|
| 904201 | the primary | 3, 30 | 69f38c73 | 60,822 | 2.1, 0.4, 0.8 | none |
| 904202 | one of two offices | 3, 30 | 69f38c73 | 69,892 | **over 60 (O), 17.5 (P)**, 4.2 | **2 of "83"** |
| 904203 | all voters | 3, 100 | 69f38c73 | 88,691 | | none, but see Q |
| 904204 | all voters | 3, 100 | 69f38c73 | 71,107 | | none |
| 904205 | one of two offices | 5, 30 | 52f3a543 | 84,763 | 10.0, **over 60 (O)**, 6.6 | **1 of "83"** |

The first start of 904201 ended in the script's own set-up, before any replica ran.

- **M is the machine's.** Two replicas said that their disks had stopped answering. So did six of another cluster on the same disk, within ten seconds. The script's images, which had just been formatted, may have caused that.
- **N is the product's, and is open.** A voter that was catching up on 40,000 commits left a batch unanswered for 30 s, when its client gave up. It answered `status` at once meanwhile, and the batch later committed. Its waiting writes stayed at 10,700, so admission probably held the batch until the voter had applied their commits. Promise 109 lets a batch wait, but sets no bound, and the judge's is 30 s.
- **O is the script's.** In 904202 it cut one of three camps' power with the office, and the other office needed all three. In 904205 it cut the office that had gone on alone, before the other had caught up. [Both waits are documented](../spec/voters.md#when-commits-wait), and commits went on when the power returned. But two camps of three are "most camps", which is what the guide's first sentence asks for.
- **P is partly the product's.** The surviving primary was starved, and gave no status within 3 s. As the other office lost power, it tried to hand over to a voter there, for being slow. Seven seconds later it tried its neighbour, lost its post, and asked the camps only once it had been elected again, 4 s later.
- **Q.** Nothing committed for 40 s after 103 sites returned, since the voters' links to each other timed out. The script had limited every process, the link emulator included, to two threads. Without that limit, 904204 committed within seconds, though its voters and emulator each got only a quarter of a core. So we take it for starvation, but have not proved that.
  In 904205, too, the return's last commit came two minutes after the voters had a primary again, while a trickle of writes went on.

### What the new manual promises

P1 to P9 are word for word those of 7dbed3d3. The list's references now lead to the new pages, and it has gained 125 to 135. We also searched the old pages for sentences with words such as "never" and "once" that no new page repeats, and found no promise dropped.
The guide's limits say less in two places, where the specification is unchanged. They no longer say that a snapshot of *most* voters is what forks the log, and they let all voters of one office lose their data only "while the other is up to date", in place of "unless it is going on alone".
`docs/incidents.md` no longer says that covered and begun bookings may pass a duty limit. Promise 109's source has left the changelog. The known issue order-9 still breaks promise 19.
