# Closer predictions of answers, circles and places

**Decision.** The coder remembers where each recent booking's last row stood in the log, and predicts earlier answers from that. A resource that strays to another fire changes circles by itself, and no longer joins the two.

**Figure.** A missed commit takes 7.69 bytes in place of 7.93, and a waiting write 9.25 in place of 9.35. Coding a commit takes 3 to 10% longer, and a full model has 1.5 MB more.

**We would undo it** if a camp's decoder, and not its link, set the time of a return.

## What each gains

These are bytes an entry, without seals and signatures, on recordings of `emberlab bench settle --record`. The usual one has 200,000 writes and a million commits, and the bad day three tenths of that.
Commit 32726005 has a switch for each step. The first four were each switched off with the rest on.

| | usual, up | down | bad day, up | kept |
|-|-|-|-|-|
| When an answer lapses, as one of the ends that its booking has had | | 0.11 | | yes |
| An earlier answer's place, as that of the booking's last row | | 0.09 | | yes |
| A duplicate's row, beside the first copy's | | 0.04 | | yes |
| An earlier answer's slot, as that of the last row | | 0.02 | | no: a flag and a path of its own |
| Circles of more than 8 don't merge | 0.10 | 0.02 | 0.23 | yes |
| A search's place, from the middle of its circle | 0.01 | | 0.21 | yes |
| Choosing between that middle and a resource's last place, by which has done better | 0.01 | | 0.01 | no |
| Merging large circles that have met twice | −0.07 | | | no |
| Remembering 262,144 bookings, or a million, in place of 65,536 | 0.02 | 0.10, 0.18 | | no: 16 or 64 MB at each end of each link |

The limit on circles makes next to no difference between 8 and 16. At 32 half of its gain is gone.

| in all | before | now |
|-|-|-|
| bad day, up and down | 26.95, 17.68 | 26.51, 17.56 |
| a camp's own results | 1.26 | 1.12 |
| encoding a commit, µs | 1.43, 1.45 | 1.47, 1.57 |
| decoding it | 0.86, 0.86 | 0.89, 0.94 |

The times are of two runs side by side on a crowded machine, in which each message counts with its best of five.

## What is left

| | up | down |
|-|-|-|
| Windows | 1.57 | 1.61 |
| Notes | 1.19 | 1.12 |
| Resources, with those of fallbacks and answers | 1.60 | 1.20 |
| The fallbacks' forms | 1.21 | |
| UUIDs | 0.83 | 0.86 |
| Outline, stream and sender | 0.91 | 0.88 |
| Crews and incidents | 0.47 | 0.71 |
| The bookings that edits name | 0.43 | 0.55 |
| Places | 0.48 | 0.26 |
| Stamps, lines, answers and the rest | 0.6 | 0.5 |

The traffic draws all but the last row at random. Where we worked out its entropy, for windows and the fallbacks' forms, the coder is within a few per cent of it.

Three bounds of `TestBytesOfAReturnDoNotRise` stayed above those from before [unfilled requests](unfilled-requests.md), by 1 to 6%. A rejected book's result now names the slot that it wanted, and we saw nothing to predict that by. [They are met again](paying-for-wants.md).
