# Strangers share one budget, and status looks before it reassures

**Decision.** Connections that have shown no token share a limit of 1,024, and about 32 MiB for their headers (`api/strangers.go`). A request with a good token may still have 2,040 KiB of headers.
Before, 200 unfinished requests took a replica from 44 to 723 MB; now they add under 100. We would lower the limit for each request instead if no client could send more than a few session tokens.

## The headers

`net/http` reads all headers before a handler can look at the token, and we allowed 2,040 KiB on each of 16,384 connections.

| Option | |
|-|-|
| 64 KiB a request | One line. But 16,384 connections still hold 1 GiB, and a client of 0.2.0 with 1,024 requests open sends more than that. |
| One pool, in which the oldest gives way | A few large headers flush it in under a second on a LAN, and a slow phone with them. |
| One pool, in which the largest gives way | Under a flood of empty connections the honest request is the largest. |
| Two limits: the oldest gives way by count, and the largest by bytes | Chosen. The first 4 KiB of a request are free and take no lock. A connection has 2 s before it can be ousted, and until then new ones wait in the listen queue, so a burst of honest clients loses none. |

`ServeTLS` brought HTTP/2, where a few bytes can open hundreds of streams or expand to megabytes of headers. So there each stranger's request was also charged 16 KiB and its decoded headers, until replicas [stopped offering it](only-http-1.md).
The weights are estimates. Headers of very many tiny fields cost several times more than they are charged, which is still bounded by the count.

## Pebble

- **The cache** was as large as one memtable, and Pebble charges memtables to it, so no block was ever cached. The history now has 2 MiB beyond its memtables. The tail's store is read only at a start, and keeps none.
- **Folders** are synced through `disk.SyncDir`, since Pebble's own sync of a folder does nothing on Windows. That was read in its source, and not shown by cutting power on Windows.
- **The scheduler** whose constructor ends in `ForTest` stays. The default wakes ten times a second for each store, which is 12,000 times a second in a lab of 600 replicas, and there is never a second compaction to grant.

## A disk that hangs

Pebble's `WithFSDefaults` would report slow calls, with a goroutine and a ticker for each open file. It would miss our witness file, would never say that the call has returned, and would blame a paused process on its disk.
The core already knows when a sync began and ended, and has a clock that leaves pauses out. So it raises the alarm after 10 s, and the simulation runs the same code.

## Clones

Two machines with one key looked like one that keeps reconnecting. Counting reconnections would blame a bad cable, and comparing addresses would blame a laptop that roams.
Each start has a new stream, which `Hello` now names, and a start that has been followed by another never comes back. Three such returns raise the alarm, since one late `Hello` causes two.
Letting both keep their links was not tried: routing and the directory go by name, and revoking the key would still shut out both.

## Dark sites

The census was already saved, but only every five minutes unless a release changed, so it would overstate a silence by that much. The contacts have a note of their own, which is saved once a site has been silent for 10 s.
