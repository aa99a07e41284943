# A booking's history, and the feed

**Decision.** For each commit that names another booking than its own, the tables append 8 bytes to a file on the shelf. A voter keeps a Bloom filter for each batch of that file. The feed has no index: it reads the log, and gives each booking at the commit that is still its version.

**Figure.** Among 2 million bookings a history takes 1 ms through HTTP, and a page of 1,000 from the feed 11 to 16 ms (`api.BenchmarkDispatchLists`, three runs on a busy machine). Only the search of the filters grows with the bookings, [to 0.3 ms at 20 million](unfilled-requests.md#what-a-list-costs).

**We would undo** the feed's way if mirrors often started from nothing, since a note may cost a segment.

## History

A record has only the commits of its book and of its last change. All but the last of these were only weighed.

| | |
|-|-|
| A chain from each edit to the one before | A rejected edit would have to change its booking's record, which may be on the shelf. |
| A filter of bookings in each segment's summary | Every replica would decode each result once more, as a segment ends. |
| An index that is built from the log when first asked | Commits pay nothing, but the first history after each start reads the whole log. |
| **A file of edits** | It adds 8 bytes an edit to a checkpoint, also at laptops, which never read it. |

## The feed

It gives only what is committed. A tentative booking has no commit to go on from, and could vanish without a word. It takes no filter, since a mirror would never hear of a booking that had ceased to match.

A booking's note lies with the write that gave it, which for an edited booking is in another segment. A page ends early once it has decoded 16,384 entries for notes.

## Hours

Only the log says what a crew was first told, once it has acknowledged the change. So the export reads the whole log at a voter. Going by the list of changes would have been quick, but the marks would have vanished as crews acknowledged them.
