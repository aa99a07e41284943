# A link that is a USB stick

**Decision.** A carried file is one direction of a link that never answers. It holds commits and all of its writer's tentative writes, under one signature.
A backup travels in the same envelope.

**Figure.** In one test, 20,002 nearly alike writes took about 11 KB on the way to the office, and 28 KB on the way back.

**We would undo** sending every tentative write each time if files had to cross a medium where bytes are dear.

## The problem

A camp may have no link for days, while a supply truck comes and goes. A link opens with questions
and answers, and a stick gives one message a day, which may be lost, copied or read late.

## What we chose

A file is one direction of a link that never answers: a Hello, then commits, then tentative writes, in
the columns that satellite links use. It enters the log through the functions that a link's messages do.
So the hash chain, the check for gaps in a stream, and a voter's limit on backlogs all hold without new code.

Three rules replace the conversation. These were chosen by argument, and the alternatives were not built.

- **Every tentative write, every time, and no notices.** Leaving out what an earlier file held would
  make each file depend on one that may be in a ditch. Bytes on a stick cost nothing.
- **No tentative write before the reader has the writer's commits.** The writes may follow any of them.
  A writer that has lost commits has parked writes, which a voter refuses, as on a link. That takes one more trip.
- **A site's position is what its last file said, not the highest.** A restored camp goes back. An old
  file read late only makes the next answer longer.

The file's signature comes last, so that it is written in one pass. The reader therefore keeps the whole file on
disk and checks it before it decodes a frame. A signature on each frame would need no such copy, but a damaged file
would then be half applied. That signature shows only who wrote the file. Later, the [commits](signed-commits.md) and [writes](signed-writes.md) in it got their own.

In `TestCarriedFilesSettleACamp`, 20,002 writes took about 11 KB there and 28 KB back. Those writes are
nearly alike; [bytes-on-the-link.md](bytes-on-the-link.md) has figures for realistic ones.

## Backups are not checkpoints

The plan was a Pebble checkpoint of each store. Reading Pebble's code showed that a checkpoint is
written through the store's own file system, and ours halts the store at any failure to write, on
purpose. A full backup disk would have stopped the replica. So a backup streams the pairs from two
iterators, in the same envelope as a carried file, and needs no room on the replica's disk.

The iterator on the tentative writes is opened first. A write leaves that store only once its commit
is durable in the other, so it can be in both copies but not in neither. The test takes backups under
load, but the gap between the two iterators is microseconds, and it would hardly notice the wrong order.

## A wrong guess about a lost majority

The first draft of `docs/operations.md` said to replace the lost voters with empty ones. The test that types its
commands stalled there: voters refuse a majority of empty folders, as they should. The page now shows that
refusal, and then a restore from the voters' own backups.
