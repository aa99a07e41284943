# Judging the new rules

**Decision.** The model and the simulation were rewritten for the new rules from the promises, the API and a description of the behaviour, by somebody who had not written them. The source was read only afterwards, to explain failures and to plant bugs.
The list of changes is judged in three ways that share nothing: by what each crew has really heard, by the rule of open answers, and by whether one acknowledgement clears it. No booking is "doubtful" any more.

**Figure.** Of 34 planted bugs the simulation catches 33. The judges found about 35 faults, several of which left a crew untold. Of the last 1,708 seeds [two fail](#the-later-sweeps), and no sweep of 10,000 has passed.

**We would undo** the judge of the rule if it had to copy the store's encoding to stay exact. The judge of what was heard stays whatever the rules become.

## The problem

The old judge of the list, `model/told.go`, followed the old rules clause by clause. Where those guessed, it called the booking *doubtful* or *spoken since*, and then accepted any list.
That covered every second copy with another answer, every revoked or superseded write, and every mark that crossed an edit: just the cases in which the known bugs lay.
The simulation's owners had one device each, ignored every answer that the log did not record, and never declared a retry.

## The three judges

| judge | knows | catches |
|-|-|-|
| What was heard (`sim/beliefs.go`, `model/heard.go`) | Each answer and acknowledged change, dated by when it was given. | Silence, in any view that has the crew's own writes about the booking. |
| The rule (`model/answers.go`) | The log, and which writes each view had when it answered. | Silence and noise, in the last committed state. |
| One acknowledgement (`acknowledgeAll`) | Nothing. | A change that can't be cleared. |

The judge of the rule reads neither the names that a write says it replaces nor the contents of a mark. It works them out from what the simulation saw in the answering view.
That can't always be exact. A view with receipts may have answers from commits that it lacks, an edit of another's booking may or may not have been the owner's in its view, and more than eight answers collapse.
So each question is asked twice: what is *surely* open must be listed, and only what is *possibly* open may be.

We weighed one exact judge that decodes marks and scopes. It would have been shorter, and would have agreed with any bug in them.

**Wrong guesses.**

- We first kept one belief for each booking, with `pending` as one of its values. With two devices, answers are heard in another order than they are given, so `pending` kept the slots of an answer that was no longer the last. The slots and the wait now have dates of their own.
- We expected to drop the exemption for bookings wholly in archived time. But a late copy of such a book records nothing, and a camp's mark can't show its slots. P9 is for live bookings, so the exemption is as it was.
- We replayed every tentative view on plain tables, as before. Tables number each step as a commit, so a mark that replaces "all up to commit 131" swallowed steps that were not that commit. Such views are now replayed on a new overlay.

## What the judges found

The model passed the benchmark's 3.3 million commits at the first try. In the simulation a third of the first seeds failed, nearly all in the list of changes.

| fault in the new rules | seeds of 1,550 | |
|-|-|-|
| A rejected edit that had two copies, as every urgent one has, was listed. | 199 | mended |
| A revocation listed a cancel of an id that no write had. | 66 | mended |
| A camp lists nothing for a revocation if an earlier archive has left the booking out. | 52 | kept, as a limit |
| `edited` named a dispatcher, though the owner had cancelled. | 36 | mended |
| A refusal at a hold's own site didn't stand. | 20 | mended |
| A camp listed an outage in archived time that the voters didn't. | 4 | mended |
| With a clock before 1970 the moment was not the commit's. | 4 | mended |
| A view with receipts called a booking `lost` that had slots. | 3 | mended for forgotten bookings |
| A change was past while its owner could count on a later slot. | 1 | mended |
| **Untold:** a crew acknowledged a booking that it had been given, its `seen` committed before the book, and the book was rejected. | 1 | mended |

Later sweeps found these, each in about one seed of 2,000.

| fault | |
|-|-|
| A view with receipts called a booking `lost` that had slots, in two more ways. | mended |
| `edited` still named a dispatcher whose label the owner had acknowledged. | mended |
| A camp listed nothing for a waiting copy of a forgotten book for another. | mended |
| **Untold until the log came:** a receipt stated a booking as active, and the view's own rejected copy of its book stayed unlisted. | mended |
| A change that a receipt had woken was shown as committed. | mended |
| A label amend made the breach `gap` read `same_site`. | mended |
| A voter lists a change in open time, because its owner may count on a slot there, and a camp with a base doesn't. | It was the limit on revocations, under an older cause. |
| A `pending` edit of a booking that was yet to be handed to its author is never followed by a change. | mended |
| **Untold until the log comes:** a view skips the receipt of a `seen` whose mark is out of date. | [mended](merging-answers.md) |
| **Untold until the log comes:** a receipt of another edit states a booking's row, and its book then runs as a tentative step and leaves no notice. | [mended](merging-answers.md) |
| A lost book is revived after its loss was acknowledged, if a later mark has committed ahead of the book. | mended |
| `edited` names a dispatcher after many answers have become one, or so we think. | mended |

The model was wrong, or the description silent, about as often. It had to learn that an amend may name itself, that a crew's `for` names nobody, that a note which is written again counts as new,
that a rejected edit leaves no answer in a tentative view, that a view has an answer if it has a copy that shares it, and that a camp can't replace answers which it has forgotten.

## The sweeps

Each sweep took new seeds with `--mixed`, of which any 224 in a row have every combination of the flags. Each was stopped when the rules or the judges had changed, so none is long. A seed takes about 2 s of a core.

| commit | seeds | failed |
|-|-|-|
| 65ccf668 | 2,779 | 672 |
| bdfcb67b | 245 | 17 |
| b0302b1c | 784 | 25 |
| 980b0716 | 973 | 7 |
| f3f9ff86 | 924 | 6 |
| 71a54579 | 917 | 4 |
| 7d25d236 | 1,407 | 5 |
| 14a8ed10 | 2,086 | 14 |
| 45752bea | 1,631 | 6 |

These are the six, with `emberlab sim --mixed --seeds 1 --from SEED` at 45752bea.

| seed | |
|-|-|
| 181167, 181169 | A view with receipts lists no change of a book. Both look like the open fault of a row without its notice. |
| 180935 | `edited` names the wrong author. |
| 181594 | The judge was wrong, and is mended: the two copies of an urgent book for another give its owner one answer. |
| 180163 | An express copy shares the answer of a write that the ledger has under another id. The judge was wrong: the replica held one of the thief's twins, and the ledger looked at the other. |
| 180568 | After two voters were restored, a voter that is outside the roster still lacks a commit's hash when all has settled. The judge was wrong. That machine waits under a member's name and can ask nobody. When we removed the member, it was admitted and fetched the hash at once. |

At 14a8ed10, seed 171647 shows the `pending` edit before a handover, 170968 the row without its notice, and 171791 the revival. At 7d25d236, seed 160764 shows the skipped receipt.

**What the sweeps hardly reach.** Receipts go on top of tentative steps only beside a long tail. Some 1,200 seeds checked 18,678 views with receipts, and only 17 of that sort. [`--receipts`](merging-answers.md) was added for that.

## Checks that were replaced

These are for a second reader.

| check | was | is | why it is as strict |
|-|-|-|-|
| The model's list of changes | One belief, with exemptions. | The three judges above. | It has no doubtful bookings. `was` need only be something that the name was told, where the old judge named one value or, when in doubt, none. |
| The model's causes | Four causes were judged, and in the simulation none. | Every rejection's cause, except which of the causes about slots. | Stricter. |
| Rows | Calendars at the end. | Also the whole row of the booking or resource after each commit. | Stricter. |
| Last word | Within one session, without resends. | Any two edits of one `CLIENT`, whatever the session. With other ids, only if the earlier one's copy was heard or had its ticket. | The exemption is the limit that the design shows: nothing ties a lost copy to a line that it predates. |
| A view with receipts | A hasty view could keep any older result. | Its steps are replayed in their own order, and each result must be the same. | Stricter. |
| A view on tables | Results equal to the byte. | Outcome, cause, slots, the sum of the state and the list of changes. | A final result now has a time and commit numbers in its bytes. Views with a base, a revocation, a breach or a mark from ahead are replayed on an overlay, and there to the byte. |
| A camp with a base | Four exemptions for a missing change. | None. It may say `archived` of an id that is no booking. The comparison is skipped if a waiting edit is `changed` by a version that the camp has forgotten. | Such a version may be an amend that got no slots, which only a voter still knows. |
| A revocation after an archive | The rule is new. | A camp need not list, for a revocation, a booking that its base had left out. | **It is not as strict as the design,** which has a camp never list less in open time. The guide to changes states the limit. |
| The thief's copy of a hold | It had no secret. | It has one, as any replica gives it. | Otherwise tickets of that hold prove nothing, and a cover broke in one seed. He can do that only with a dispatcher's write in hand, and it is no longer tried. |
| A refused message | No alarm could stand when a thief's message was refused. | The alarm of a disk that hangs may, at a machine whose disk was slowed. | That alarm is new, and no message can raise it. |
| Urgent writes | Others could pass one that waited. | Nothing may. A declined copy must have been about to lose, and have passed a write that could help it. | Stricter. |
| sweep-7 | One seed, expected to fail. | The story, step by step. | A seed repeats only at its own commit. |
| An urgent book whose camp is lost | It committed as rejected. | The voters hold nothing, and a retry at an office is decided once. | The ordinary copy is now lost with its disk, like any write that had yet to leave. |

## Planted bugs

Each went in by itself through `go build -overlay`, at 65ccf668 or 980b0716. The simulation ran seeds from 1 until one failed. No plant was committed.
The model's own tests hold a wrong result beside each right one, and a false list beside each true one.

| bug | flags | first seed | caught by |
|-|-|-|-|
| a `pending` answer is not listed | `--owners` | 1 | what was heard |
| an answer that differs from its result is not listed | `--owners` | 17 | a change without a cause |
| an edit with two answers is not listed | `--owners --restless` | 1 | the rule |
| an edit replaces answers that its view lacked | `--owners` | 3 | the rule |
| a mark replaces no tentative answer | `--owners` | 1 | the rule, as noise |
| a replaced answer that commits later is recorded | `--owners --restless` | 3 | the rule, as noise |
| a revocation lists nothing | `--owners` | 13 | the rule |
| a revoked edit replaces answers | `--thief` | **none of 150** | |
| an owner is not told of a label | | 8 | the rule |
| an owner is not told of a book for it | `--owners` | 1 | the rule |
| an owner is not told of a revival | `--owners --restless` | 33 | the rule |
| lines order nothing | | 13 | the model |
| counters order nothing | | 3 | the model |
| the epoch never rises | | 12 | the last word |
| an amend undoes a later release | `--owners --restless` | 71, and none of 150 without flags | the model |
| a ticket loses its lines | | 3 | the ticket's copy |
| a ticket doesn't give its site | `--holds` | 118 | the model |
| a refusal doesn't stand | | 1 | the model |
| a refusal stands for a client that waits | | 2 | the answer's record |
| a lost book is revived after its cancel | `--owners --restless` | 1 | the model |
| a lost book is revived after its mark | `--owners --restless` | 54 | the model |
| a final result has the moment of acceptance | | 1 | the model |
| a tentative result has no moment | | 5 | the replay of a view |
| an amend drops worked time | `--owners --restless` | 22 | the model |
| a divert takes past time | `--owners` | 30 | the row |
| giving time back needs the unit | `--owners` | 38 | the model |
| a failed amend passes as a version after another edit | `--owners --restless` | 35 | the model |
| an express copy is declined with nothing behind it | | 8 | the backlog |
| an archive closes a hold in force | `--holds --seasons` | 2 | the model |
| [earlier plant](planted-bugs.md) 10: skip a rollback | | 1 | the replay of a view |
| 31: a receipt's rows are tentative | | 20 | P4 |
| 33: older bookings don't give way | | 47 | the model of calendars |
| 42: an urgent write queues without saying so | | 1 | urgent |
| 43: a receipt leaves no notice | `--owners` | 34 | what was heard |

The survivor hides nothing by itself: a revoked edit is rejected, so its own answer differs from its result and keeps the booking listed.
Of the earlier plants we repeated only these five, whose checks were rewritten. Plants 21 and 22 have their equivalents in the rows on lines and counters.

## How much more is listed

On the benchmark's traffic, `bench settle --size small`, nobody acknowledges anything. The figure is `changes_listed`, or at 172bb3d7 the sum of `changes`. Each is one run, on a busy machine.

| | 172bb3d7 | dc8111dd |
|-|-|-|
| commits | 3,274,974 | 3,298,268 |
| listed | 184,844 | 232,140 |
| `moved` | 65,986 | 68,756 |
| `out_of_service` | 63,678 | 66,904 |
| `gained` | 38,447 | 44,705 |
| `lost` | 11,611 | 16,897 |
| `amended` | 4,937 | 5,825 |
| `cancelled` | 185 | 29,053 |

That is 26% more. Three fifths of the rise is of the kind `cancelled`, which now includes each cancel that was answered `pending`. How many writes are answered so depends on the load of the machine.

For roaming crews we ran real processes: three voters, and two camps of two that are cut off after the first write. Each of 500 crews books, amends twice, and amends or cancels, with `keep`.
Before three writes in ten it moves to any replica, and it sends a write whose answer was lost to any replica, as a declared retry. *Untold* counts bookings that are not listed, though they differ from the slots that the crew last heard.

| devices, and answers lost | listed before | listed now | untold before | untold now |
|-|-|-|-|-|
| one, at one replica | 34 | 33 | 0 | 0 |
| one, roaming, 2% | 162 | 214 | 0 | 0 |
| one, roaming, 20% | 192 | 309 | 0 | 0 |
| two, roaming, 2% | 110 | 204 | 13 | 0 |
| with `stale=ok`: one, roaming, 2% | 35 | 212 | 0 | 0 |
| with `stale=ok`: one, roaming, 20% | 89 | 309 | 0 | 0 |
| with `stale=ok`: two, roaming, 2% | 54 | 196 | 20 | 0 |

Without `stale=ok`, a replica that lacks the crew's last write answers `pending`. In the three roaming rows the old list also left out 51, 77 and 37 bookings whose last answer was that, and the new one none.

**With `stale=ok` one roaming device is listed six times as often,** though only 33 of its 212 changes differ from what it heard. The design had expected 11% more.
An edit at a camp that lacks the same device's previous edit can't replace that answer, because counters replace nothing. A cure would be to let it replace the answers of the waiting writes that its own session token names. We have not built that.

## Two of the first thousand seeds

Seed 473 named the author of a release for a change that was an earlier author's labels. A change now names nobody once its owner has edited since.
In seed 449 the check was wrong: a resource's first put had another spelling, and the check read its calendar only under the usual one. It now reads it under the id that the view has.

## After a second reading

A second reader found seven checks looser than those that they had replaced. Somebody who wrote no product code tightened them.

| check | now | planted bug, and the first seed that caught it |
|-|-|-|
| `was` could be anything that the name had ever been told. | It has the slots of the latest open answer that differs. | It shows the earliest: `--owners --restless`, 4 |
| A replay on tables compared only outcomes and slots. | Each step is also replayed on a new overlay, and compared to the byte. | An offered result lacks its credentials: 1 |
| The limit on revocations didn't ask when the theft was. | The limit has gone from the product, and the exemption with it. | A camp with a base lists no revocation: `--owners --restless --seasons`, 13, even before that |
| A forgotten `if_version` ended the comparison with a voter. | The version must be a rejected write. The voter is then given the camp's verdict on that one edit, and all else is compared. | none |
| Any alarm of a replaced machine was excused. | Only the one that says so is. That alarm hides the others in `status`, so this gains little. | none |
| Several checks read a calendar under the usual spelling. | All read it under its stored id. | none |
| `check/` skipped every later copy of a retry once the first might have committed. | Each late sending excuses one copy, which must record no result, or else be a stale one without a ticket. | A new lie alters a later copy, and is caught. |

The stricter `was` found no fault in the product, but four holes in the model that the question "is it listed?" had almost never reached.
A plant that makes voters ignore the hashes that they have asked for survived 80 seeds of `--rebuild`. Seeds hardly reach that path.

### The later sweeps

Each took new seeds with `--mixed`, and was stopped when the product or the judges had changed. Eight more, of about 6,400 seeds, ran on judges that were being written, and 54 of those failed, mostly by the judges' fault.

| commit | seeds | failed |
|-|-|-|
| 2e7a3339 | 1,272 | 5 |
| 3e21cc35 | 704 | 0 |
| 2cf0c737 | 144 | 0 |
| 6e571a97 | 1,052 | 5 |
| 36c8314c | 2,076 | 3 |
| 2662ece6 | 3,216 | 2 |
| 113980fc | 664 | 0 |
| 2dbbb8a1, from here with two offices in every fifth | 540 | 4 |
| bc055573 | 1,752 | 10 |
| d5bf5071 | 1,676 | 6 |
| f083dd45 | 948 | 3 |
| d1ded3e9 | 1,708 | 2 |

Seeds 1 to 1,000 without flags passed at bc055573 and at d1ded3e9. These two at d1ded3e9 [are mended](bugs/two-writes-under-one-id.md).

| seed | |
|-|-|
| 441115 | A tentative view ran a crew's `seen` as a `duplicate`, because a different write had its id. Its mark was then not recorded, so the view listed no change though the booking had other slots. |
| 441210 | A view with receipts showed a tentative revocation as committed, because a receipt gave its id to a different write. |

### What the later sweeps found

All of these are mended but [400892](bugs/a-camp-forgets-a-lost-book-that-an-amend-revives.md).

| fault in the product | seed and commit |
|-|-|
| A camp and a voter gave different causes for a write under another's id. | 1111 at 2e7a3339 |
| `edited` named a dispatcher after many answers had become one. | 211318 at 2e7a3339 |
| The receipt of a crew's `pending` cancel was not listed under another's tentative book. | 241623 at 1c3c4285 |
| A revocation listed a change without a cause. We had asked for the speed-up that dropped the guard. | 250022 at 6e571a97 |
| The receipt of a rejected cancel also took back the tentative amend below it. | 250023 at 6e571a97 |
| Restored voters waited for ever after a new primary had committed its own removal. | 250356 at 6e571a97 |
| Two servers' times waited in a flapping link, and dated commits 3.5 s back. | 260014 at 2fb858d8, merged with the main of that moment |
| Two offices' candidates split the vote in step, ten terms in a row. | 300964 at 36c8314c |
| A camp took a `pending` label edit of a forgotten book for past. | 301999 at 36c8314c |
| The receipt of an edit's first copy, on top of its retry, left the two answers unlisted. | 321759 at 2662ece6 |
| Any receipt that replaced its own tentative row dropped the tentative edits below it. The first mend had covered only rejections. | 380118 and 380496 at bc055573 |
| A camp took a thief's edit under another's archived id for past. | 400493 at d5bf5071 |
| A dispatcher's nine answers became one, which was listed without a cause. | 400667 at d5bf5071 |
| A camp had forgotten a lost book, so it rejected a waiting amend that a voter booked. | 400892 at d5bf5071 |
| A voter counted the time of an answer about another's booking, which a base had dropped. | 420271 at f083dd45 |

The judges were wrong more often than that. Each of these changes is for a second reader.

| false alarm | change |
|-|-|
| A voter outside the roster lacked a hash. | It must have the commit on the list that it will ask for. Members must still have the hash. |
| An express copy named the thief's other twin, and two twins differed only in a hold's secret. | The ledger picks the twin by its id, and by its result. |
| A slow sync outlasted the mending, and raised its alarm. | The machine still counts as one whose disk was slowed. |
| A put that was partly superseded went on to supersede an earlier put in that part. | The API was silent, and this is the safer reading. The model, the check and the API now say so. |
| An edit seemed to replace the shared answer of a later edit in its batch. | It doesn't, which demands more. |
| A mark or an edit seemed to replace answers that were not open in its view: a waiting `seen` had hidden them, the camp had forgotten them, or the booking was another's there. | Those are only possibly replaced. |
| A different write under an edit's id counted as a second answer. | It is only possibly one. |
| A receipt confirmed a row that had already overwritten a tentative edit, or rejected the book that a tentative cancel had ended. | Neither edit need show. |
| A receipt stated a row after an edit had been rejected or had lost its id, which the view could not show yet. | That edit need not show either. |
| A stray client sent a crew's refused write in its name, and the crew heard no answer. | The crew's belief is void from then on, as after any refusal, until it hears again. A later `pending` doesn't make it count on the old slots. |
| A mark named an outage that its view had from a copy which was then lost. | The model asks whether the view had any copy. |
| With `--offices`, a hold had to be in force "without faults" while offices failed, and a camp was cut off during the timed failover. | Such a run counts as one with faults, and the camp is cut off afterwards. |
| `torture` looked a declined entry's write up by its id, which it has none of. | It must equal a write that was sent as urgent. |

## What a seed costs

A mixed seed took 2.6 s of a core on average. The checks were about 30% of that, and the rest is the replicas, with no function above 3%. These are processor seconds for seeds 1037 to 1048, each run once on a busy machine.

| | seconds |
|-|-|
| 2e7a3339 | 21.5 |
| `checkFinalRows` remembers the commit at which it found a row, and reads only the rows that it still seeks. This includes the new replay to the byte. | 18.4 |
| With that, profile-guided optimization | 18.9 |
| With that, `GOGC=1600` in place of 400 | 17.5 |
| With that, no collection below 600 MiB | 16.9 |

A worker now has 100 MiB of ballast, which does about the same as the last row and can't make a large seed thrash.

**A wrong guess:** reading each change by its owner and time looked cheaper than listing them all. But every read scans all notices, and a seed with 25,000 commits spent 66 s there. Now the ninth read lists them all once.
The slowest seed that we profiled, 329, was not in the checks at all. Half of its 176 s went on revocations, each of which unpacked every notice at every replica.
