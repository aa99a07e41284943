# The list compares a set of open answers with what stands

**Decision.** Each copy of an owner's write records its answer, and which answers that replaces. A booking is listed while an open answer differs from it, or can't be trusted.
[spec/changes.md](../spec/changes.md#when-a-booking-is-listed) has the rule, and package `changes` its argument. It replaces [one value of what the owner knows](changes.md), whose last form is at 172bb3d7.

**Figure.** In 40,000 random orders of a crew's writes that share no session, the old list left 887 changes untold, and this one none. On the benchmark's traffic it lists about 14% more, nearly all of it cancels that were answered `pending`.

**We would undo it** if roaming crews came to ignore a list that tells them what they know. [A later entry](names-of-answers.md) has the remedy for `stale=ok`.

## The problem

What an owner knew was one value, overwritten in the order of commits. A crew's words are only partly ordered, so the rules had to guess which was the last.
Counters, fences, doubt and trails were successive guesses, and each mended some stories and broke others. Three were still open: xreach-8, xthief-6 and sweep-7.

## How many more are listed

`emberlab bench settle --size small --seed 4101`, three runs of each, at the end of 3.3 million commits of which nobody acknowledges any:

| kind | 172bb3d7 | 66b1251c |
|-|-|-|
| `moved` | 67,800 to 70,100 | 65,800 to 66,500 |
| `gained` | 43,200 to 49,900 | 37,700 to 40,000 |
| `lost` | 12,700 to 14,100 | 14,700 to 15,300 |
| `amended` | 5,100 to 5,300 | 5,600 to 5,700 |
| `cancelled` | 151 to 183 | 25,700 to 26,900 |
| these five, the median | 133,000 | 151,000 |

The old rules took a crew whose cancel was `pending` to know that its booking was gone. The number of `pending` answers varies with the machine's load.

Roaming crews were tried on real processes, with 500 bookings of four writes each and both camps cut off, in one run of each:

| | listed at 172bb3d7 | now | untold at 172bb3d7 | now |
|-|-|-|-|-|
| One device at one replica | 34 | 33 | 0 | 0 |
| One that roams, and loses 2% of answers | 162 | 214 | 0 | 0 |
| The same, losing 20% | 192 | 309 | 0 | 0 |
| Two that roam | 110 | 204 | 13 | 0 |
| One that roams with `stale=ok` | 35 | 212 | 0 | 0 |

`booking.TestRandomStories -stories 2000` tells 40,000 orders of each sort. It counts a listing as needless if the crew's last answer was right.

| ids and sessions | needless at 172bb3d7 | now | untold at 172bb3d7 | now |
|-|-|-|-|-|
| One `CLIENT` | 9,688 | 9,318 | 0 | 0 |
| Two | 11,064 | 9,312 | 0 | 0 |
| No counters | 12,270 | 9,306 | 0 | 0 |
| Neither a session nor a `CLIENT` | 10,490 | 10,313 | 887 | 0 |
| With a thief | 15,722 | 12,089 | 0 | 0 |

Those stories assume that a replica has the session's earlier writes whenever it answers, which flatters the new rule.

## How answers are named

The design named an answer by a four-byte hash, and had each edit list the hashes that it replaces. We built neither.

- **A name is the copy's stream and number.** A follower knows those from the commit, so the usual answer costs no byte. A thief can guess a later name, but only one that he then races for, and his revocation lists it again.
- **What an edit replaces is a commit and a few names.** It replaces every answer that had committed in its view, the tentative ones that it names, and the earlier ones of its own stream. A camp's whole backlog has the same commit, which costs the link almost nothing.
- **A replaced answer that has yet to come is awaited.** The name goes when its stream passes it, so nothing grows for good.
- **A result states the notice whole,** as it does the row. So a receipt and a replica with a base need nothing else. The price is paid by a booking with many open answers, so more than 8 became one "unknown". That is [now 32](names-of-answers.md).
- **Most bookings have no notice.** Their one answer came out as it was shown, and two columns of the record name it. With those, `BenchmarkApply`'s two million bookings take 147 MB where they took 125, though every write there leaves a notice.

A mark is never split over a batch, as the design had it. One write has room for about 1,900 outages, and a mark names the new ones first, so a second `seen` takes the rest.

## What we guessed wrong

We replayed the story of every mended bug against the new rule before deleting any test. The simulation, the independent check and a second reader then found more. The design's model had left out outages, revocation, archives and owners, and that is where all of these lay.

- **That a camp could pass over a retry of a forgotten write.** A voter records its answer, so the camp listed less. It now tells of it as a voter would of a duplicate.
- **That a change lasts as long as its slots.** The crew may go by an answer that was replaced, or by a result that it waited for. An answer in doubt now carries the end of all that.
- **That any edit of the owner's ends the news of another's.** An answer shows slots and no labels. A crew that lengthened its booking never heard that dispatch had sent it to another gate. Only a mark, or an edit that ends the booking, replaces that news.
- **That an edit which is answered twice must always be listed.** If both answers and the result say `rejected`, nobody can be wrong. Every rejected urgent edit was listed, since it has two copies. That failed 32 of 224 seeds.
- **That a notice which came ahead of its book could wait for that name's book.** After a handover the book is another name's. Any write that takes the id now wakes it.
- **That an outage's hash could be mixed with its owner's by XOR.** Any crew could then acknowledge another's outage. The two are kept side by side.
- **That a `seen` could restate each lost book that it ends.** 125 marks then made a result too large, for ever. The state now ends the book when it records the mark.
- **That the mark's answer could stand for that.** A mark that is awaited, or is one answer too many, leaves none, and an amend then revived the book (seed 171791 at 14a8ed10). The notice now has a flag.
- **That the answers could say whether the owner has edited since another did.** Answers that have become one can't, so a change named the wrong author (211318 at 2e7a3339). The owner's edit now clears the name.
- **That an edit of another's booking needs no answer.** See below.

## Edits ahead of a handover

A crew is given a booking in a dark camp, acknowledges that, and edits it at an office. The edit commits first and fails, and nothing told the crew (171647 at 14a8ed10).

| option | |
|-|-|
| Record every `pending` edit | A dispatcher would be listed each booking that it edits during a rush, as `lost`. It also misses a cancel that was answered `applied`, and a dispatcher's amend that the handover undoes. |
| Keep the author's whole notice asleep until the handover | A dispatcher who has given a booking away has a live notice, and its next edit would be listed. |
| **Record every such edit, and count that answer only while the booking is its author's** | Chosen. It costs one more notice for each amend of another's booking. A crew's `pending` edit counts at once, since the handover may never come. |

The random stories then showed an older fault. A result that restated a forgotten row for a stranger's notice brought it back without its owner's, and the camp took the owner to know it. Such a result now has both.

## A revocation after an archive

A revocation lists again what its token has replaced. We had thought that a base can't know which bookings those will be, so only voters listed the ones that it had left out.
It need not know. A thief can hide open time only where a booking's slots or answers have once reached into it.

| option | |
|-|-|
| Let those changes lapse at voters too | It hides a real loss everywhere. |
| Restate the rows in the revocation's result | That has room for about a hundred. |
| Make a new base after a revocation | Every camp would fetch it over its thin link. |
| **Remember how far each booking has reached, and keep those that pass the archive** | Chosen. A base gains the bookings for open time that were cancelled, lost or moved away. The change of any other lies in archived time, at voters too. |

Our first form kept that minute in a table of its own, and a dead write then took 7.1 bytes of memory where 4 are allowed. A dead record has no use for its first slot's start, so it holds the minute there, on the shelf.

## Stale edits

With `stale=ok`, each edit at a camp that lacks the device's previous edit leaves both answers open. We tried letting it replace the answers of the waiting writes that its token names (3d4abbbc, six lines), in one run of the roaming crews above:

| with `stale=ok` | listed, as it stands | listed in the trial | differ in the trial | untold |
|-|-|-|-|-|
| One that roams, and loses 2% of answers | 212 | 47 | 32 | 0 |
| The same, losing 20% | 309 | 199 | 73 | 0 |
| Two that roam | 196 | 114 | 66 | 0 |

We took it back, for three reasons. A token doesn't say whose writes it names, so where a dispatcher and a crew share a session, the crew's amend would replace the news of the dispatcher's label before that has come.
The independent check takes an edit to replace only what commits before it, and would have to allow more. And a token names only the last write of each stream, so the run flatters the trial: its crews have one booking each.
To replace all earlier answers of those streams would let a made-up token hide later ones. [Exact names in the token](names-of-answers.md) have since mended this.
