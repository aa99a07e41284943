# The primary is a Raft leader that proposes one block at a time

## Stop and wait

A proposal is a block of writes with their results and CSNs already worked out. The other voters apply the recorded results and never run a merge, so
two versions of the program can't disagree.

Results depend on all that came before. So the leader proposes only when it has applied an entry of its own term and its previous proposal: its committed state is then exactly
the state that the new block will follow. If it is deposed, the block is either committed as it stands or dropped, and there is nothing to undo.

The alternative is a pipeline, with each block computed on top of uncommitted ones. That needs a speculative state in the primary and a way to unwind it. We did not build it or measure it.
Stop and wait costs latency rather than throughput: whatever arrives during one round trip and sync goes into the next block.

Raft's snapshots hold only a CSN. History already travels by anti-entropy, in resumable pieces, so a voter ignores a snapshot until its own history has reached
that CSN, and the leader repeats those few bytes after each heartbeat. The log is cut seldom and by half, so that a voter which takes a snapshot finds the next entries still there.

## Our own election timer

The library draws election timeouts from `crypto/rand`, so no seed could reproduce a run. Only a leader ever ticks it. Followers keep their timer in
`internal/commit/election.go` and call `Campaign` and `ForgetLeader` themselves. That allowed three more things:

- **A pause is not silence.** A jump of the clock counts as 50 ms at most, so a voter that wakes reads its socket before it suspects anybody.
- **A closed link is news.** When the link to the leader ends, its successors campaign after 20, 60, 100 and 140 ms. Pre-votes make that harmless when the leader is
  well, since those who still hear it don't answer.
- **Heartbeats don't wait for the disk** (the library's asynchronous storage writes), so a slow sync causes no election. The other side of that is a leader whose disk has died and
  who would keep its post for ever; after 5 s without a sync it falls silent.

Heartbeats go every 50 ms, and the timeout is 450 to 750 ms.

## Measured

Simulated time in the package's test harness: up to 15 ms each way, up to 10 ms a sync, 200 seeds a row. It runs from the fault (in the last row, from the forced end of the term) until a new primary has committed an entry.
These are not figures from real machines.

| | 3 voters, median / worst | 5 voters |
|-|-|-|
| The primary is killed, and its links close | 110 / 145 ms | 110 / 135 ms |
| The primary is paused, and falls silent | 630 / 1,555 ms | 590 / 1,270 ms |
| A voter returns with an old disk | 70 / 100 ms | 75 / 95 ms |
