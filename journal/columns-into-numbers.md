# Columns straight into numbers

[Commits as patterns](commits-as-patterns.md) has since replaced this design.

**Decision.** A far link's decoder turns each whole segment into [numbers](a-log-of-numbers.md) as it goes (`wire/column/numbering.go`). Each term of its dictionaries notes its number in the glossary, so no name is looked up twice.
The texts are then spelled from those numbers, so the digest vouches for what is stored. Numbering and packing have also left the replica's lock.

**Figure.** Decoding, numbering and packing a commit take 1.9 µs where they took 2.1, on a crowded machine. **The aim was a third of the time, and is missed.** The encoder gains nothing that we can tell from noise, and codes about 430,000 commits a second.

**We would undo** it if a camp's decoding goroutine, and not its lock, came to limit a fast link. That goroutine now has all of this work.

## The problem

A returning camp's server spent 4.4 of its 12.2 processor-seconds for a million commits on this. It decoded each result into a struct, wrote that out as a row, read the row again, and hashed seven names to number them.

## What each change gains

The input is the first 450,000 commits of a recorded return of 24 camps. A harness that is not in the repository overwrote 2 MB between segments, and counted each segment with its best of four runs. The programs ran side by side on 12 cores of a crowded machine, twice.
These are microseconds a commit.

| | decode, number and pack | encode |
|-|-|-|
| Before | 2.08, 2.16 | 2.50, 2.52 |
| Link version 3, with a resource's term in one line of the cache, idle dictionaries not read ahead, and effects cleared only in part | 1.90, 1.91 | 2.22, 2.35 |
| That, straight into numbers | 1.62, 1.69 | |
| [Link version 4](link-version-4.md) through texts | 2.06, 2.11 | 2.17, 2.28 |
| **Link version 4, straight into numbers** | **1.89, 1.91** | 2.36, 2.36 |

The last two figures for encoding are of the same code, so they show the noise. In another pair of runs the first row had 1.72 and 1.85, and the last 1.55 and 1.90.
Going straight into numbers gained 0.2 to 0.3 µs in every process but one, where it gained nothing.

In one run each of `BenchmarkFollow/server` on that recording, side by side at a load of 200, a million commits took 12.2 processor-seconds before and 10.3 after. That includes the gains in applying.

## What stands in the way

The profile is flat. No line has more than 4%, and these are its parts.

| | share | |
|-|-|-|
| The range coder | 16% | Some 16 symbols, each with a branch that can't be foreseen, and most with a division. |
| Reading the model into the cache, and the slots of recent bookings | 20% | A model has over 3 MB, and a segment only 420 commits. |
| The model's own steps and its dictionaries | 38% | About forty small functions. |
| Numbering, with the rows of notices and wants | 13% | Those stay texts in a segment. |
| Spelling and packing | 13% | The digest is over texts, and laptops get the packed form. |

The range coder, spelling and packing alone take 0.55 µs, and the aim was 0.7. So it would take another format, and not a quicker decoder for this one: fixed tables that decode a whole column at a time, and a digest over numbers.
Such tables [cost 4% more bytes](tables-that-never-travel.md), and could not depend on the fields before, which most of version 4's predictions do.
A second decoder for the usual rows alone might save a sixth, by the same profile. We did not build it, since each field would be described twice.

Spans are coded independently, so a voter that must code faster than one core can should code several at once.

## Wrong guesses

- We took numbering for the waste, since it repeats the decoder's work. It was a sixth of the time, and spelling from numbers takes a third of that back.
- The first measurement showed a loss of 15%. Version 4 had made a resource's term three lines of the cache long and given each incident a dictionary, and all of those were read before every segment.
- Without that reading ahead, or without overwriting the cache between segments, the time changed by less than the noise. So the cache is not the whole story on this machine.
