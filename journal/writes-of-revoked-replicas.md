# Writes around a revocation

**A revoked replica hands its writes in to a voter, and from rules level 4 they are rejected without taking their ids. A voter passes on origins' signatures where it has them.**
Every acknowledged write is promised a result in the log, and two cases showed writes that got none.

## The revoked replica's own

| Option | |
|-|-|
| Hand them to any neighbour, and reject them as before | Built first, and taken out. The rejections took the ids, so a revoked machine could go on spoiling others' ids, and an honest retry elsewhere got the rejection. |
| Refuse writes once the replica knows | Leaves those from before it knew, and lets a peer's lie refuse writes. |
| Hand them to a voter that has a primary, and leave the ids free | Chosen. They commit at once, so they never wait in a camp's view. |

Such a result is stored as a conflict, because the state already had one sort that leaves its id free, for another name's `CLIENT`. The API shows it as `rejected` with `id_free`.
Unlike that sort it binds nobody: the id's result is the retry's as soon as one waits or commits. Event streams leave the rejection out then, or a client would take it for its own.

It costs a thief's entries in the log, 20,000 and then one a second at each voter, counted anew when that restarts. Their stamps are ignored.
An id can be read as finally rejected and later as booked. A laptop that can reach no voter keeps its writes until it is enrolled again.

## Those that a stolen voter passed on

A message to a voter has one signature for each stream, since 64 bytes for each run is several times what a write takes on an uplink.
Sending them all, always, would close the gap and slow every return. So all are sent only to a voter that says that it has no primary, which is when it passes writes on.
What is left is a write in the middle of a message that reached a voter just before it lost its primary, if that voter is then stolen and the origin destroyed.

A voter now keeps about 100 bytes more for each waiting write that came with its signature. It verifies no more than before until it passes one on.
