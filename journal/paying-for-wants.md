# Paying for wants with closer predictions

**The predictions of 3ceb474b [were taken back](figures-on-the-way-to-0.3.0.md#the-closer-predictions-were-taken-back).**

**Decision.** The column coder has tables for why a slot is named, keeps the ranks of small dictionaries still, and learns sooner (3ceb474b). No field left the log.

**Figure.** A missed commit takes 7.62 bytes in place of 7.80, and a waiting write 9.03 in place of 9.21. Every bound of `TestBytesOfAReturnDoNotRise` is again at or below that from before [unfilled requests](unfilled-requests.md).
**The aims of 9 s on `geo` and 150 s on `thin` stay missed,** since 2% are 0.15 s and 4 s. In turns on a quiet machine with seed 31, a camp settled in 9.69, 9.75 and 10.07 s at 2e3cc854, and in 9.53, 9.61 and 9.69 at 389a546f.

**We would undo** the smallest of these predictions if real traffic showed no gain from them, and the early reviews if processors bounded a return.

## In all

These are bytes an entry, with seals and without signatures. The recorded rows are the messages that crossed far links in runs of `settle --size small --seed 3`. The bad day's are only of its set-up, in short messages.

| | bound before wants | before | now |
|-|-|-|-|
| recorded: 200,000 waiting writes | | 9.21 | 9.03 |
| recorded: a million commits | | 7.80 | 7.62 |
| recorded bad day: writes; commits | | 27.11; 18.19 | 26.75; 17.69 |
| the test's bad day: missed commits | 15.5 | 16.31 | 15.49 |
| there, another camp's backlog | 18.9 | 19.99 | 18.65 |
| the test's agency: another camp's backlog | 25.8 | 26.09 | 23.92 |

A want on a bad day still costs about 0.9 bytes a commit, since its resource and window are drawn at random. The old coder took 15.32 without wants, so those commits are 1% longer than they were then.

**The aim was to take no more processor time, and a young model misses it,** mostly by its more frequent reviews. These are microseconds an entry, in three runs side by side on a busy machine. Each message counts with its best of five or more.

| | before | now |
|-|-|-|
| decoding the million commits | 0.74, 0.76, 0.78 | 0.78, 0.79, 0.93 |
| encoding them | 1.10, 1.12, 1.14 | 1.12, 1.15, 1.19 |
| decoding the waiting writes | 1.34, 1.35, 1.58 | 1.32, 1.39, 1.67 |
| decoding a bad day's first 40,000 commits | 0.94, 0.95, 1.48 | **1.07, 1.17, 1.41** |
| making a proposal of 560 and reading it back, each with a new model | 7.0, 7.7, 9.3 | **8.9, 9.6, 10.3** |

The primary makes such proposals only while it is backed up, and outside its lock.

## What each gains

Commit 0afb2d2e has a switch for each. A row is the difference that its switch made, with the trials so far on.

| | usual, up | down | bad day, missed | its backlog | agency's backlog |
|-|-|-|-|-|-|
| A refused book is remembered as the target of later edits, whose UUIDs had been spelled again | | 0.014 | 0.066 | 0.020 | 1.66 |
| How a slot differs from a like one, by its role and that one's choice | | 0.011 | | 0.373 | 0.091 |
| A want beside all the slots of its answer, and not only the first | | | | 0.162 | |
| The usual start ignores a far one | | 0.005 | 0.23 | not measured apart | |
| Resources, hours and lengths by role and choice | | 0.025 | 0.043 | 0.037 | |
| Ranks of effects, notices, lengths and letters keep still | | 0.014 | 0.049 | 0.057 | 0.082 |
| New words are spelled letter by letter, each by the last | 0.016 | 0.003 | 0.056 | 0.097 | 0.140 |
| A new resource's number is one of those still free | 0.005 | | 0.028 | 0.055 | |
| Crews and incidents by the size of their dictionary | | 0.030 | 0.051 | 0.008 | 0.008 |
| An incident among those of its crew's camp | | 0.024 | 0.056 | | |
| Two large circles merge if they keep meeting | 0.012 | | 0.041 | 0.083 | |
| A search finds what the last one from that place found | 0.049 | | | | |
| A stream and a sender by the length of the run so far | 0.026 | 0.031 | 0.038 | | |
| The first 32 codes of a dictionary have a symbol each | 0.011 | | | −0.005 | |
| A table is reviewed at once for a new highest symbol | 0.005 | | 0.016 | 0.030 | 0.029 |
| It expects the neighbours of symbols that have occurred | 0.005 | 0.002 | 0.025 | 0.052 | 0.041 |
| While young it forgets sooner | 0.010 | 0.004 | 0.027 | 0.028 | 0.075 |
| It is reviewed twice as often then | 0.008 | 0.002 | 0.031 | 0.020 | 0.061 |

On the way down the gain from runs is flattered, since the lab's clients send batches of one size.

## Tried and left out

| | |
|-|-|
| Keeping the ranks of the main heads still too | There are too many of them: it cost 0.01 to 0.05. |
| Merging circles at their second meeting | It cost a waiting write 0.06, and 0.2 on a bad day. They now need six in quick succession. |
| Two or four earlier finds of a search, and not one | 0.006 |
| Counting only wanted resources toward a rank; guessing a new one's stem | 0.005; 0.003 on a bad day |
| A review at every symbol that is new | Nothing. |
| A calendar in the model, since a granted slot overlaps no other | Not built. We estimate 0.15 on a full day and next to nothing otherwise, for a lookup in every commit. |
| Packets of 1,452 bytes | Not built. They would save half a per cent, and need the path's limit to be found. |

## Wrong guesses

- [We had written](closer-predictions.md) that nothing predicts a want. Behind a backlog, the answer beside it does.
- We took a bad day's hours for random. They cost 7 bits where a day has 4.6, because each amend of an old booking dragged the average by days.
- We thought that ranking by use could only help. But two terms that are used about equally keep changing places, and every table that tells them apart is then wrong.

## The time above the bytes

In one run with `--quick --laptops 2 --rate 1000 --seed 11`, the uplink was full from 0.7 s to 8.15 s, and the last write was committed by 8.8 s. So the dial, the handshake and the last round trip are the [1.4 s that we had reckoned](one-camp-at-its-floor.md#the-floor), and there is no ramp.
The voter's beat holds the last results for 70 ms on average. We left that, since it lets camps share frames. That run settled only after 10.9 s, because its camp was short of processors.
