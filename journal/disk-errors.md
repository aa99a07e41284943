# What an error of the disk means

**Decision.** Each error is one of four kinds, and the kind alone decides what happens.

| kind | told by | what happens |
|-|-|-|
| no room | `disk.IsNoRoom` | The operation waits, and is tried ten times a second. New writes get 507. |
| damage | `isCorruption` | Writes are salvaged, and a history is fetched again. |
| gone | `store.ErrGone` | The process exits, and says what is missing. |
| any other, and any failed sync | | The process exits. |

Before, each caller decided, and a full disk ended a replica in four ways.

## No room

Pebble can't take an error from a write, so the wait is beneath it, in its file system. Failing the batch and opening the store again would need room too. Counting inodes and descriptors beforehand would list only the causes met so far.

The price is that a write which is already under way can't be refused. It gets 503, and is stored when there is room.

Opening a store writes files. A ballast of 8 MiB used to hold room for that, but it held no inodes, too little for a salvage, and another program could take it. Now the store stands by: it is opened read-only, or a salvaged one in memory, until a probe finds room.

Reads happen under the replica's lock, so they must never wait for a descriptor that a client holds. The API hangs up on connections that would take one of the last 512, or of the upper half under a low limit.

## Gone

Three calls of `stat` follow each sync. A check once a second alone would leave a second of false acknowledgements. Running on without a folder could still hand over what is in memory, but a voter could then vote without a record, so the replica exits.
