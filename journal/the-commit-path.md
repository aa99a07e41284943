# Who gets a replica's lock

**Decision.** There is still one lock around a replica, and two rules say who gets it. The steps of a commit, and a link's question of what to send, pass all who wait (`node/lock.go`).
Anybody else gets a *turn*, which lasts as long as the wait for it did, from 1 to 100 ms. In that a link takes all its gathered messages (`node/inbox.go`), and a voter makes all its waiting clients' calls.

**Figure.** While ten camps returned, a write in a camp that had stayed took 3 to 6 s from its laptop to its own hub. It now takes about 0.1 s. Those are traces of single runs, on 16 crowded cores.

**We would undo** the turns if reads left the lock, since most of a busy replica's waiters would go with them.

## The trace

We logged every step's kind and length at the voters and in two camps, and each stream's place 50 times a second. The run is that of [who-waits-in-a-mass-return](who-waits-in-a-mass-return.md).
These are seconds since a laptop of the staying camp accepted a write, 7 s into the return.

| | at its hub | at a voter | committed | back at the hub | at the laptop |
|-|-|-|-|-|-|
| nobody returns | 0.02 | 0.33 | 0.37 | 0.87 | 0.88 |
| one message a turn, at c039b38d | **5.10** | 5.50 | 5.77 | **12.03** | 12.79 |
| with inboxes | 0.07 | 0.57 | 1.49 | 1.95 | 1.97 |

We had looked for that wait in the primary's queue, which had 0.3 s of it. The rest was at the camp's own hub. Its lock was held 90 to 97% of the time, mostly for clients and replay, and a link waited 20 to 300 ms for it.
A link then stepped one message, which took microseconds. A laptop sends up to 100 messages a second, and its hub took about 13. Blocks from the voter fared no better, so the hub fell 90,000 commits behind.
Its tail grew meanwhile, which made each replay longer.

An inbox has 256 places. A short message takes one, a block 32, and any other 64. So a thief can make a link hold no more long messages than before.

## Sending

A link used to ask the replica once for each block that it sent. A voter's lock was held 60 to 90% of the time, and that gave each camp about 40 blocks a second.
A link now goes on for 25 ms without asking, while its peer is far behind.

**That made the return worse at first.** The camps' floods took more of the shared cores, the draft got an eighth of one, and the backlogs took 34 s in place of 14.
[The other entry](who-waits-in-a-mass-return.md#a-flood-gives-way) has the cure.

## At a voter

A commit takes a dozen steps at three voters. Each used to queue behind clients and camps, so a busy voter committed slowly just when the most was waiting. Such steps are now posted, and whoever next has the lock does them first (68565c89).
Clients wait as one, so that a link is behind one turn of theirs and not behind hundreds (73fc4ce1). A camp's replica doesn't do that, or each call would wait for a block of a flood.
The measurements of those two changes were lost, and we have no figure for either by itself.

## Small blocks

The primary proposed its own clients' writes 3 ms apart. At 1,500 writes a second that made 182 blocks a second, each with a sync at every voter. The gap is now at least 4 ms for each block that is under way.
That halved the commit group's messages at a follower, from 399 a second to 216, and took its lock from 176 ms in each second to 142. A write that finds the primary idle still waits for nothing.

In a flood, each batch of 1,024 used to end a block in the middle of a segment. Such a block is stored twice and numbered twice. The next batch now goes on with it, if that has been taken already.
We first did so for batches of any size. `TestASlowPrimaryIsSentNoMore` showed that a slow draft then held single writes back. We have not timed this change by itself.
