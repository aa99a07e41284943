# Memory follows live bookings

**Decision.** What is left of a write that holds no booking leaves memory for a *shelf*: one file that is never synced, and that each start fills anew
from the checkpoint (`state/shelf.go`, `store/shelf.go`). Memory still knows which ids are taken, so a new write reads no disk. Every replica starts from a checkpoint, which it loads as a stream.

A cancelled booking takes its order and its request's row along; [one-way-to-apply](one-way-to-apply.md#memory) has those figures.

**Figure.** A laptop with 2 million live bookings takes 109 MB, and 129 MB if they lie among 10 million writes: 18% more, where a fifth was allowed. Without the shelf it took 247 MB.

**We would undo it** if retries of old writes became common on slow disks, since the shelf is read under the replica's lock. If most ids became UUIDs, their index would have to go to disk as well.

## The problem

Every id is taken for ever, so that a retry books nothing twice. An amend, a cancel, a rejection and a cancelled booking each kept a record of some 12 bytes, and a UUID its text too.
At 3a356a2 a laptop with 2 million live bookings took 121 MB, and 258 MB if they lay among 10 million writes ([separate-machines](separate-machines.md)).

## The options

Only the last was built. The others were weighed.

| | |
|-|-|
| An index of old ids in Pebble | Each new id must be looked up to learn that it is new, and each dead one is written again by compactions. The index must also agree with the checkpoint after a crash. |
| A mapped file | Its pages count as resident, Windows can't replace it while it is mapped, and a failing disk becomes a signal in place of an error. |
| Forgetting old ids | A late retry would book twice, which breaks P2. |
| **A shelf, with a bit in memory for each id** | It has no format to keep and nothing to recover. Its price is that dead records are on disk twice, since the checkpoint has a copy. |

A chunk of 512 records shelves its dead ones once they are an eighth of its rows. A `CLIENT:COUNTER` id then costs a bit and its share of a page. Any other id keeps a hash of 32 bits
in memory, and the shelf is read only if that matches: 274 times in the 10 million writes of `BenchmarkChurn`, none of which is a retry.

## Measurements

`emberlab bench memory --link lan`, plain and with `--cancelled 4000000`. It measures the resident memory of a real laptop process, 35 MB of which is its program. One id in twenty is a UUID.
Each figure is one run. The machine was very busy, with a load between 40 and 200 on 32 cores, so the times say little.

| | 2 million writes | 10 million |
|-|-|-|
| Without the shelf, MB | 109 | 247 |
| With the shelf, MB | 107, 107, 108, 108 | 131, 131, 134 |
| **With pages of 12 bytes and less room to spare in lists, MB** | 108, 110 | 128, 129 |
| The same after `kill -9` and a start, MB | 112, 115 | 131, 135 |
| From that start to the first read, over all runs with the shelf, s | 1.2 to 3.0 | 0.6, 2.2, 3.3, 4.4, 4.6 |
| Processor time of those starts, s | 1.3 to 2.0 | 1.0, 2.8, 1.3, 3.5, 3.6 |

A start applies the commits since the last checkpoint, which may be 780,000 at this size. The three starts that took over 3 s ran at a load above 80.
The smaller pages have one cost: a counter of more than 11 digits now takes as much memory as a UUID.

In profiles of `BenchmarkApply`, applying 2.2 million commits three times took 9.9 s of processor time without the shelf, and 10.2 s with it.

## What is still missed

- **A dead write is not free.** It costs about two bytes, so memory still grows with history, only seven times more slowly.
- **Late cancels cost more.** The benchmark cancels each booking at once. In `BenchmarkChurn` half of the amends and cancels are of bookings of any age, which widens rows and leaves dead ones
  waiting for their turn. There the state's heap grows from 46 MB to 71, which would be more than a fifth of a laptop. With nothing but UUIDs it grows from 95 MB to 199.
- **Taking a checkpoint copies what changes meanwhile.** One run peaked at 164 MB, probably for that reason.
- **Disk.** The shelf took 61 MB, and the checkpoint 107.
- **A start with no usable checkpoint** applies the whole history. It takes writes meanwhile, and saves a new checkpoint at the end.

## Wrong guesses

- The first version ended the process when the shelf could not be read. That gave no wrong answer, but a laptop in a tent has nobody to start it again. Now the node starts over within the process, as it does for a damaged history.
- A checkpoint was saved as soon as it was taken, before its commits were synced. A crash just then would have replaced a good checkpoint with one that is ahead of the history, and so of no use. It now waits for them.
- A checkpoint was taken only if a *step* ended at the end of a segment, with few writes waiting. A test with real processes found a voter that had passed the mark under large batches, and had taken none.
- Shelving after every dead write nearly doubled the simulation's processor time. It now shelves after about one in eight.
