# Stranded writes are sent again in a new stream

**Decision.** If a write is gone for good, the replica that accepted the later writes of its stream copies them into a new stream, with their ids and stamps. The primary does the same for anybody's, at once and in its draft. Every replica keeps, counts and sends a write until its id has a result. The old stream stays open.

**We would undo** this if the log could take a stream's writes with a gap. That would change the vectors, the receipts and the session tokens.

## The problem

A stream commits only in order. One damaged record, or one commit that a restore had lost, left every later write of that run parked for ever.

## Options

| | |
|-|-|
| Sign empty writes under the missing names | The later writes and the sessions stay as they are. But a neighbour may hold the true write, which is then dropped as committed. Weighed, and not built. |
| Accept the writes again as new ones | They get new stamps, so writes of other streams that depend on them go first. A first attempt at sending them again was lost, after its review had found an older edit winning and a cancel before its book. |
| Hold back each edit whose booking is missing | Right if the book turns up, but nobody can tell a late neighbour from none, and the edit would stay tentative for ever. Weighed, and not built. |
| Copy them with their stamps | Built. |

## How the order survives

- The copies have the stamps of the originals, and no write leaves the replica while a gap is undecided. So nothing that it holds passes them.
- It first hears its neighbours out, as at any start, and waits at least 4 s for them. If one has the missing write, nothing is copied. That only saves duplicates: no result rests on the time.
- If the missing write comes later, it commits in the old stream, and the originals behind it are duplicates. A late book finds its cancel, as for a session that has moved. A late edit is superseded: each copied edit names its place in the old stream as a line, and from rules level 4 every edit is checked in the line of its stream. So this holds without counted ids or a session.
- An amend or a release whose book is missing is rejected as `not_arrived`, and its crew is told. That is final, so a book that turns up later stands as it was made.

## Who may sign

A warrant is made from the author's token, for one stream, and the replica keeps no token. So papers may now show a warrant for another stream of the same key, with that stream's nonce. A thief gains nothing: with the key he could go on in the old stream.

## When the origin is gone

At first only the origin sent writes again, so a destroyed laptop's writes behind a damaged one were lost. [The primary now copies them](the-primary-copies-parked-writes.md). That entry also has the design of release 0.4.0, in which each voter did so after half a minute.

## A replaced machine

Its own log has no gap, so it goes by what the successor says that it holds, and only if that voter had every commit when it said so. It copies the lost commits that took effect too, and then starts again to be rid of the originals.

## Costs

- A session that names the old stream gets 503 until it is reset, and the salvaged replica says why. A token has only a session's last write in each stream, so the lost one may be its own too. To let the copy stand for that name would silently show such a crew a view without its booking. An exact answer needs every waiting write in the token, which all clients would pay for in each request, and would still work only at that replica. We weighed both, and built neither.
- Release 0.3.0 refuses the new papers, so the copies wait until their way is upgraded. [All other writes of that replica wait with them](bugs/an-amend-passed-its-salvaged-book.md).
- Signing takes about as long as it first did, in one step at the start.
- Every edit looks through one more line.
