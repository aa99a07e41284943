# Aimed checks

**Decision.** Random faults are not enough, so `emberlab torture` also aims. Its clients follow events, roam, reuse ids and send costly writes.
Some of its faults take several steps in a set order, and it ends with drills in which an answer is owed.
Against the binary of 3a356a2 it now catches 13 of the 15 findings below, where it had caught none. The other two are in the page and the command line, which it does not use.
We would undo a part of this if it raised false alarms, or if a drill went for a long time without catching anything that a quicker test does not.

## The problem

At 3a356a2, 1.9 million acknowledgements under 736 faults gave no violation. Then somebody used the system in an ordinary but aimed way, and found nine wrong answers and six stalls.
Three things had hidden them:

1. **The judges did not look.** Neither torture nor the simulation read events, and no judge knew who had sent a write.
2. **Amid faults everything is excused.** A 503, a `pending` or a late commit is always allowed while some replica may be cut off, and a fault began every two seconds.
3. **The independent check was written from the documents.** Where they called a defect a limit, it did not look further.

## Each finding

"Caught" is what torture reported against 3a356a2, in one run of two minutes with seed 1, and its drills. That binary also fails thousands of requests only because it lacks `if_version` and takes no event's id as a token, and we don't count those.
The earlier independent check is not in the repository,
so what we say of it comes from its verdicts in the `docs/guarantees.md` of that commit.

| Finding | Why it was missed | What closes the gap | Caught |
|-|-|-|-|
| 1. An event stream is silent when `booked` becomes `rejected`. | Torture and the simulation had no streams. The documents promised only that events miss no *commit*, and that held. | Listeners resume at one replica after another, and read their own writes beside the stream. A result that is shown for 5 s and not told is a violation. The "late rival" fault and the long-tail drill make results change. The simulation has a listener too. | 5 times |
| 2. An earlier amend undoes a later one. | The result was right for the order of the log, and nobody judged that order against the order in which a client had sent its changes. | Rovers change one booking and one resource from a different replica each time. The judge uses only the order of sending. | 1,169 times |
| 3. A different write passes for a retry. | All of torture's clients had one name. The simulation *defined* a retry as the same body from anybody. The 32-bit fingerprint was a documented limit, which chance meets once in 4 billion tries. | Each client has its own token, and a write is its text with its author. Clients send each other's very writes, and one pair of bookings whose old fingerprints collide. | 166 times |
| 4. A read goes back on an event. | An event was not counted as something that a client had seen. | An event raises the client's floor, and its id goes into the token. | Yes, as a violation of P5 |
| 5. A search budget rejects a booking whose last fallback is free. | The simulation has 6 resources and torture had 600, so no search met the budget. The documents called it a limit. | A second fleet of 4,000, and bookings with 15 vain searches before a free fallback. The model knows no budget. | Once, after which the model stops |
| 6. An old folder shows a booked tender as free. | A restored replica nearly always had a peer in reach, and every read had a token, which protected it. | A fault restores a replica while it is cut off and its neighbours are dead. Some reads have no token, and a replica is held to what it has served before. | 423 times |
| 7. The page's Change form undoes an amend. | No check saved that form after somebody else's change. | `demo.TestChangeFormUndoesNobodysChange`. Torture judges `if_version`, on which the form now rests. | Out of reach |
| 8. An import returns broken units to service. | The check tried one sample of each format. | `TestImportLeavesAloneWhatTheFileLeavesOut` | Out of reach |
| 9. A part of a batch commits. | Torture's batches had at most 8 writes, and a client sent them again after a kill, which completed them. | A replica is killed as soon as it shows a part of a batch of 10,000, which is not sent again. | 24 times, [at the second attempt](#what-failed) |
| 10. One costly batch stalls every site. | No load was costly, and a late commit was no violation before P7's minute. | The costly-backlog drill owes each write at an office its commit within 2 s, and must settle within 60 s. | 23 late commits, and it did not settle |
| 11. A backlog against a full fleet settles late. | The fleets were never full, so searches ended early. | The full-fleet drill. With its default of 20,000 bookings it took 30 s then, and takes about 5 s now. `--backlog 200000` is the real size. | 31 late commits at an office |
| 12. A dead voter and a restart stop commits for ever. | Every fault was undone before P7 was judged, so no voter stayed dead. | The lost-voter drill. | Once |
| 13. A crew that has been at an office gets only 503 in its camp. | That is what P5 asks for, so the judge approved. | Clients choose `stale=ok`, and a drill owes them answers. | 3 times |
| 14. An acknowledgement takes 2 s. | A write could take 15 s before that counted. | An acknowledgement may not come 1.5 s after that of a later write to the same replica. That does not depend on the machine's speed. | Once |
| 15. A laptop that comes home finds no neighbour. | Moves were random, and the camp's server or uplink soon came back. | The homecoming drill. | Once |

`internal/lab/history` has a hand-made record for each rule. Each is judged twice, with its error and without, so a rule can neither sleep nor cry wolf.

## What failed

**Our first fault for finding 9 caught nothing.** It killed a replica in the middle of 10,000 tiny cancels, and in 8 such faults against 3a356a2 no batch was torn.
We think that so few bytes reach the page cache before the first commit, and a kill keeps the page cache. With notes of 1,000 bytes, 18 faults tore 24 batches.
A check has not been shown to work until it has caught the real bug.

