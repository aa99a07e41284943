# The columns of link version 4

**Decision.** Link version 4 keeps the coder of version 3, and adds columns for places, request rows, attributes and long lists of lines. It also predicts several old fields more closely.
Both versions are one body of code that asks `model.v4`, and a test holds version 3 to the frames that 027dbb4e made.

**Figure.** In a recorded return of 24 camps a waiting write takes 9.32 bytes in place of 12.07, and a commit 8.28 in place of 9.74. On a bad day those are 28.2 in place of 34.1, and 19.6 in place of 22.0.
**A bad day's commit still takes more than in 027dbb4e,** because a rejected book now says where the crew stood.

**We would undo** the closer predictions of old fields if processors stayed scarcer than links. Version 4 takes about a tenth longer to decode than version 3.

## The problem

[Places](where-the-crew-asked.md) and [lost parts](lost-parts.md) had no columns, so they went as text. One camp's uplink had grown from 2.1 to 2.8 MB, and its return from 11.0 to 13.3 s.
And when all 58 camps return, each downlink is busy for 21 of the 30 s that are allowed.

We had always judged the coder by the made-up traffic of its own tests. This time we charged every bit of a recorded return to its column, with a counter in `symbol` and `bits` that is not in the repository.
The recordings are of `emberlab bench settle --record`, with 24 camps of 15,000 writes each. The machine was starved, so they end in some minutes of clients whose requests overlap and overtake each other. That showed two costs that no test had:

- A session whose requests overlap gathers up to 64 lines, and each edit repeats them all. They took 1.85 bytes of every commit, and in a like recording a fifth of the time to decode.
- A book that its cancel has overtaken states its request's row, and so its whole result went as text. Only one commit in 75 did, but at 300 bytes.

## Where the bytes go

These are bytes for each of 912,000 commits of the usual mix and 1,040,000 of a bad day, with one model. The columns' figures are from just before the last small changes, which took off another 0.08 and 0.09.

| | usual, version 3 | 4 | bad day, version 3 | what sets it |
|-|-|-|-|-|
| Text: results without columns, attributes, new names | 2.15 | 0.05 | 2.4 | |
| Lines and epochs | 1.85 | 0.18 | 0.80 | |
| What a request's row remembers | in the text | 0.06 | in the text | |
| Windows | 1.58 | 1.60 | 1.70 | drawn at random |
| Resources | 1.24 | 1.25 | 2.02 | drawn by popularity |
| Words of notes | 1.11 | 1.11 | 7.10 | drawn by popularity |
| UUIDs | 0.88 | 0.88 | 5.21 | 122 random bits each |
| Crews and incidents | 0.97 | 0.75 | 1.35 | drawn by popularity |
| Heads of results, effects and notices | 0.97 | 0.95 | 0.98 | |
| Stream, sender and counter | 0.63 | 0.55 | 0.54 | the clients' disorder |
| Targets of edits | 0.57 | 0.57 | 0.08 | drawn at random |
| Answers in notices | 0.38 | 0.44 | 0.28 | |
| Places | 0.26 | 0.27 | 0.15 | 37 random bits each |
| Digest, seal and header of a segment | 0.25 | 0.25 | 0.29 | |
| **All, as it is now** | **12.91** | **8.94** | **22.95, now 19.86** | |

Some rows rise because they now have the results that went as text. The figures at the top are of the first 450,000 and 400,000 commits, which have the backlogs and less of the overlapping.

On the uplink a write's 9.3 bytes are windows 1.6, resources 1.5, fallbacks 1.3, words 1.0, places 0.9, UUIDs 0.8, new words and names 0.6, heads 0.5, labels 0.4, stamps 0.3, targets 0.4 and senders 0.1.

## What each change gains

These are from the accounts of each column before and after, so they were not switched off one by one. *Season* is the backlog of 20,000 in `TestBytesOfAReturnDoNotRise`, where a new model's learning counts ten times as much as in a real one.

