# Coding the log once

**Decision.** A voter's far links read shared *spans* of coded frames (`antientropy/feed.go`). A span has a model of its own, and whichever link is furthest codes its next frame.
A link codes for itself until the next span begins, when it is alone, and where an eighth of the log is its own camp's. Live links share spans too.

**Figure.** Sending a million commits to 58 camps takes a voter 5.4 processor-seconds, and to one camp 2.6. Each camp used to cost as much as that one. The price is 2.7% more bytes.

**We would undo** the sharing of live frames if their 3.7% of bytes came to matter more than a voter's processor.

## The problem

Each link had its own model, so a voter unpacked and coded the whole log for every camp. That was a third of its time in a mass return. It also read the log once more for each camp's receipts.

## How long a span should be

We cut a recorded million commits into groups that stand alone, with the coder of 2e7a3339 and messages of 2,240. A new model must learn the names and words again, and knows no earlier booking.

| commits in a group | all | 250,000 | 125,000 | 63,000 | 31,000 | 16,000 |
|-|-|-|-|-|-|-|
| bytes a commit | 8.22 | 8.41 | 8.55 | 8.76 | 9.04 | 9.41 |

We had expected groups of 65,536 to cost 1%, and they cost 6.5%. But a camp that had to take a long group from its start would waste a megabyte whenever its link broke.
So no commit is ever sent twice. A link codes for itself up to the next multiple of 16,384. The span from there ends at a multiple of 65,536, and later ones at multiples of 262,144. Links that began anywhere soon read the same frames.

## What it gains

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

## What a span can't do

A shared frame can't leave out a camp's receipts, nor be [coded against its requests](replies.md). Among 58 camps each has under 2% of the log, and gets those commits twice. A single camp has four fifths of its stretch, and must not.
We go by the share of about 80,000 commits around the link's place. One segment would not do, since the primary takes one camp's message at a time, and each camp would leave its span at its own.

## Wrong guesses

- A link that is far behind leaves a span that goes on in short frames. We first called a frame short if it had fewer than 512 commits. On a bad day a whole segment has 450, so camps kept leaving, and the last column took 221 s in place of 14. Only that mix showed it.
- A frame that another link has just made may be sealed by a primary whose certificate this link has yet to send. A link therefore takes none beyond its own last look at the log, unless the sealer is the same.