## What it found in the rebuilt core

| Defect | Cause | Mend |
|-|-|-|
| An open stream never told the first result after `pending`. | Only a result that replaced another one at the same replica counted as a change. | A first result is news too, unless this replica gave it in the acknowledgement. That also covers a write that was `booked` at one replica and first runs as `rejected` at the stream's. |
| A replica answered 404 for a write that it had acknowledged 0.4 s before. | A stale read dropped the whole session, and came while the view was being replayed. | A stale read keeps the client's writes that are here. A read of a write that is held but not yet executed waits, with a session or without. |

We had also suspected that a resumed stream held the replica's lock while it repeated a long tail. With 220,000 writes that took 0.75 s in all. It now takes 1,024 results at a time.
Our first pages counted every change, whether or not the stream wanted it. On a starved machine each page queued for the lock, and torture saw an event come 7 s late. A page now passes over 65,536 changes.

One replica ended without a word while it was paused. A stopped process runs no code, so the signal came from outside, but we never learnt which or from whom.
The lab now writes into a replica's log how it ended.

## The runs, and what is still open

Each run had 9 replicas, 1,000 writes a second and the drills, on a shared machine of 32 cores whose load was mostly between 60 and 200. The code changed between runs.

| Seed | Minutes | Faults | Violations |
|-|-|-|-|
| 1 | 2 | 65 | 2 for the result after `pending`, and the replica that ended while paused |
| 2 | 3 | 99 | 1, the 404 |
| 3, 4 | 3 each | 103, 106 | None |
| 5 and 2, side by side, at fc0f9c2 | 3 each | 102, 97 | 97 late acknowledgements and 3 late events |
| 5, and later 2 at 23718d7 | 3 each | 103, 97 | None |

**The late acknowledgements are not mended,** and the last two runs don't clear them, since each ran alone. At a cut-off replica with a few thousand tentative writes, even a simple read took about 0.3 s,
and acknowledgements took 2 to 4 s. We think that the requests which wait for the view all take the replica's lock again each time that it moves, but have not shown it.
Nor is one of the late events mended: its stream resumed 154,000 commits back, and spells each commit out before it looks at the prefix.

## Strictness that the redesign had lost

We read every change to the simulation, the end-to-end tests and the judge since 3a356a2. No limit on time had grown, and no workload had shrunk. Three checks were weaker, and are restored:

- **The order between writes, beside a thief.** A write that he has left parked is excused from it. The new test for that also took in every write but the first of any ordinary run that he passed on.
  It now looks at what the receiver holds afterwards.
- **The completeness of a view.** Any replica could excuse itself by saying that it replays only its own writes. Only a voter may.
- **A long backlog after a long absence,** on real processes, had been deleted together with the prelude that it also tested.

One new exemption is right. Beside a thief, a replica whose folder is old need not serve reads while no honest member of its camp has the commits of its mark.
Two old ones are gone: a laptop that a thief has lulled must now settle like any other, and no honest replica may refuse another's message.

## Rules level 2

The judge learnt early results, urgent writes, changes, `keep`, holds and diverts from the documents. It takes what a write was shown, and what an owner believes, from the answers on the record and not from the log.
The first six runs, of 70 to 120 s, and a reading of the code found these faults.

| fault | found by | test |
|-|-|-|
| A `stale=ok` write that was accepted as `pending` was answered with slots, which its hold then ignored | seed 1 | `TestStaleAnswerIsOneThatTheWriteRecords` |
| A view rebuilt in haste for receipts revived cancelled bookings | seed 2 | `TestHasteRevivesNoCancelledBooking` |
| It could also undo a session's later amend | reading | `TestReapplyDoesNotUndoASessionsLaterAmend` |
| Streams were silent for over 5 s while they spelt out 50,000 commits of other clients | seed 2 | `TestStreamThatResumesFarBackPassesOverOthersInFewSteps` |
| A camp relied on its hold after 68 s, since it counted from when it noticed the cut | seed 3 | the drill "a hold stands" |
| One read at a camp with 49 streams made the session wait for the log. The limit was raised to 64, and later to 512 | reading | `TestSessionKeepsTheEarlyResultsOfAnOrdinaryCamp` |
| A `stale=ok` write was decided without its session's last write, and not marked stale | seed 5, on three cores | `TestAnswerIsStaleIfTheWriteWasTakenBehindItsSession` |
| A crew that had waited for its booking was not told of a cancel | reading | `TestACrewThatWaitedForItsBookingIsToldOfACancel` |

The judge itself was wrong twice. It took the primary's own writes for a client's, and it expected a change after a `pending` whose copy had been wiped.

One wrong guess hid a fault for a while. In one run 23 writes committed before earlier ones of their sessions. We put that down to the turns that sites take at a busy primary, and excused a write if the other site had a backlog.
A reviewer then read the record. The primary had held only a few dozen tentative writes, and the backlog was still in its camp. In the case that was traced, a `stale=ok` write had not been marked stale, which is the fault that seed 5 found later.
Turns can still reorder a session's writes, so the excuse stays, but only if the other site has had its share before the passing write commits. That record fails again under this rule, and none of five later ones needs the excuse.

Two things are open. In the drill "crews first" an urgent write took 9.4 s, 9.9 s and over 12 s in three runs of four, behind a backlog that is bulky and not long. And on three cores, one acknowledgement in about 100,000 took 3.5 s.
