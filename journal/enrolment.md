# Enrolling a machine where there is no link

**Decision.** A camp server enrols laptops and issues crew tokens with its own key, so it needs no link.
It may sign only names of the form `NAME@SITE`, for its own site, so a stolen one can't pose as anybody elsewhere.

**Figure.** A token that a camp server issued was 960 bytes, since it carries that server's certificate. An invitation was 86 characters.

**We would undo** the rule about names if one camp server had to enrol machines for several sites.

**What is gone.** Founders' seats, and checking ownership when a write is accepted, were replaced within the first core. Their sections say by what.

## The problem

A laptop turns up in a camp whose satellite is down. It needs a certificate that the voters will honour days later, and its crew
needs a token. But the camp server may be stolen, so it can't hold the cluster's key. The options below were weighed by argument;
only the chosen ones were built. `docs/security.md` describes the result.

## Deputies, held in by names

A server's own certificate is also an intermediate one. A second key would sit in the same folder, and be stolen with the first. TLS
transcripts, certificates and tokens all begin differently, so no signature of one does for another.

Limiting a deputy's *role* to laptops is not enough. Links are kept by name, and a new link replaces the old one, so a "laptop" named
`voter-1` could keep cutting the real one off. A deputy knows nothing of other sites' names, and nor does a peer that checks it offline.
So the name carries the proof: a deputy signs only `NAME@SITE`, with its own site, and no server's name has an `@`. Crew tokens follow the same
rule, since their name is what owns a booking.

X.509 name constraints cover host names, and the stock verifier that applies them insists on a clock. Our rule is a few lines in `trust/chain.go`.
The price: a laptop that a deputy enrolled sends a second certificate in each handshake, and a deputy's token carries one. One such
token was 960 bytes. Nothing was added to writes or commits between replicas. (Now that [writes are signed](signed-writes.md), certificates also
travel ahead of each stream, and a token has a key of its own.)

## The code

It holds a 128-bit secret and a pin, and was 86 characters for a loopback address. A short one would need a password-authenticated key exchange,
which Go's library lacks. Enrolment uses the peers' port under its own ALPN name, so that a firewall needs no third port, and the API can stay on loopback.
Invitations are files, so that `invite` needs no token and they outlive a restart.

At first the newcomer only sent its public key, as a certificate for somebody else's key is of no use to it. That stopped being harmless when
inviters began to [remember keys by name](revocation.md#finding-the-key). Since a4b9cf7 it signs its request.

## Who is a founder

This is how it was while the voters were fixed (0f70da4 and 22c85be). Now `init` founds alone, and all others [join empty](changing-voters.md).

[A voter can't tell that its disk is old](voter-recovery.md), but it can see an empty one, and the group refuses to start when a majority is empty.
So the other first voters can't just join empty: two empty of three never start. Nor can every invited voter be given a founder's folder. Two
replaced voters would then look like a young cluster, and go on from whatever the third happens to hold, without a word.

A flag on `invite` would leave that to an operator in an emergency. Instead `init` writes a *seat* for each other voter, and the first
enrolment under that name deletes it before answering. Only that one founds. A seat could come back with a backup, so it is also void once the inviter
has known a primary or holds a commit: no primary is elected until every voter has run. A crash at the wrong moment makes a true founder start empty, which is
the safe mistake.

What is left: if the inviter's seats *and* data are restored from before the others joined, it is as it was then, and founds again.

## Ownership was checked at accept

It is now [judged at commit](revocation.md). This is how it stood before.

Checking at commit was the right way, and we put it off. The state kept no owner, a laptop's memory was at its limit, and a write would have had to say
whether its author was a crew. Checking at accept cost dispatchers nothing, and changed no result.

That left a booking that the replica hadn't heard of. Letting the write through would let a crew cancel anything by picking a replica that is behind, or
cancel a predictable id in advance. So it was refused. One gap remained: book under the victim's id at a replica that lacks it, then cancel. We tried that
on real processes, and it worked. Asking that the booking be *committed* would have closed it, but a cut-off crew could then not cancel what it had just
booked, which is the point of the product.

## Retiring

`retire` runs the stopped replica itself, without an API, so that no write can slip in after the check. It doesn't wait for a tentative count of zero, which
a busy camp never shows and which leaves out parked writes. It lists what is on the disk, and waits for those commits. A copy at the camp server doesn't count.
