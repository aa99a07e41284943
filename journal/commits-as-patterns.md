# Commits as patterns

**Decision.** From link version 4 on, commits cross far links through a coder of their own (`wire/pattern`). It codes the numbers of [a numbered commit](a-log-of-numbers.md), and takes the texts that remain as *patterns* with holes.
Columns stay for writes, for receipts and [replies](replies.md), and for link version 3.

**Figure.** Decoding, spelling and packing a commit take 1.27 µs where they took 2.28, and encoding 1.77 where it took 2.97. A commit takes 8.14 bytes in place of 8.48. On a bad day the times fall by 40% and 34%, and the bytes by 1%.
**It adds 2,800 lines and deletes 220,** since the columns must stay, and it describes circles, areas and rankings a second time.

**We would undo** the columns for entries, and not this, once release 0.3.1 need no longer be spoken to and patterns have learned replies.

## The problem

In [the return of 58 camps](where-the-time-goes.md) the column decoder took 3.2 of a camp server's 10.7 µs a commit, as much as applying. The two busiest voters spent 16 and 28 s on coding the shared frames.
[Two](cheaper-columns.md) [rounds](columns-into-numbers.md) of work on that coder had gained a quarter and a tenth, and left a flat profile. Both had weighed a second decoder for the same format, put its gain at a sixth to a quarter, and not built it.

The time was not in the range coder, which had under a quarter of it. The decoder filled in a `Result` with 600 bytes for each effect, wrote the notices out of that, spelled each id, hashed the spelling to find its booking, and split it again to number it. Each name was a term with pointers, in a line of the cache of its own.

## The design

- **The head of a commit is numbers at both ends.** The encoder numbers a block first. A ranking is an array of four bytes for each term, and what is remembered of a term lies in an array by that number. The two ends number differently, so only ranks travel.
- **A booking is remembered by its client's number and its counter,** in 24 bytes. No id is spelled unless a notice repeats it.
- **A further effect is a pattern.** The encoder cuts its bytes into those that repeat and holes, such as "some slots" or "where an answer was given". A decoder copies the first and fills the second, straight into the segment's texts. It never has an `Effect`, and knows no layout.
  So a new effect or a changed layout costs only bytes, and needs no new link version. The 26 most common outlines cover 94% of the usual mix and 96% of a bad day.
- **The encoder fills the holes too,** and compares. If a pattern would not give back the same bytes, or the glossary is full, that block goes as columns and the model starts afresh.
- **Symbols go through rANS,** with [tables that never travel](tables-that-never-travel.md) as before. A decoder then has no division. A commit has 18 symbols.
- **A failure is a panic inside the package,** so that no step on the usual way looks for an earlier one.

The predictions are those of [the columns](link-version-4.md), with few changes. A stream and a sender go by how recently they were used, where they went by how often. A slot's choice and its likeness to the slot before are one symbol.
A line is predicted by the one that followed its neighbour last time, which replaces trails and runs. A crew's name is a stem and a number, as a resource's was.

## How it was measured

The input is 524,000 commits of each of two recorded returns of 24 camps, from the cut on, in spans of 262,144. A harness that is not in the repository overwrote 4 MB between frames, and counted each frame with its best of three runs, in the thread's processor time.
The three builds ran side by side, three times, at a load of about 130. These are the means, with the worst in brackets.

| | usual: bytes | encode, µs | decode, spell and pack | bad day: bytes | encode | decode |
|-|-|-|-|-|-|-|
| Columns | 8.475 | 2.97 (3.04) | 2.28 (2.52) | 19.87 | 4.63 (4.99) | 3.43 (3.63) |
| Patterns (278cf805) | 8.139 | 1.81 (1.87) | 1.35 (1.39) | 19.64 | 3.23 (3.34) | 2.15 (2.18) |
| Reviews that pass over a table's unused symbols (6531a80d) | 8.140 | 1.77 (1.81) | 1.27 (1.29) | 19.64 | 3.08 (3.30) | 2.05 (2.13) |

We did not time the parts of the design apart. The short messages of `TestBytesOfAReturnDoNotRise`, where learning counts ten times as much, take the same bytes as before or up to 2% fewer, and its limits are unchanged.

## Where the bytes go

| | usual | bad day | what sets it |
|-|-|-|-|
| Windows | 1.61 | 1.64 | drawn at random |
| Resources, with seats in circles | 1.26 | 2.09 | drawn by popularity |
| Words of notes | 1.12 | 7.08 | drawn by popularity |
| UUIDs | 0.86 | 5.18 | 122 random bits each |
| Shapes, patterns and the forms of slots | 0.78 | 1.11 | |
| Crews and incidents | 0.63 | 0.90 | drawn by popularity |
| Targets of edits, and other ids | 0.56 | 0.09 | drawn at random |
| Stream, sender and counter | 0.33 | 0.32 | the clients' disorder |
| Places | 0.27 | 0.57 | 37 random bits each |
| Answers and their ends | 0.25 | 0.16 | |
| Digest, seal and header of a frame | 0.25 | 0.33 | |
| Lines, and the words of requests | 0.08 | 0.05 | |
| New names, shapes and patterns | 0.13 | 0.12 | |

Three limits of that test for a bad day stay above release 0.3.1's, by 1.0, 3.4 and 0.05 bytes. Those are the places that rejected books keep, and the rest of such a commit is nearly all drawn at random. **No coder can win them back;** only keeping less can.

## Against the floor

On a core whose caches are cold for each frame, about three quarters of the 1.27 µs are decoding, and an eighth each spelling and packing. We put the floor of the decoding at 0.3: 18 symbols that each wait for three loads, and ten branches that no processor can foresee.
The largest items are the search for a symbol at 12%, the miss for an edited booking at 6%, and names that are copied from the glossary at 5%. The rest is flat again.

## Tried, or only weighed

| | |
|-|-|
| A short cut for a symbol that is nearly certain, as the range coder has | No gain that we could tell from noise. Without a division there is little to skip. |
| Working tables out less often once they have had 256 symbols | It cost 0.02 to 0.05 bytes. Shorter reviews gained the time instead. |
| Other priors, fewer exact buckets, a longer memory for ranks | Each changed the bytes by under 0.015. |
| Remembering 262,144 bookings in place of 65,536 | 0.04 bytes, for 6 MB at each end and more misses. |
| Folding every flag into one outline for a whole commit | Not built. It would save some ten cheap symbols, and by our estimate cost 0.4 bytes a commit in a short span, for spelling thousands of outlines. |
| An incident by its resource, and the hash of an earlier edit by its id | Not built. They might save 0.08 and 0.09 bytes, which is 0.4 s of a link that is not what a mass return waits for. |
| Coding from a voter's stored numbers | Not built. It would spare spelling and numbering, or a third of the 2.3 µs that a voter takes to read and code a commit. But the open segment has no numbers. |

## Wrong guesses

- We expected to pay a few per cent in bytes for the time, and had weighed that against the downlink. The first version took 4% fewer. By the two accounts, which are of different stretches of the log, that is mostly in senders and lines.
- We expected the symbols to be nearly all of the new decoder. Working out the shares of hundreds of young tables was an eighth of it, since each review went through all 256 symbols.
