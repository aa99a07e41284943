# A session with more streams than a write can name

**Gone since 0.3.0,** where every session orders its edits by [lines](session-token.md). Commit 172bb3d7 is the last release that has it.

**Decision.** Once a session has writes waiting in more than 48 streams, it numbers its further writes under a random id, which its token keeps.
A change then names only the streams that came before the numbering, and one more position: that id and the count so far. Fences treat it as a position in any other stream.

**Figure.** With an amend waiting in each of 70 streams, six of them undid the session's last word before, and none does now (`TestALastWordStandsAgainstAnyNumberOfStreams`).
A session of up to 48 streams pays no byte in its writes or its token. A longer one's change has at most 50 positions, where it had 64.

**We would undo it** if clients commonly went on from copies of one long token, or if the fences that it leaves came to take noticeable memory.

**What is gone.** Fences and numbering have become [counters and lines](order-belongs-to-requests.md). Commit 172bb3d7 is the last release that has the old form.

## The problem

A change lists its session's waiting writes, one position for each stream, so that they can't undo it. The list has room for 64, and a token for 4,096.
Three of four 30-minute `torture` runs went past 64, and an earlier change then undid a later one, 5 to 83 times in a run.

## Why this is enough

The earlier write has to be recognised when it commits, by its position or by something that it carries. Writes that are made while the session is short carry nothing new,
but they lie in at most 49 streams, which a change has room to name. Every write after those carries its number. The token has one bit for each stream, which says whether all the session's
writes there are numbered. The other 14 places are for requests that overlap as a numbering begins. Each may begin its own; the union of their tokens keeps one, and names the streams of the rest.

The position has a `seq` from 2^52 on, which no stream reaches. So there is no new field, effect or column, and release 0.1.0 passes such a write on like any other.
Only the rule that finds a write's own number is new, and it is of level 2.

## What it costs

- Nobody can tell when the last numbered write has committed, so such a fence stays in memory. A later change of the same row and `CLIENT` takes its place.
- A replica of release 0.1.0 drops the numbering from a token, and so all the streams must be named again. A change then guards against the last 63 of them, and against every write that follows.
- A reset takes nothing out of the count of streams. It stops reads from waiting for a write, but the write may still come, so changes go on naming it.
- Two copies of one long token count as one session. A change from the copy with the lower count is `superseded` if the other has changed that row.

## Options that we weighed, and did not build

- **A longer list.** 4,096 names take some 40 KB, in the write and again in its result. A relay of 0.1.0 ends the link at more than 64, or at a body over 8 KiB, and a stream can't skip a write.
- **A session id and a number in every change.** The first write of a session is the one that must be recognised later, so every amend would pay those bytes on the uplink.
- **The accept stamp.** It costs no bytes, but it doesn't tell one session from its author's other device, and the log doesn't keep it. A token could also push every replica's clock ahead.
- **A clock in place of the count.** A write whose answer was lost at a replica with a fast clock would supersede the session's later ones.
- **Further copies of the write, with 64 names each.** An earlier write could commit between two of them.

## Why the simulation missed it

Its crews never have writes waiting in 64 streams. We ran it with the threshold lowered to 0 and to 1, so that every crew numbers its writes: 600 seeds passed with each. So did two minutes of `torture` at 0, with 166,905 acknowledgements and 65 faults.
`TestAChangeGuardsAgainstEveryWaitingWriteOfItsSession` takes a session to several hundred streams, with commits and lost answers on the way.
