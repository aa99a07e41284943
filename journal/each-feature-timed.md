# Each feature of 0.4.0, timed through each interface

**The decision.** With 300,000 bookings, a booking, a search and the board each take under a second through every interface, so we leave them. The gaps are in lists that are read whole. Two are the command line's own, and each now has a mend of a few lines that prints the same: `unfilled --most 0` goes from 25 s to 8 s, and a long `history --since` from 34 s to 17 s. Two are left open: the timesheet takes 19 s, and a list of 102,000 changes 17 to 28 s.

## Method

The build is 69f38c73, which has neither mend. One voter ran on loopback with `GOMAXPROCS=4`, at level 5, and every call had an administrator's token. No camp, link or tentative backlog took part.

| | Small | Large |
|-|-|-|
| Units, each with three attributes | 50 | 4,900 |
| Incidents, of uneven size | 5 | 200 |
| Bookings, a shift of 7 or 12 hours each | 500 in 15 days | 300,000 in 90 days |
| Unfilled requests | 30 | 20,000 |
| Doubles | 5 | 200 |
| Changes, from bookings that were made for a crew | 112 | 10,387 |
| Warnings, under four duty limits | 4 | 2,917 |

- Each figure is the median of three runs, with the interfaces in turns. *Apply* ran once, except on the large page.
- **HTTP** is the time of the requests alone, on an open connection, without gzip or parsing. The **libraries** are timed inside their programs, after a first call. The **command** is a whole process that prints to a file, and about 50 ms of that is its start. Lists are read to their end, in the default pages.
- The **page** ran in headless Chromium, and is timed from the action until the answer is drawn. It reads only the start of a long list.
- **The machine was very busy:** its 32 cores had a load of 170 to 470, and its disk was shared. The runs had a raised priority. Even so, differences below a factor of two mean little, and the times of writes are mostly the disk's. Processor time is the steadier figure.

## The figures

Times are in milliseconds, **small / large**. The last column is the processor time on the large input: the server's for the HTTP run, and the command's own.

| | HTTP | Command | Go | Python | TypeScript | Page | Processor |
|-|-|-|-|-|-|-|-|
| status | 1 / 1 | 97 / 84 | 1 / 1 | 2 / 1 | 5 / 5 | 188 / 113 | 3, 57 |
| book | 11 / 69 | 241 / 257 | 18 / 27 | 4 / 5 | 17 / 12 | 1,153 / 467 | 10, 74 |
| free, with `where` | 1 / 2 | 52 / 64 | 1 / 3 | 2 / 3 | 6 / 11 | 121 / 168 | 6, 76 |
| unfilled, all | 1 / 543 | 89 / **17,694** | 2 / 730 | 3 / 760 | 10 / 827 | | 564, 11,880 |
| `fill --all`, dry run | 2 / 864 | 56 / 1,650 | 3 / 1,151 | 3 / 1,351 | 12 / 1,313 | 202 / 1,094 | 879, 832 |
| `fill --all`, apply | 176 / 1,967 | 1,695 / 4,077 | 316 / 4,417 | 775 / 5,527 | 511 / 7,289 | 358 / 601 | 2,716, 1,326 |
| changes, all | 2 / 223 | 69 / 780 | 3 / 452 | 4 / 433 | 13 / 584 | 190 / 458 | 194, 608 |
| told, one crew | 2 / 3 | 52 / 54 | 3 / 5 | 4 / 6 | 12 / 20 | 783 / 701 | 7, 60 |
| history, all | 12 / 3,701 | 76 / **19,904** | 10 / 6,400 | 23 / 8,204 | 31 / 7,596 | 275 / 300 | 4,486, 17,160 |
| history, one unit | 21 / 2,706 | 69 / 2,951 | 10 / 2,696 | 13 / 2,745 | 18 / 2,702 | 88 / 2,524 | 3,387, 108 |
| timesheet | | 82 / **19,245** | | | | | 9,882, 19,182 |
| timesheet, one incident | | 84 / **19,377** | | | | | 9,666, 17,985 |
| import, with attributes | 4 / 201 | 73 / 682 | 5 / 225 | 7 / 250 | 14 / 258 | | 346, 461 |
| list incidents | 1 / 1 | 48 / 86 | 1 / 2 | 1 / 3 | 6 / 19 | 138 / 496 | 4, 67 |
| list limits | 1 / 1 | 45 / 78 | 1 / 1 | 2 / 2 | 6 / 6 | 125 / 458 | 4, 74 |
| doubles | 1 / 38 | 612 / 316 | 2 / 50 | 3 / 58 | 10 / 106 | as the dry run | 36, 144 |
| warnings | 1 / 335 | 45 / 505 | 1 / 320 | 2 / 329 | 5 / 372 | as limits | 335, 137 |
| board, one day | 2 / 20 | | | | | 304 / 391 | 21 |
| board, an incident's week | | | | | | 517 / 724 | |
| opening the page | | | | | | 2,696 / 1,352 | |

