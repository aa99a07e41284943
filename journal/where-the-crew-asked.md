# A write records where its units were

**Decision.** The accepting replica adds to each book, amend and plan the position of every unit that it names, in 5 bytes. A search without `near` measures from there,
and an unfilled request keeps the place. On the uplink a waiting write of the season's traffic grows from 10.15 to 13.73 bytes, so a backlog of 200,000 from 2.0 to 2.7 MB, which is 3 s more at 2 Mbit/s.
[Link version 4](link-version-4.md) has since won that back. An incident with a registered place would make it the lesser case.

## The problem

A trial of a deployment found it. A dark camp books T-1, or else a tender within 20 km. The office books T-1 for another fire, and a tracker reports it there.
When the camp returns, the search starts from T-1's new position, and the crew gets a tender 509 km away, as final. `unfilled` offered one as 8 km off that was 521 km off.
The specification said so, but once units report their positions this is the ordinary clash.

## Where to keep the place

| | |
|-|-|
| The client sends `near`. | Every caller must know to, and the page did not. It also changes the write's identity, so a retry that looked the unit up again would be a conflict. |
| The write names the last commit that its replica had, and the primary looks the position up. | Nearly free on the link. But the state would need the history of every unit, at millions of reports a day. |
| A hint with the position. | Chosen. It needs no rules level, and 0.3.1 passes it on and ignores it. |

Every named unit gets a place, and not only those with a search. A plain book that loses is listed, and the dispatcher's offers start from the same place.

A position has 8 bytes. Rounded to 0.0004 degrees it has 5, and is off by 32 m at most. Rounding would change ties and the edge of the radius for every search, so a unit that still
rounds to its place counts with its exact position. So results differ from 0.3.1's only where the unit has moved, and only those get [the rules' revision](rules-revision.md).

## The bytes

These are bytes for each write or commit on a far link, from `TestBytesOfAReturnDoNotRise`. "Before" is that test's former limit. On the bad day most books lose, and name a place of their own.

| | before | the want has its places | only if they differ from the fleet's | and then as an attribute |
|-|-|-|-|-|
| season, waiting write | 10.15 | 13.73 | 13.73 | **13.73** |
| season, commit at its own camp | 0.50 | 0.70 | 0.59 | **0.53** |
| agency, waiting write | 26.25 | 28.29 | 28.29 | **28.29** |
| agency, commit at its own camp | 2.08 | 16.45 | 2.09 | **2.08** |
| bad day, waiting write | 29.05 | 35.20 | 35.20 | **35.20** |
| bad day, commit at its own camp | 1.17 | 50.04 | 42.51 | **9.53** |
| bad day, commit at another camp | 21.05 | 55.94 | 50.92 | **29.72** |

I had expected the hint to double a write, and the want to be cheap. It was the other way round. The columns of link version 3 are fixed, and they code a want only if it is exactly what its needs give.
With anything added, the whole result goes as text. So a `PutWant` has no places. Each replica takes them from its own fleet as it applies the commit, and the result has an attribute only if they are elsewhere.

A replica that applied a commit under 0.3.1 has no place for that need, and offers from the unit's position as before. Its base then differs from another voter's, which bases allow.

## What it costs a return

`emberlab bench settle --size small --history 200000 --seed 71`, in turns on 32 quiet cores. Every answer was right in all six runs.

| | 027dbb4e | 104cdc64 |
|-|-|-|
| Time to settle, in seconds | 13.44, 10.97, 11.03 | **13.33, 13.33, 13.33** |
| Bytes up | 2.10 to 2.13 MB | 2.79 to 2.81 MB |
| Bytes down | 9.65 to 9.69 MB | 9.93 to 10.00 MB |
| The link's floor | 8.4 to 8.5 s | 11.2 s |
| The check of the log afterwards | 24 to 40 s | 91 to 94 s |

The first run of 027dbb4e waited for its host's processors. Three earlier runs of it took 10.93, 11.15 and 11.15 s.

The uplink sets the floor, so the 0.7 MB of places cost the whole 2.3 s. A camp's writes name the same few units again and again, and those seldom move. So a column that says "as last time for this unit" should win nearly all of it back. That takes a new link version, and is the first thing to build for speed.

The check had first taken over 200 s, since the model searched from every former place of a unit. It now does so only if the usual place doesn't explain the result. We have not profiled the rest of its slowness.

## What is left

A booking forgets the `near` of the search that filled it (place-1). After a divert, the need is sought from the incident or the unit. The primary could read the book from its log, but a camp's tentative divert and the page's *Replace* could not.
They need the place in the booking's row, which is a new effect, and so a rules level. We left that, since a registered incident gives the same result.

We looked again when level 6 was opened, and left it. As a mere attribute on such books, the place takes a missed commit from 6.85 to 7.12 bytes in the season's traffic, and from 19.9 to 23.8 on the bad day. An effect would take more, and would stop every camp of 0.4.0 at the first search with `near`. To read the book from the log would make one more result depend on [which bodies the primary has](edits-without-bodies.md).

A ticket doesn't carry the place. Release 0.3.1 refuses a ticket with an attribute that it doesn't know, and a retry that gets 400 is worse. So a retry at a replica that lacks the first copy measures from where that replica has the unit.
A rules level doesn't help, since an old replica goes on taking retries after the level is raised. One release must first ignore what it doesn't know in a ticket.

The checks that read only `/v1/results` don't see the hint. Their model now allows a search from any place to which some write has sent the wanted unit. At first it allowed only former committed positions, and a benchmark of three million commits then failed on one search. It was a new write of a returning camp, which committed in the middle of that camp's backlog. By reading, it had seen a move in the backlog and then passed it, as an urgent write may.
That left the searches for a busy unit all but unjudged. So the benchmarks take the places from `/v1/log` while the voters have it. Torture leaves out those that were sent after the write's answer, or replaced before a commit that its replica had reported.
The simulation and the independent check read the hint, and take it on trust.