| | gain in bytes |
|-|-|
| A unit's place is "as the link last had it", or else on the grid beside the middle of its fire | season up 3.0 |
| Rows of requests, and attributes with their places and ids cut out | recorded down 2.0 |
| Many lines as runs of the stream's earlier lists | recorded down 1.7 |
| The incident first, and then the crew among that incident's | recorded down 0.22; season up −0.02 |
| Each field of a new term has a table of its own, and a fallback's shift goes apart from its search | season up 0.2 |
| The letters of a new word by the letter before | season up 0.10 |
| Young tables are worked out four times as often, and expect the gaps between the symbols that they have had | season up 0.08, recorded down 0.02 |
| Units of one sort at one fire begin in one circle | season up 0.07 |
| A stream by the length of its run, a counter by its client's last three, a head by its stream's recent results | recorded down 0.1 |
| A UUID that an edit names becomes recent, and so does that of a refused book | 0.26 up where all ids are UUIDs; 1.7 down in the agency's backlog |
| A reply remembers its slot, and a name that has just been given is the guess for the next | agency 0.7 at its own camp |
| A reply's request says in which area its units are | bad day 0.09 at its own camp |

| the test's figures | 027dbb4e's limit | before | now |
|-|-|-|-|
| season: write; missed commit; commit at another camp; at its own | 10.15; 7.1; 7.8; 0.5 | 13.8; 7.1; 7.9; 0.6 | 10.15; 6.83; 7.53; 0.45 |
| agency | 26.25; 29.6; 28.15; 2.08 | 28.35; 29.75; 29.65; 3.5 | 25.9; 28.7; 26.2; 1.72 |
| bad day | 29.05; 18.6; 21.05; 1.17 | 35.25; 21.5; 30.75; 10.65 | 29.02; **19.5; 24.4; 1.21** |

The three misses are information that 027dbb4e did not send. On a bad day nine searches in ten name a place of their own, with six decimals, and a book that is rejected keeps it for the dispatcher. That is 4.7 bytes a place, and no prediction can shorten it.

## At real replicas

These are single runs of `emberlab bench settle --size small --history 200000 --seed 71 --quick --once --missed 200000`, one after the other on 12 cores of a very crowded machine. The newer build also has other work on speed, and its run left out the model's check.

| | 027dbb4e | 851bafd4 |
|-|-|-|
| Bytes up | 2.14 MB | 2.12 MB |
| Bytes down | 2.95 MB | 2.62 MB |
| The link's floor | 8.55 s | 8.48 s |
| Time to settle, which the processors set | 21.7 s | 18.5 s |

A run of 851bafd4 with a million missed commits took 24.9 s, and sent 2.27 MB up and 9.65 MB down. We have no time from a quiet machine.

## Tried, or only weighed

| | |
|-|-|
| Rounding a rejected book's own place to the grid of 44 m | The three misses became 18.9, 22.9 and 1.07. But it changes what `/v1/unfilled` answers, as the simulation said at once, and only 7% of the recorded bad day's commits have such a place. Taken out. |
| A table of reply heads for each number of needs | 0.005 on a bad day, and a loss elsewhere. Taken out. |
| A resource by its incident's area | Not built. By the traffic's own odds it could save 0.2 bytes. It takes another symbol and two more misses of the cache in each commit, at voters and camps that lack processor time more than bytes. |
| Leaving out most of a segment's digest, and a sealer that repeats | Not built. It would save 0.09 bytes, and the decoder would have to keep the hash chain. |
| A second coder for version 4, written for speed | Not built. Version 3 must stay for carried files and stored proposals, so every field would be described twice. |

**A new model costs about 35 KB.** With one every 32,768 commits the recorded commit takes 9.83 bytes, every 131,072 it takes 9.21, and every 262,144 it takes 9.13, against 8.94. So the length of a shared span matters more than any prediction that is left.

## What went wrong

- The first version miscoded an edit whose booking and `if_version` were both UUIDs. The encoder had counted back to the version before it coded the booking, which now adds a recent id. The signature check refused the write, as seeds 500 and 506 of `emberlab sim --mixed --plans` showed. The 38 that we had run before had all passed.
  `TestIDsArriveUnchangedInAnyCombination` now draws ids for every field that names one.
- We had expected "as last time for this unit" to win back all of the uplink. It left 0.4 bytes a write in a backlog of 20,000, since the first place of each of 3,000 units is news. The other predictions had to pay for that.