- The page's small runs, the small *Apply* and the small command for doubles met the busiest disk. An earlier single run of the page booked in 210 ms, and recorded *told* in 91 ms.
- Each large *Apply* booked 17,100 to 17,400 requests, out of 20,000 new ones. What could not be filled stayed, so each column had 2,600 more to look at than the one before. HTTP sent batches of 5,000, and the Go library sends 100. **The page applies 2,000 at a press,** and its figure is for one press.
- The command's `unfilled` also names three free units for each row, which the other columns don't. Its default of 50 rows takes 146 ms.
- Outside the command, the import is a batch of `put_resource`. The board's HTTP figure is the fleet and a day of 50 units. The timesheet's server time is that of the command's run.

**The answers agree.** HTTP and the three libraries gave the same count for every read: 49 free units, 17,415 fillable requests, 10,387 changes, 320,415 happenings, 200 doubles and 2,917 warnings. The command printed as many rows. The timesheet's 3,303,010 hours are exactly those that were booked. We compared counts and that sum, and not each row.

## Two mends

Each was timed by itself, in turns with the old build. The outputs were the same byte for byte.

| | Before | After | Processor time of the command |
|-|-|-|-|
| `unfilled --most 0`, 20,000 requests | 22.4, 25.5, 26.7 s | 8.3, 7.7, 8.0 s | 13.7 s, then 8.1 s |
| `history --since`, 512,610 rows | 33.1, 36.8, 33.6 s | 17.1, 16.6, 18.2 s | 28.6 s, then 10.5 s |

**`unfilled`** made two calls for each row, one after the other, and the server was idle for two thirds of the time. The mend reads eight rows at a time, with `readEach`. It still makes 40,000 calls. Remembering each unit would spare up to 15,000, which we did not try.

**Every table** went from `tabwriter` straight to the standard output, with a system call for each cell and for its padding. That was half of the profile. The mend is a `bufio.Writer`. We first put the whole gap in `unfilled` down to its calls, and found this one only by profiling `history`.

## What is left

- **A whole list of changes grows much faster than its length.** After the fills there were 102,409. HTTP then took 28 s, with 24 s of the server's processor, where a tenth as many took 0.2 s. The command took 17 to 21 s, with or without the buffer. Nine tenths of the server's time is in `state.(*view).Changes`, at about 0.25 s for each page of 1,000, so each page seems to walk the whole list. Larger pages in `emberline changes` should hide most of that; we did not try them. The page's *Not seen* reads the whole list too, once an incident is named.
- **The timesheet** reads the whole log, even for one incident, and the server and the command take turns. Of the command's 19 s of processor time, the collector has 7.7 s, decoding JSON 5.5 s, the sheet 3.3 s and writing the file 1.7 s. Reading several ranges of the log at once would overlap the two. We left that, because it decides pay and the release was near.
- **One unit's history** costs 8 µs for each commit since the time asked, as [handover](handover.md) found.
