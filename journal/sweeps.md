# Sweeps of the mixed simulation

**Decision.** `emberlab sim --mixed` picks among all the flags, plans included, and any 10,080 seeds in a row have every combination. We trace each failing seed to its cause, and do not thin the judges to make seeds cheaper.

**Figure.** No sweep of that length has passed yet. Of 8,609 new seeds on thirteen commits before 0.3.0, 26 failed. Of the last 4,150, on six commits since, 19 failed. Two of those were faults in the product.
Of [3,362 just before 0.4.0](#before-040), three failed, all by a fault of the simulation. Every one is traced and mended.
A seed takes about 6 s of a core on a busy machine, so 10,080 take about half an hour of 32 cores. The aim was 15 minutes.

**We would undo** the second half if the judges came to cost more than the replicas. They are 35 to 50% of a seed.

## The sweeps

Each was stopped when the product had changed, or its time had run out.

| commit | from seed | seeds | failed |
|-|-|-|-|
| 74cfb311 | 600000 | 190 | 0 |
| 8f26766c | 600400 | 1,115 | 5 |
| ccf6f82c, from here with plans in every third | 602000 | 521 | 2 |
| b73ef3a8 | 603000 | 588 | 3 |
| 6d88af7f | 604000 | 869 | 4 |
| ab943d78 | 605000 | 1,119 | 1 |
| a9b48c27 | 607000 | 414 | 1 |
| 528c6bde | 608000 | 588 | 2 |
| 635c2dc4 | 700000 | 1,742 | 4 |
| 2e3cc854 | 800000 | 496 | 3 |
| 7d0fb28a | 801000 | 217 | 0 |
| e4dd7809 | 802000 | 382 | 1 |
| fe85ed96 | 803000 | 368 | 0 |

At 635c2dc4, `emberlab sim --offices --from 720000 --seeds 400` passed every seed.

## Denser runs

Most failures needed two of these: an archive, a retry, an id that two writes share, a receipt, or a lost disk. We guessed that few need a large cluster, and 701676 and 701719 each failed after 0.6 s of a core.
So we patched a copy of the simulation, with the same judges. A *dense* run has one or three voters, up to three camps with at most one laptop, owners, and 8 to 14 s of faults. Seven in eight have up to five archives, and three in four have plans.
Cuts and wiped disks are added to half of them. Retries, lost answers and shared ids are each 1, 2, 4 or 6 times as likely, and every view with a base is compared with a voter's.
A *calm* run is for the protocol: it has the flags of `--mixed`, with slow clients, fewer holds and no bulk of writes.

| near commit | dense runs | failed | calm runs | failed |
|-|-|-|-|-|
| 2e3cc854 to a69857db, with retries only twice as likely, and no added faults | 1,994 | 2 | | |
| a288cd00 | 792 | 3 | | |
| caa1d19e | 523 | 2 | | |
| 73b893f4 | 2,067 | 1 | | |
| 7d0fb28a | 2,430 | 1 | 589 | 0 |
| e4dd7809, from here with more urgent writes, waits and handovers | 2,443 | 1 | 407 | 0 |
| fe85ed96 | 2,215 | 1 | 678 | 0 |

A dense run takes 0.7 s. They found a failure every 12 minutes of a core, where `--mixed` takes about 30.
**We had guessed that they would find nearly all that `--mixed` does.** But none met any of the four failures of the mixed seeds from 800000 on, although three of those were there for the first 2,000 dense runs. No cause has come up more than three times, so there are probably many more, each of them rare.
We kept no option for them, since it would take a special case in each place that draws a write.

## Faults in the product

These are mended, and each has a test that fails without its mend.

| seed | |
|-|-|
| 601133 | [A camp stopped for good](bugs/a-camp-stopped-at-a-conflict-under-a-forgotten-id.md) at a conflict of several rows under a forgotten id. |
| 603245 | [A learner that was wiped during its promotion](bugs/a-wiped-learner-blocked-its-own-promotion.md) stopped commits. |
| 604799 | A waiting book stayed `filled` after its rival was cancelled, because the read of the rival was missing from its footprint. |
| 601494 | A receipt that restated an archived booking took the slots of the booking that now fills the same request. |
| 601044 | A view's unfilled requests depended on when they had last been listed. A waiting withdrawal got its request's name at the first list, by when a receipt could have replaced its row. |
| 604703 | A second copy that was a conflict recorded again the answer that it shared with the first, after an amend had replaced it. |
| 600973 | A cancel under another name's id was listed as a change at a camp that had forgotten the id, and not at a voter. |
| 607124 | A camp took steps that had committed after the archive for those of a plan that it had forgotten. |
| 608317 | A pending retry of a forgotten plan recorded another step's answer at a camp than at a voter. |
| 608365 | A dispatcher's withdrawal brought a forgotten row back to a camp without its owner's change. |
| 602337, 603471 | The step of a plan was unknown in a view with the plan's receipt, if a missing commit had taken its id. It now reads as `pending`. |
| 700575 | [An acknowledged change came back](names-of-answers.md), since the view had condensed nine answers and the log had only eight. |
| 701676 | The receipt of a write under another's `CLIENT` undid a different waiting edit with that id, though it leaves the id free. **We had guessed that the judge was wrong.** Nothing false was shown in this seed, but the owner's own edit would have vanished too. |
| 701719 | A result brings a forgotten row back with its owner's notice, but not with a former owner's. That one's tentative change had no crew, and so was in no crew's list. It now has the kind `archived`. To restate every notice would leave a result without a bound. |
| 800279 | An urgent write got no express copy, and was not told so, if a different write under its id had one. |
| 800372 | A dispatcher's book under a forgotten id was listed for the crew that it named, and not for the booking's. |
| 800388 | **A laptop crashed.** A write that was answered `pending` left its trace open. If exactly one receipt followed, the next read looked for a step that was frozen. |
| dense | A crew's edit had a view built while the replica still read its history. With a long tail that view stayed behind, and answered from an older commit than before the restart. |
| dense | A `pending` retry of a book recorded no answer once the booking had been moved into archived time. Its crew was given the book's result, with slots in open time, and was never told. |
| dense | A plan failed as `filled`, because of a booking that one of its own steps had left only archived time. |
| dense | A camp took the change from a cancel of a forgotten booking for past, and a voter did not. |
| dense | A receipt could not be shown even after a rebase, since the step of a duplicate plan did not count as committed. |

The timed failover used to end at the election, in a cluster that was otherwise well. It now ends at the commit of a write that is made after the loss, and may meet dark camps or a return. That showed [one more fault](bugs/camps-hung-up-on-the-surviving-office.md) at once.

## False alarms

| seed | what the judge did not know | what it now demands |
|-|-|-|
| 600426 | A receipt that fills a request takes the slots of that request's earlier booking. | Exactly that. |
| 602419 | A cancel can commit ahead of a book that is still tentative in the view. | The booking is final only if the commit states its row. |
| 603103, 604110 | A voter rejects the cancel or release of an archived booking, and applies that of a cancelled one. A camp has forgotten both alike, so a waiting plan may take another alternative there. | Only for such a plan, the comparison with a voter goes on from the camp's result. The plain replay still judges that. |
| 604434 | A view made one of nine answers, the ninth being another's edit that the log then rejected. | The rule itself, since the mend of 700575 took this excuse back. |
| 605829 | A view had only the receipt of a retry that had committed after its booking was archived. | The existing rule for such retries goes by the archive, and not by the view's row. |
| 701187 | Two of a thief's twins differed only in when they were accepted. The ledger first saw their commit without its body, and guessed the one that the primary had not decided. | The first voter that shows a body picks among the twins with that hash and result, and all others must have the same. |
| 802151 | A retry was answered from the receipt of one copy while the thief's still waited. | That commit has the id, and is the same request. |
| dense | A waiting edit had replaced an answer where a mark was read, and was then lost with its disk. | Only the answers in that edit's scope may stay open. |
| dense | A retry that waits gets its own copy's final result from a replica that is behind its session, as it could from a receipt. | The result is that copy's, and the token does not go back. |
| dense, three times | A camp can't know which write took a forgotten id. It takes a step for a retry where a voter sees a conflict, and so lists the change for longer. | The change is the voter's in all but `past`. We first went on from the camp's result, which is laxer and can't always be applied at a voter. |
| dense | An old mark followed a retry like that of 605829. | That rule goes by the last `pending` copy. |

## Since 0.3.0

Ten cores of a busy machine ran about 80 seeds a minute, and the rules changed every ten minutes. So no sweep came near 10,000 seeds on one commit.

| commit | from seed | seeds | failed |
|-|-|-|-|
| e9a4f496, without `--mixed` | 8100000 | 937 | 0 |
| e9a4f496 | 8000000 | 1,195 | 4 |
| 49069e73 | 8010000 | 645 | 4 |
| 401550e0 | 8020000 | 301 | 4 |
| e34086e2 | 8030000 | 669 | 4 |
| 04780477 | 8040000 | 1,015 | 2 |
| 0464285d | 8050000 | 325 | 1 |

Of those 19, two were faults in the product, four needed an operator who follows more of the advice, and one showed a gap in the specification. Twelve were false alarms, and six of them came from checks that we had just added. **A new check needs a thousand seeds of its own before it lands;** ours had 24 or none.

Each seed was run again on the code that failed, with only its mend, unless the table says otherwise.

| seed | commit | |
|-|-|-|
| 9103840 | 28fc2a94 | [A camp hung up on the surviving office](bugs/a-camp-kept-two-links-to-a-lost-office.md). |
| 9100524 | 28fc2a94 | A false alarm. The retry of an archived book records no answer, at a voter too. The judge dropped that `pending`, and then took a crew that had heard nothing else to believe in no slots. **We had guessed that the merge of answers lost one.** |
| 9102891 | 28fc2a94 | A false alarm. An amend had overwritten a waiting release, and a receipt confirmed the amend. The judge knew that case, but only until a later receipt changed the row again. |
| 2009, with `--restless` | d36d1d48 | A false alarm. The thief asked for receipts twice, and was rightly refused. The judge blamed him for an alarm about a replaced voter that was still running. **We had taken it for a fault in the protocol.** |
| 7100338 | 53f83f69 | [A retry rested on an express copy](bugs/a-retry-rested-on-an-express-copy.md). A unit test shows it; the seed was not run again. |
| 7110066 | near bd5e4f84 | A draft of [the rule for partial views](views-that-lack-what-decides.md) told streams too little. A unit test has that case. |
| 7110125 | near bd5e4f84 | A false alarm. The view moved on in the same step as a read, and the judge took the crew to have seen the later one. |
| 7120205 | near 8d47622b | A camp guessed at a forgotten version of a lost book. |
| 7120218 | near 8d47622b | A false alarm. A ticket had the time of a fast clock, which only a commit disbelieves. The judge compared the view with committed tables. |
| 7130277 | near 8f173e10 | [An id turned `pending`, and streams were not told](bugs/an-id-turned-pending-untold.md). |
| 7130333, 7130337 | near 8f173e10 | False alarms. The ledger did not know that an honest replica [sends stranded writes again](stranded-writes.md). It now holds the copies to their originals' promises. |
| 7130657 | near 8f173e10 | A retry shared the answer of a thief's copy, and he had another write committed under that name. The answer goes unrecorded. The model now allows that, since he has the token and could as well acknowledge it. |
| 7140174, 7140270, 7140591, 7140669 | 134c5cee | [A lost book's receipt undid a waiting amend's labels](bugs/a-receipt-undid-a-lost-books-labels.md). |
| 7140445, 7140508 | 134c5cee | A camp guessed at the forgotten version in a step that was not chosen. That step is now `pending`. |
| 7140479 | 134c5cee | A false alarm. The model took a cancel that regains a lost book's worked hours for a revival. |
| 657 | near 1d4e325c | A false alarm. The judge's own reads hastened commits into the view after it had read the stream. |
| 1251, 1278 | ef685864 | False alarms of the workload. It added `.by=` to an id that was meant to clash, and so two crews made the same new id. e5f7aa03 had mended that. Traced, and not run again. |
| 1265 | 297f81b0 | A false alarm. The ledger guesses which bodies the primary lacked, and tried only the oldest ten of eleven. It now tries the oldest so many first, as a voter drops them. **We had taken it for a fault in the rules.** |
| 7140549 | 134c5cee | A false alarm. Five replacements of a lone voter had its name, so their right clocks were one. The simulated operator counted machines, and did not set the server's clock. |
| 7140287, 7140510, 7140657, 7140690, 7150219, 7150345 | 134c5cee, 49959169 | The list of unfilled requests differed after edits of a lost book. That list was still inferred, and ad9fffae has replaced its code and its judge. Not traced further. |
| 8000765 | e9a4f496 | A false alarm. A camp had only the express copy of a retry under a forgotten id, and so rightly showed nothing of it. |
| 8000795, 8010625 | e9a4f496, 49069e73 | The thief claimed commits, and so held a force up. Its message advised giving his site up, and the simulated operator now does. |
| 8000997 | e9a4f496 | A fallback whose window starts in archived time is passed over, though a minute of it was still to come. Neither the model nor the specification said so. |
| 8001021, 8010508 | e9a4f496, 49069e73 | A false alarm. A refused book named its request by a forgotten booking, and a camp's change gave that id, where a voter's gave the request's own. Only the first was run again. |
| 8010204, 8030073 | 49069e73, e34086e2 | Most voters were restored or had lost data, and the last commits were left only in the Raft logs. The force must then give up an office that is in reach, which the simulated operator never did. With that, no commit was lost. **The advice overstates the loss.** |
| 8010609 | 49069e73 | A false alarm. A waiting amend had relabelled a lost book, and a receipt said that the book had won. The amend was shown as rejected, so nothing false was shown. **We first changed the product,** which did not mend the seed. |
| 8020027, 8020179, 8020239, 8020275 | 401550e0 | False alarms of our new check of dates. An express copy has the date of an ordinary one, and a retry may have that of a thief's twin. |
| 8030163 | e34086e2 | [A returning camp listed one request twice](bugs/a-returning-camp-listed-one-request-twice.md). |
| 8030371 | e34086e2 | A hold never stood down. A laptop waited to answer until some writes of a revoked thief had committed, which it alone had. A keeper now leaves those out. |
| 8030550 | e34086e2 | A false alarm. The model spelt a request as its lost fill had. |
| 574, without `--mixed` | d755d502 | [A revival's new labels went untold](bugs/a-revivals-new-labels-went-untold.md). |
| 8050182 | 0464285d | A false alarm. The cancel of a covered book leaves the need of a booking that has yielded to it, if that book is still tentative. The replay on plain tables takes every step for a commit, so such a view is now replayed on an overlay. |
| 8040865 | 04780477 | A false alarm of our new check of dates. A voter's reading was held up in a link while every clock skipped days, which no real link outlasts. |
| 8040115 | 04780477 | A false alarm of our new check of `id_free`. A refusal can stand with the cause `replica_revoked`. |

The allowances above for seeds 603103 and 604110, and for a step under a forgotten id, [have been taken back](views-that-lack-what-decides.md).

## The judges that were tightened

| judge | what it now demands |
|-|-|
| The audit | A `superseded` book or amend has only time that it asked for, or that its booking had. Trying that on true logs showed [a false alarm that was already there](bugs/the-audit-blamed-an-amend-that-only-set-labels.md). |
| The model | Just the writes of a revoked replica leave their ids free. It used to go by the result. |
| The simulation | A primary may lack only a body that some voter has dropped or never had. A cancelled or diverted change has no time that is still to come, unless a clock was wrong or there is a thief. While no clock is wrong, `accepted_at` is within 3 s of the truth, and `made_at` is when some copy was accepted. |
| The independent check | The breach `past` needs a fast clock or a late edit. |
| `FuzzReceive` | A lone voter with no honest server commits once the hostile peer has gone. |

`TestThinReturnHoldsNobodyUp` once compared two p99s of one run, with a tenth to spare, and failed at 867 and 954 ms. We ran 16 seeds at e9a4f496, and again with [the bug that it guards against](steady-state.md) put back:

| rise during the return | as it is | with the bug | the test's limit |
|-|-|-|-|
| p99, summed over five seeds | 1 to 6% | 13 to 15% | 10% |
| p99 of one run | −8 to 13% | 1 to 20% | 20% |
| p90 of one run | −1 to 2% | 1 to 3% | 3% |

So the sum catches that bug in each of three sets of five seeds, and no limit on one run's p99 could: it rests on eight writes. The two limits for each run are there for a fault that strikes one seed.

## What a seed costs

We profiled 80 seeds without plans at 74cfb311, which took 407 s and allocated 62 GB. The cheapest took 0.1 s and the dearest 32 s. About one in a hundred has a bulk of writes, and two of those took 39 and 147 s.
A seed of 10 s passes its replicas 250,000 to 600,000 inputs. No function has more than 3% by itself.

| share | |
|-|-|
| 28% | Judging tentative views: the plain replay 8, the list of changes 6, and rows that are shown as final 6. |
| 19% | Reading messages, and applying what they bring. |
| 13% | Choosing and encoding messages. |
| 10% | Ticks. |

| tried | gain |
|-|-|
| Letting a plain replay go on from the last one, and passing over a view that has not changed (3796085a), with the next row | 5% for 18 seeds. **We had guessed a quarter.** But nine views in ten have changed since the last look, mostly by a commit, so we took it out again. |
| Parsing the stand-in's papers once in a run, reading a commit's rows once, and listing changes once for two checks | About 3% by the profile. Kept. |
| No ballast, `GOGC=150`, or 400 MiB of ballast | 9, 31 and 27% slower, in one run each of four seeds. |
| At 2e3cc854: huge pages for the heap, 30 MiB of ballast with `GOGC=200`, or no signals for preemption | None beyond the noise. Six seeds took 8.3 to 11.6 s in these ways, and 9.7 and 9.9 s as they are. The best setting of one round was among the worst of the next. |
| Reading a base's results in the order of their commits, and not decoding a write for a replay that ignores its time | By the profile, 13% of one seed with a bulk of writes and an archive, and up to 1.5% of the others. Kept. |

Of 48 mixed seeds at 2e3cc854, the two with a bulk of writes took 107 s, and the other 46 about 200 s. The profile of those two is flat as well.

To halve the cost we would have to judge fewer views or simulate less time. Fewer seeds would be the same thing, and more honest.

## Two seeds at 4f23f612

All seeds of the simulation's tests ran, on a busy machine, until we stopped them after 23 minutes. Two had failed by then, and both were faults of the product. Those seeds are their only tests.

| seed | cause | mend |
|-|-|-|
| `--agency --owners --holds --plans --from 18` | A lost part's row has its booking in the place of a version. So a step about it that was passed over was called `changed`. | It goes by the part's own id. |
| `--holds --thief --owners --seasons --from 10` | A revoked book left a notice, and another rejected write then took its id. Loading a base gave the notice that row's labels. | A notice from a base keeps its own. |

## Before 0.4.0

The aim was the whole of `.ci/sweep` and 4,000 new seeds, on the final code. **Neither was reached.** Fault runs and CI shared the machine at a load of 100 to 550, so the sweep got 5 to 9 cores for 40 minutes, and the code changed twice meanwhile.

| commit | flags | from seed | seeds | failed |
|-|-|-|-|-|
| ed3b0974 | `--mixed --agency` | 7100000 | 150 | 0 |
| ed3b0974 | `--mixed` | 7100150 | 150 | 0 |
| ed3b0974 | `--trucks --rebuild` | 7100300 | 60 | 1 |
| ed3b0974 | none | 7100360 | 400 | 0 |
| d6b6db2c | `--mixed --agency` | 7290000 | 198 | 0 |
| bd23b99a, from here with the final order of edits | `--mixed --agency` | 7400000 | 300 | 0 |
| bd23b99a | `--trucks --rebuild` | 7400300 | 200 | 0 |
| bd23b99a | `--mixed` | 7400500 | 300 | 3 |
| 52f3a543, from here with the last mend of holds | none | 7401000 | 1,782 | 0 |
| 588fe964 | none | 7405000 | 780 | 0 |

The run at d6b6db2c and the last two were stopped, which leaves out the seeds that were under way, and those are mostly dear ones.

| stage | commit | |
|-|-|-|
| `all-seeds` | dac5a20d | `api` passed, and **`bayou` failed**, as below. We stopped `sim` and `column` when the order of edits changed. |
| `all-seeds` | bd23b99a | `api` passed. We stopped `sim` after 33 minutes of a core, and `bayou` and `column` after 13 each. None had reported a failure, and `bayou` was past all 1,000 seeds of the test that had failed. |
| `conformance` | 9d4b5255 | It passed, with seed 7400000. |
| `release` | 9d4b5255 | It built the six archives and both packages. We stopped it at the builds of `emberlab` for other systems. |
| `fuzz` | 9d4b5255 | Two of 48 targets passed, and the rest did not start. To list them builds every test, which took about 15 minutes at the lowest priority. |
| `race` | | It did not run. |

Each seed below passed when it was run again with its mend.

| failure | cause | mend |
|-|-|-|
| `TestWhateverALaneReadsIsAsTheSerialDraftReadsIt` | **The product.** A lane is an overlay, and so noted which write had set a request's row, as the tables don't. No rule reads that field, so we know of no wrong result. A lane also took the path for receipts that catches up with a request's move. | A lane stores requests as the tables do. A scripted test fails without that. |
| 7100318 | The workload. It picked a machine at a site whose truck had driven off, and panicked. A bulk of writes could have done the same. | The crew goes with the truck. A scripted test fails without that. |
| 7400509 | A false alarm of P2. Just after all was mended, the simulation crashed a laptop with a slow disk to start it from a base. That lost eight writes which were neither synced nor answered. **We had feared a lost write.** | That crash excuses only the replica's own writes that were not on its disk. Any that it has answered or passed on are still owed. A scripted test shows which are excused. |
| 7400582 | A false alarm of P9. A cancel was answered `pending`, and its receipt rested on a commit that the view lacked, in which another's move had taken the booking's id. The crew had been told of no slots, and had none. | Such a view owes no change, like one that has that commit. Only the seed shows this. |
| 7400763 | The simulated office. A hold waited for a thief, and for an honest laptop with two writes of his that nobody else would take. The judge allowed only the first. The laptop rightly waits until he is revoked, and nobody revoked him. | In just that state the office revokes him, 30 s before the unchanged limit. The hold must then stand down. Only the seed shows this. |

A second reader accepted all three mends. The two excuses cover nothing that is promised, and [the threats](../spec/threats.md) already say that a thief can keep a hold in force until he is revoked.

Plain seed 7100425 took four minutes, or 157 s of a core. It drew the largest bulk, 68,000 writes, beside eight clients that act every 100 ms and whose views are judged. That judging was 53% of its profile.
A quarter was `doubtRevoked`, which walks all rows and notices at a revocation, as in 0.3.1. Much of that may be in the judge's replays, which we did not separate. Seed 7401147 took 11 minutes on the busy machine, and was not profiled.

### Plain seed 71

CI then failed on one of its own seeds. The cluster had one voter's name and five servers with wrong clocks. It settled as its last machines were still linking, and its primary then waited for two clocks to agree, as [the specification](../spec/events.md) says.
The simulated operator, who sets the clocks when a status asks for that, looked only until the cluster had settled. So the acknowledgements that end a run waited for ever. That operator now looks during their wait too, under the same limit, and still does nothing for one wrong clock beside two right ones.
