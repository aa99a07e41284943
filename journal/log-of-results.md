# The log holds results

**Decision.** An entry of the log is a write's name, its id and its result, under one hash chain. The primary ends a segment at 56 KiB or 4,096 entries, and a segment is packed once, as rows with zstd.
Those bytes are the same on every disk, on links within a site, and in backups. Between sites and in carried files the same entries travel as columns, which are coded for each connection.

**Figure.** A broken connection wastes at most one segment. In `surge --size small` a laptop's disk went from 29 MB to 17. A commit takes 8.9 bytes on a camp's link, as before.

**We would undo** the columns for each connection if voters ran short of CPU in a mass return. Coding a commit for one camp takes about 2 µs.

## The problem

At 3a356a2 a commit had three forms: a block with bodies, a notice without, and a trimmed range. Each had its own hash chain, and every laptop trimmed and compressed its own copy.
A range had one seal at its end, and with long notes it came to megabytes. A camp whose link came in short spells then never got to the end of one, and never settled.

## Segments that stand alone, or columns for each connection

The plan was to code each segment once as columns, in frames of 64 KiB, and to use those bytes everywhere. We measured that on 1,048,576 entries of the benchmark's traffic.

| coding | bytes an entry | reading one entry from a cold segment |
|-|-|-|
| columns, 1,100 entries (what 56 KiB of results come to) | 10.04 | 1.1 ms |
| columns, 4,096 | 8.44 | 2.3 ms |
| columns, 16,384 | 7.50 | 7.2 ms |
| columns, 65,536 | 6.91 | 23 ms |
| columns, one connection | 6.56 | 266 ms |
| rows with zstd, 64 KiB | 23.06 | 0.13 ms |

Columns are small because their dictionaries learn, and a segment that stands alone must learn again. To come near a connection's size a segment needs 65,536 entries. But then every read of an old result, and every retry of an old write,
would take 23 ms, and the newest commits would need a second form until their segment was full. Small segments of columns would add half again to a returning camp's download, which is nearly as long as its upload.

So the disk keeps what is quick to read, and the satellite gets what is small. The price is that a voter codes the same commits once for each camp. A connection's dictionaries start again when it breaks, but the log resumes at the last segment, from any peer.

## What else we did differently from the plan

- **Segments stay in Pebble.** Plain files would need their own syncs, checksums and recovery, and a flush of blocks, certificates and the Raft log could no longer be one batch.
- **No checkpoint is ever sent.** Every replica keeps every result, at 23 bytes each, so nobody has to answer 410 for one. [An earlier trial](catching-up.md) found a checkpoint only a tenth smaller than the results that it replaces. That changed once [seasons could be archived](seasons.md).
- **The config is not signed.** Members, voters' certificates and the roster travel in one message, and each is believed according to who says it. A laptop's word on an address is still only one more address to try.

## Retries

A retry used to be recognised by 32 bits of its body, and without its author, so a different write could pass for one. Voters now keep 128 bits of a hash over the author and all that the client sent.
Other replicas keep only the bodies that they held as tentative. One that can't tell takes a copy, answers `pending`, and lets the primary rule.

## Batches

A write may leave its replica before it is saved, which takes the sync out of the time to a final result. For a batch that was wrong: after `kill -9`, the part that had left committed and the rest was gone.
We weighed marking the end of a batch, for the primary to wait for. That would let one thief's open batch hold up a stream for ever. Now a batch stays until it is on disk, which costs it one sync.
