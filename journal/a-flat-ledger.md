# A flat ledger

**Decision.** Each id has a row of 12 or 16 bytes in an arena without pointers, and changes in its place (`state/ledger.go`, `state/ledger_rows.go`). Its notices, orders and further slots lie together in one annex. Calendars have leaves of one size. This replaces the ledger of [packed tables](packed-tables.md).

**Figure.** With [a log of numbers](a-log-of-numbers.md), a commit costs a laptop a quarter less. At 2 million bookings a laptop takes 140 MB of memory and 86 of disk, where it took 144 and 95.

**We would undo** it if memory came to matter more than time. A packed column can be narrower than a field of a row.

## The problem

A commit unpacked and packed its chunk again, and looked its notices and its order up in tables of their own. The collector followed a pointer for each chunk and list.

## Memory and disk

These are single runs of `emberlab bench memory --size small --quick`, in MB, with 2.0 million live bookings. Both builds ran at once.

| | cd3665fb | flat ledger |
|-|-|-|
| `--history 2000000`: resident while following, and its peak | 144, 175 | 140, 155 |
| resident after a restart, and its peak | 140, 143 | 143, 183 |
| disk | 95 | 86 |
| `--history 1700000 --mixed 1000000`: resident while following, and its peak | 163, 189 | 149, 186 |
| resident after a restart, and its peak | 176, 206 | 161, 179 |
| disk | 141 | 136 |
| of which the log, the checkpoint and the shelf | 68, 55, 7 | 54, 58, 12 |

The peak of a restart depends on how far back the last checkpoint lies, which is random. After the first pair we also had a start replay its segments in borrowed memory (0d05544a), and did not run that pair again.
The shelf now also holds wants and the commits of edits.

## What lost

- **Rows of 16 bytes, with free lists alone** (a0de500e), took a fifth more memory than packed chunks. Sizes go out of use as old pages shrink, and their free blocks stayed. So a page of one client's ids now shares its source, and the arena moves everything to new slabs once a twelfth is free, a millisecond at a time (1efbe496).
  Moving cost 54 ns a commit, and about 20 once it fetched the next pages ahead.
- **A whole annex for a record that has only a version** gave way to one more word (b9602db6).
