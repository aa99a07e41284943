# Judging the timesheet by what the crews were told

**Decision.** The timesheet and the list of requests are held to four properties on random stories, played on real replicas. The judge knows only what each crew was answered or had read, and what the office showed. It was written without reading the timesheet's code.

**Figure.** At d88f53c1, of 50,000 fresh stories, 174 have a difference (0.35%), and in one no limit explains it. **So the goal of under 0.5% is met, and that of no such story is missed by one.** On 0.3.1 it is 7.95% and 7.59%.

[With mishaps and marks](#with-mishaps-toward-041), the last of eight runs had no fault in 50,000.

**We would undo** it if the real replicas made the test too slow or unsteady to run on every change. It would then move into the simulation, and lose HTTP and the export command.

## The problem

Each search of worked hours had found about thirty bugs, and each round of fixes had made a dozen. The model and the independent check did not stop that, because they follow the rules case by case. When a rule paid the wrong crew, so did they.

A study then played 10,000 stories of one booking in a script, and kept the truth from HTTP answers alone. The export of 0.3.1 had a wrong hour in 475, and a prototype that reads only the log in 33. But the script and the prototype had one author, and the stories had no wrong clocks, retries, sessions, request numbers or bookings of several units.
The study asked for a test by somebody else, with a rule for stopping: in 50,000 fresh stories every difference is one that no log could avoid, and under 0.5% have one.

## How a story is played

[The lab's manual](../internal/lab/README.md#stories) has the properties. These were the choices.

| | chosen | other | why |
|-|-|-|-|
| What runs | Four processes for each 500 stories | The simulation | It has no HTTP and no command line, and can't run an earlier release. Processes cost 25 to 40 ms of processor time a story. |
| Time | All clocks leap an hour | Clocks that run fast | A step may then take as long as the load makes it. Hours are compared at their middle. |
| After a leap | Each place is asked the time by a book whose fallback gets only time to come | A pause of 2.5 s, as in the script | No pause is long enough at a load of 300. |
| Sessions | Each person has one, and mostly takes stale answers | None, with the script deciding which reads are current | Real clients have them, and `pending` then comes by itself. |
| What a crew wants | What all edits, by anybody, leave of its book's window | The last word | Which word is last is a rule of the product. The intersection is the same in any order. |

The stories' shares were set before the first run, and have not changed: half the stories have a dispatcher, half a rival, 30% lost answers and resends, 40% further books under the request, 15% crews that take `pending`, and 10% two units.
The laptop's clock is drawn again in one hour of five. In one cluster of twenty it may once wake fast in the dark.

## Limits

The study lists six cases in which two histories leave the same log. We added a seventh after seeing its stories, and still count them as differences. A difference is put down to one only by what happened in its story.

| Case | A difference belongs to it if |
|-|-|
| A `pending` answer that is never acknowledged | The crew had one, and had not acknowledged since. Either the write or its book was still in a dark camp, or the crew had read a tentative change. Only the latter excuses an hour that is in neither column. |
| A fast laptop after a power cut | Somebody wrote or read about the booking in that camp, in an hour in which the camp was dark, its laptop was fast, and its answers had the laptop's time. |
| A bare resend under another `CLIENT` | An edit was sent again without ticket or session, after a later one with another `CLIENT`. |
| Dispatch changes a dark crew's booking | The crew had read a dispatcher's waiting edit, and not acknowledged it. Mostly this case makes no difference, since the crew has not heard all news and its hours need only be listed. |
| Two replicas answer one write differently (the seventh) | One copy of the crew's write was granted and another was not, one was still in a dark camp, and the hour is listed. |
| A refused rebooking can't shorten a need | It makes none, since the judge doesn't object to a request that is listed needlessly. |
| The primary lacks an edit's body | It is not played. |

No limit excuses an hour that is paid twice.

## What it found

The first two columns use seeds from 100,000, and the last from 5,000,000. Each was the first run of those seeds on that program, and nobody had mended it by them. A story can be in several rows.

| Stories in which | 0.3.1, of 10,000 | 273e841d, of 50,000 | 325ebca4, of 50,000 |
|-|-|-|-|
| an hour is in neither column | 257 | 0 | 0 |
| an hour is only under another crew | 167 | 3 | 0 |
| an hour is only under another incident | 81 | 15 | 4 |
| an hour is only in `lost_hours` | 316 | 4 | 4 |
| an hour is paid that nobody was given | 30 | 0 | 1 |
| an hour is paid twice | 2 | 0 | 0 |
| a request has no unit and is not listed | 0 | 2 | 1 |
| two bookings of a request are not listed together | 21 | 0 | 0 |
| **any fault** | **759** | **24** | **9** |
| limit: a `pending` answer | 42 | 151 | 114 |
| limit: two answers | not yet a class | 103 | 104 |
| limit: a fast laptop | 15 | 11 | 9 |
| **any difference** | **795 (7.95%)** | **287 (0.57%)** | **235 (0.47%)** |

The last 50,000 took 4 minutes 23 and 1,490 processor-seconds, with 20 clusters at a time. They had 198,719 writes, 10,256 retries and 304,258 worked hours. Of the 37,241 hours under `lost_hours`, the crews had worked 10,994. At 273e841d it was 10,794 of 33,905.
Another draw may well exceed 0.5%. Chance alone moves the count by about 15, and one cluster that goes by its fast laptop has added 35. The 94,000 stories that we mended by ended at 0.48%.
The judge for 0.3.1 lacked the two classes that were added last, which can't touch its first two rows. The property for requests can fail too: with diverted requests left out of the list, 32 of 1,500 stories broke it.

**The first version of the new timesheet** passed the study's own script as well as the prototype did, and had a fault in 0.7% of these stories. Five in six came from a retry that was answered otherwise than its first copy. Most others were handovers and labels that a crew had acknowledged in a dark camp.
It also paid a `pending` amend's result at once, though a replica that answers so is behind the session, and the crew can't read there either. Those were mended together. The stories also showed that a crew was never told when its own new incident came out otherwise, if a later edit had replaced that answer.

**The 24 of 273e841d** were mended by saving each cluster's log beside its stories' records. A changed timesheet could then be judged on all 50,000 in seven seconds. That also caught two of our own mistakes before they landed.

| | stories | what became of them |
|-|-|-|
| A crew is not told that its own new incident came out otherwise. | 10 | Seven are mended. A later edit of the session had committed first, and had named that answer as replaced. The other three are `pending` or a step. |
| Dispatch hands a booking over and also edits it, with a camp dark. | 7 | All are mended [in the timesheet](timesheet.md#what-we-got-wrong). |
| A retry, hours later, undoes or backdates what the crew had gone by. | 5 | Three are mended. 147800 and 149854 are like the last two rows below. |
| A request is not listed. | 2 | Both are open. |

**The 9 of 325ebca4:**

| | stories |
|-|-|
| A crew is not told that its `pending` change of the incident was rejected. | 5009390, 5015981 |
| A crew or its relief is not told which incident stood, after a retry was refused. | 5023094, 5045147 |
| A request is not listed. The crew gave the id of a dispatcher's booking, in a camp that lacked it. | 5048943 |
| A write is sent again without its ticket after a later edit, and gets another unit. The timesheet pays that one and lists the first, which the story's crew kept. | 5021401, 5035787 |
| Dispatch changes the booking of a crew that is in a dark camp, and the crew's hours are only listed. | 5002605, 5005467 |

We take the last four for limits that the judge doesn't recognise. It sees two answers only if one was a refusal. And it takes a crew to have heard all news whenever the office lists none that is new, as after an answer that was lost. We counted them as faults.

**Since then** the five have been [mended](needs-that-arrive-out-of-order.md), with three more ways not to be listed that other seeds showed. Six of those stories are pinned as tests. The judge has learnt the two limits, as narrowly as they are worded:

- Two granted copies excuse an hour only while one is in a dark camp, and only for a unit that one of them had and the other lacked. That unit must be listed, or be the later copy's and be paid.
- Dispatch's edit excuses an hour that is only listed, if the crew has last written in a camp that is still dark and lacks the edit, and the office doesn't show that unit.

Those 50,000 then had two faults and 224 differences (0.45%). Both faults were about incidents, and the two stories passed once those were mended too. **Fresh seeds from 6,000,000 had 205 differences in 50,000 (0.41%), and two faults:**

| story | |
|-|-|
| 6037875 | The timesheet paid the first copy's unit, where the crew went by its retry's. A ticket gives both copies one time of making, so their commits had ordered them. Mended: their answers now do. |
| 6016887 | A dispatcher's amend was refused at the office and `pending` in the camp, where the crew then heard of it. The timesheet pays the committed row and lists the other unit. We take that for the limit of two answers, which the judge knows only for a crew's own writes. |

The first 16,000 of those had 66 differences after that fix, and 68 before it. One was a new fault, 6006302, which is [since mended](which-answer-was-heard.md). A log written by hand shows it with and without the fix, so chance in the timing had hidden it.

A retry follows its lost answer within the second, and the log has whole seconds. So the timesheet can't always order the two copies, and such a story may differ in one run and not in the next. A real retry follows a timeout, and a pause would remove some of the 104. We did not add one after seeing the figure.

## The stopping rule at 0.4.0

Each run has 50,000 stories, and took 7 to 9 minutes and about 1,500 processor-seconds with 14 clusters at a time. The judge was the same in all.

| program | first seed | with a difference | `pending` | two answers | fast laptop | dark crew | faults |
|-|-|-|-|-|-|-|-|
| 7dbed3d3 | 7,000,000 | 201 (0.40%) | 86 | 101 | 7 | 4 | 3 |
| with [retries and waits in the log](which-answer-was-heard.md) | the same | 149 (0.30%) | 86 | 57 | 0 | 4 | 2 |
| 6347e1d5 | 8,000,000 | 157 (0.31%) | 90 | 60 | 0 | 4 | 3 |
| d88f53c1 | 9,000,000 | 174 (0.35%) | 114 | 58 | 0 | 2 | 1 |

Whether a camp goes by its fast laptop depends on the load, so that column's fall is no gain of ours. The limit of two answers is the seventh, which the study's table lacks.

| fault | | |
|-|-|-|
| 7033590, 7044787, 7033797 | The order of two copies was guessed, or an acknowledged label ignored. | [Mended](which-answer-was-heard.md). |
| 8019393 | A crew read the tentative fallback of a dispatcher's `pending` book. The commit cut off its first hours, which were then in neither column. | Mended: they are listed. |
| 8039597 | A dispatcher's edit, which the crew had acknowledged, ended the crew's own later word when it committed. | Mended. |
| 7005984 | Dispatch diverted the booking of a crew in a dark camp, and the hours are listed. | A limit. The judge misses it since the crew's last act was a read. |
| 8029951 | Dispatch released a booking whose crew had an extension waiting in a dark camp, and the hour is listed. | We take it for the same limit. The judge misses it since the crew had left that camp. |
| 9012239 | A crew asked again under the id of a dispatcher's book that the primary had yet to get. That is refused as `no_rights`, and not listed. | [Open](../README.md#needless-refusals), and so at 7dbed3d3 too. To list it would give a request's row to a crew that had only guessed another's next id. |

We did not teach the judge those two limits, since that could only make it looser. So a run of 50,000 will mostly still fail by a story or two.

## Where the judge was wrong

- **A leap looks like a power cut,** so every hour tests a replica's worst case. Two kinds of weather then misdated a whole camp, and the run waited for the right time in vain. A laptop that is an hour slow and leaps by an hour looks as if it had been set right. And a laptop that is set fast in the dark wins if no two clocks have agreed since the leap. The first is an accident of whole hours, and the second is the known limit, so both left the ordinary weather.
- **Under load, 2 clusters of 20 still waited in vain.** We infer that a server had noted the laptop's error between its own leap and the laptop's, or not yet at all. The clocks now leap together, and a dark camp that keeps a fast laptop's time for 15 s has that hour noted as the limit. So this test can't show that the clocks are right in such a camp, and only counts the writes that were misdated.
- **"The crew has heard all news" was the hard part.** We began with the office's list of changes. That misses a change which has left the list, news for a relief that only a dark camp knows of, and a cancel that has come ahead of its book. Each showed as a false fault in one of some thousand stories.
- **A crew ignored the slots of a stale answer for ever,** while the product took it to be told. It now reads the booking when it next can.
- A crew heeded a retry only if that was its last write of all, and took no new incident from a `pending` amend that also had needs. Two units that nobody had been shown also counted as paid twice.

## Not played

Backups and forgotten seasons, files that go back to a camp, outages, searches, `if_version`, plans of several steps, holds that come into force, level 3, and a server or voter whose clock is wrong. Nothing happens within an hour, so the rules for single minutes are left to the table of the timesheet's own tests.

## With mishaps, toward 0.4.1

The stories now also play carried files, a lost disk whose writes are sent again, archives, revocations with a thief, urgent writes, and units that sites add in the dark. `--plain` leaves those out, and the pinned seeds use it. The shares were set before the first run.
The judge has two more properties. An hour that is paid without a mark must be just what its crew went by, and closed pay must stay as it was. A difference at a limit must also [have a mark](doubtful-pay-has-a-mark.md).

Each run below had new seeds, and is given as it came out. We then mended its faults on its saved logs and records, which takes five seconds for 50,000 stories. A run of 50,000 took about 8 minutes and 1,500 processor-seconds, with 12 clusters at a time.

| run | first seed | stories | with a difference | faults | what the faults were |
|-|-|-|-|-|-|
| 1 | 20,000,000 | 4,000 | 67 | 29 | [A resent release for later](bugs/a-resent-release-for-later-became-a-correction.md), [an earlier edit of dispatch](bugs/an-earlier-edit-of-dispatch-undid-the-crews-own.md), four gaps in the new marks, and cases that the new parts of the judge lacked. |
| 2 | 20,100,000 | 13,000 of 20,000 | 181 | 8 | [A lost first answer](bugs/a-lost-first-answer-was-dated-by-its-resend.md), a pending book's fallback, and a dispatcher's late retry. 14 clusters failed, since an archive is refused for time in which a hold was in force. Those with an archive now have no holds. |
| 3 | 20,200,000 | 30,000 | 1,219 | 12 | Four were the release for later, whose fix this program lacked. A ticket has only the minute, and a handover passed on a thief's incident. Three were a fast laptop. |
| 4 | 21,000,000 | 50,000 | 2,401 | 11 | In five, a carried word held for a crew that had never been at its site. One was a request under a dark booking's id, which is mended since. In three a crew's acknowledgement had gone with the disk. |
| 5 | 22,000,000 | 50,000 | 1,437 | 8 | Five were about the labels and the owner that a handover's site had shown. [One is open](bugs/a-relief-is-not-told-of-an-earlier-incident.md). |
| 6 | 23,000,000 | 50,000 | 2,240 | 3 | A carried handover, a dark copy of a lost book, and a request's second booking that was only listed. |
| 7 | 24,000,000 | 50,000 | 2,873 | 6 | Two more such bookings, and a retry under another site's name that passed for a sign of that site. Two were the judge's, as below, and [one is open](bugs/a-rejected-release-can-end-the-pay.md). |
| 8 | 25,000,000 | 50,000 | 1,742 | **0** | |

Run 8 had 1,085 stories at the limit of an archive, 482 of a revocation, 75 of `pending`, 52 of two answers and 21 of a carried file, all with marks. In 40 a destroyed answer left hours **without a mark**, and in 28 with one.
One clean run after 3 to 11 faults in each of the four before it is no proof that the next will be clean. We expect a story or two in 50,000.

Of 100 paid hours, 8 have a mark. The stories with a difference are no longer comparable with those above: most are writes that commit after an archive, which these stories make an hour or two after the time that it closes, while camps are dark.

**Some differences can have no mark,** since the log has no trace of their cause. One is a write that a fast laptop has misdated. The other is an answer that went with a disk, where nobody had its ticket or another copy had committed first. A replica takes no ticket for an id that it knows to be final. Each was in 0 to 41 stories of a run.

**What changed in the judge.** A second reader, a model, has read it, and objected to the last row.

| change | |
|-|-|
| Stricter | The two properties, and the demand for a mark. Units are compared in any spelling. A thief's waiting write doesn't count as news that a crew has yet to hear. |
| New limits, before run 1 | A carried file, a write after its archive, and a crew's own revoked write. The old limits that ask whether a write lies in a dark camp now ask whether that camp is still dark. |
| After run 1 | The limit of a destroyed answer, which needs no mark. A revocation also excuses a crew that has had word where a thief's write waited. A crew that has only read a waiting change, and then not found the booking elsewhere, counts as never told. |
| After runs 2 and 3 | A revoked `rewrite` excuses earlier hours. A fast laptop needs no mark. |
| After runs 4 and 7 | More units than were shown are not "paid twice" after a late correction of closed time, or a thief's amend. They are still reported as paid to nobody's word. Two bookings are final even if the office shows another owner. |
| Taken back | After run 7 we let a retried release with a final rejection count as `pending`, which is what it records. A second reader, a model, called that a weaker promise, so it is [an open bug](bugs/a-rejected-release-can-end-the-pay.md). Run 8 has no fault without that excuse either, judged again from its records. |
| In the stories | After a lost disk, a crew reads again the bookings of which it had word there. Until then it has not heard all news. |

**A booking's `slots`.** The known issues said that these are wrong in 3 of 1,031 stories, by a script that we no longer have. We compared the final slots with the worked hours in the 12,016 stories of run 5 that have only one crew and no archive or difference.
Of 7,995 with one book and every answer granted, 9 differed, each after an urgent write that overtook the adding of its unit and so got its fallback. The others, 206 of 4,021, had a second book, a refusal, a `pending` answer or a retry.
In those 9, and in each of 15 that we read from runs 2 and 3, a commit had decided otherwise than the crew was answered. Slots can't follow the crew there. The time is free for others from that commit on, and the primary doesn't know when the crew will hear. So that entry has moved to [the limits](../spec/limits.md#pay).
