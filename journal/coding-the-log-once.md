# Coding the log once

**Decision.** All of a voter's far links read one *chain* of coded frames (`antientropy/chain`). It is cut into *spans* that end at multiples of 262,144 commits, each with a model of its own.
A new link joins a span if that wastes few bytes, and otherwise begins one where its peer stands. A voter codes each finished stretch ahead of time, and keeps the last eight.
Only a site with a backlog, beside at most one other, has its link code for it.

**Figure.** In a return of 58 stand-in camps, a commit costs the primary 72 to 80 µs in place of 101 to 113, and a follower 48 to 57 in place of 74 to 85. The spans take 2.4% more bytes than one endless model, as before.

**We would undo** the coding ahead if a voter's 20 to 60 MB for it came to matter, and the single chain if a dozen camps' own results came to be a large share of their downloads.

## Why the first design failed

[The first design](#the-first-design) was meant to code the log once, and in a mass return coded it five to seven times at each voter. That was 19 to 23 µs a commit, and 43 to 45 on a bad day: the largest item in every profile.
It had three rules that each let a link leave the shared frames, and a mass return tripped them all.

- A link coded for itself where an eighth of the log was its camp's. At the head that share was taken over only 16,000 commits, and the primary takes thousands from a camp at a time. So up to eight links coded each commit.
- Links that were behind and links that were live had spans apart, and in a flood a link keeps passing from one sort to the other.
- Each such change sent the link to its own coder up to the next multiple of 16,384, and then through a short span. With 500 sites that alone was 71% of a voter's time.

Its tests fed a finished log to camps that took turns, and met none of this.

## How long a span should be

These are bytes a commit, seals included, for the first million commits of two recorded returns. Coding takes 3.1 to 3.6 µs a commit, and 4.3 to 4.7 on a bad day.

| commits in a span | all | 262,144 | 131,072 | 65,536 | 32,768 |
|-|-|-|-|-|-|
| usual | 8.48 | 8.68 | 8.82 | 9.02 | 9.34 |
| bad day | 18.14 | 18.32 | 18.47 | 18.72 | 19.13 |

Each percent is a fifth of a second in the return of 58 camps, whose downlinks are its floor. We first took 131,072, and doubled it when we saw this table.

## How a link joins

A span can be read only from its start. We weighed four ways for a link that opens in the middle of one.

| | |
|-|-|
| Always start at the span's beginning | A prototype did so with spans of 32,768, and downloads grew 3% with 58 camps and 14% with 12. With long spans each new link would waste a megabyte, and a thin link that keeps breaking would never get anywhere. |
| Code for the link until the next span | That is 0.4 s of processor for each new link, however many there are. |
| Have the site train its decoder on its own log | It wastes no bytes, and costs the voter nothing. But the site must code up to a span again before it can read anything, it needs the places of all cuts, and older releases can't do it. Not built. |
| **Join if it is cheap, or else begin a span that others may join** | Built. |

The last has one rule. A link's *waste* is the bytes of commits that its peer has already, and 130 for each frame ahead that was cut short for live links. It may waste 32 KiB, which is about what a new model takes to learn.
Only 8 KiB of that may be repeats, so that a link which keeps breaking moves on in each spell. But a span that is growing may be joined for 32 KiB times the number of spans that are growing.
So each further coder makes the next less likely, and their number grows as the square root of a span's bytes, not with the links.

In the package's test, with spans of 32,768, a link opens in each of 150 beats. The log is then coded 2.8 times, and the worst link wastes 98 KB. With a step of 8 KiB that was 4.5 times and 55 KB.
Eight camps that are 777 commits apart have it coded 1.2 times, and 1.4 with the smaller step.

A span of a quiet log ends after 1,024 short frames. Otherwise it would grow for hours, and nobody could afford to join it.

## Who keeps a coder

A shared frame can't leave out a camp's receipts, nor be [coded against its requests](replies.md). For a lone camp that is a sixth of its download. Among 58 it is under 1%, and the camp with the longest backlog must wait anyway until the others have fetched that.
So the rule no longer looks at the log. A site has a backlog if its status says that 1,024 writes wait, and it keeps its link's coder unless more than two such sites have read in the last 3 s.

## Coding ahead

We thought that coding on demand would do, since one core codes 300,000 commits a second and a `geo` link carries 150,000. On the 64 virtual machines of [the real return](where-the-time-goes.md), cores were half as fast and shared their caches: each voter spent a whole core on the million missed commits, at about 8 µs each.
The median downlink stood at 7 Mbit/s of 10, and camps on a voter whose host was crowded got 1 to 2. So a voter now codes each stretch when it is complete, in whole segments, and keeps two million commits. It pauses while any site has a backlog.
If live links have had the stretch in whole segments, their span is kept as it is. A return still codes from where the camps stand to the next span, and the stretch at the head. Nothing is kept across a restart.

In one run, 30 stand-ins on `geo` lacked 980,000 commits. The followers then spent 1.3 s each on coding during the return, and the primary 2.6, where all of it would have taken about 5. We have no pair of runs for this change by itself.

## Receipts

Each camp's search used to decode every page of 4,096 commits that had one of its own. With fair shares at the primary that is every page, for every camp. A page is now sorted by stream once (`antientropy/index.go`), and a camp takes only its own commits from it.
The last 16 pages are kept whole, and of 1,024 only each stream's last write. On the virtual machines the search took 1 to 3% of a voter's time.

## What it gains

These are three runs of each, in turns, of `bench voters --history 20000 --missed 20000 --backlog 8000`, with 5,000 on a bad day. Three voters and the harness shared 12 cores of a machine whose load was 80 to 300, so trust the processor times and not the rates.
The two builds differ only by the chain and the sorted pages.

| | primary's µs | a follower's µs | commits a second, thousands |
|-|-|-|-|
| usual, before | 101, 103, 113 | 76, 79, 85 | 31, 32, 26 |
| the chain | 78, 72, 80 | 52, 48, 57 | 36, 43, 34 |
| bad day, before | 169, 147, 150 | 129, 106, 110 | 21, 21, 22 |
| the chain | 129, 119, 133 | 91, 77, 89 | 22, 27, 21 |

On the virtual machines, before it coded ahead, each surviving voter spent 17 to 20 s on coding some 2.5 million commits. That is once each, at the speed of those cores. A camp downloaded 25.6 MB, where it took 26 with 027dbb4e; the runs had different live loads, so that is no exact comparison.

In a quieter minute 027dbb4e made 39,900 a second at 92 µs, and the chain, with cheaper cancels, 49,700 at 69.

**What is left** at a voter, for each commit: 3.3 µs to code it, 1 to 1.5 to decode its upload, and about 12 ns for each byte that QUIC sends, or 2 µs with 20 camps. Coding can shrink only with the coder itself.

## What went wrong

A link first took up to 512 commits from the chain at a time. With long notes that is 380 KB, which no receipt can pass, and a result on `thin` took over 12 s. A read now ends once it has 8 KiB.

## The first design

It had overlapping spans of three lengths, and was in use until 0.3.1. A link coded for itself until the next span began, when it was alone, and where an eighth of the log was its camp's.

### The problem

Each link had its own model, so a voter unpacked and coded the whole log for every camp. That was a third of its time in a mass return. It also read the log once more for each camp's receipts.

### How long a span should be

We cut a recorded million commits into groups that stand alone, with the coder of 2e7a3339 and messages of 2,240. A new model must learn the names and words again, and knows no earlier booking.

| commits in a group | all | 250,000 | 125,000 | 63,000 | 31,000 | 16,000 |
|-|-|-|-|-|-|-|
| bytes a commit | 8.22 | 8.41 | 8.55 | 8.76 | 9.04 | 9.41 |

We had expected groups of 65,536 to cost 1%, and they cost 6.5%. But a camp that had to take a long group from its start would waste a megabyte whenever its link broke.
So no commit is ever sent twice. A link codes for itself up to the next multiple of 16,384. The span from there ends at a multiple of 65,536, and later ones at multiples of 262,144. Links that began anywhere soon read the same frames.

### What it gains

These are single runs in one process on a crowded machine, with the recorded logs of `emberlab bench settle --record`. They give the sending thread's seconds, and bytes a commit with seals.

| | one camp | 58 that were cut off together | 58 spread over half of the log |
|-|-|-|-|
| usual, a million commits | 2.6 s, 8.05 B | 5.4 s, 8.26 B | 10.0 s, 8.34 B |
| bad day, a million | 3.7 s, 17.76 B | 8.1 s, 17.94 B | 14.2 s, 17.97 B |
| `--notes`, 200,000 | 0.65 s, 10.30 B | 3.2 s, 10.59 B | 4.1 s, 10.69 B |
| `--uuids`, 200,000 | 0.80 s, 24.34 B | 3.2 s, 24.78 B | 4.5 s, 25.07 B |

A further camp costs about 45 ms, which is mostly its own 8,000 commits up to the first span. Shorter first spans would save that, and cost every camp one more new model.

With real processes, 12 camps that each lacked 250,000 commits got 91% of their commits in spans, and every answer was right. Coding was 14% and 25% of the two voters that we profiled.

**Receipts.** The feed counts each stream's commits in pages of 4,096, once, and a search passes over the pages that have none of a camp's. Searching a million commits in vain took 0.14 s for one camp, and 0.13 s for 58.
A page that has any of a camp's commits is still read for that camp.

**The live stream.** Twelve links took 340,000 commits in frames of 190. That cost 16.0 s apart and 1.6 s shared, for 8.30 and 8.60 bytes a commit.
With a timer for each link, each would cut a frame of its own, and all would pay for its seal. So far links keep one beat, and a span grows by one short frame in a beat.
Camps that are far behind have other spans, since short frames take more bytes.

### What a span can't do

A shared frame can't leave out a camp's receipts, nor be [coded against its requests](replies.md). Among 58 camps each has under 2% of the log, and gets those commits twice. A single camp has four fifths of its stretch, and must not.
We go by the share of about 80,000 commits around the link's place. One segment would not do, since the primary takes one camp's message at a time, and each camp would leave its span at its own.

### Wrong guesses

- A link that is far behind leaves a span that goes on in short frames. We first called a frame short if it had fewer than 512 commits. On a bad day a whole segment has 450, so camps kept leaving, and the last column took 221 s in place of 14. Only that mix showed it.
- A frame that another link has just made may be sealed by a primary whose certificate this link has yet to send. A link therefore takes none beyond its own last look at the log, unless the sealer is the same.
