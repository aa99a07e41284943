# Signed commits

**Decision.** The primary signs each block before it proposes it.
That *seal* covers the whole log up to the block's end, so a relay can cut and join blocks, and any replica can check them without a link.

**Figure.** Checking a seal takes 52 to 63 µs. In a return, seals took a commit from 9.14 bytes to between 9.16 and 9.19. A seal was 104 bytes then, and is 73 now.

**We would undo** the single signature if voters could no longer be trusted. A majority would then have to sign.

**What is gone.** The seal's two further chains went when commits became [results](log-of-results.md). Credit and inquiries gave way to [verified progress](four-rules.md#verified-progress).
Commit 3a356a2 is the last that has them.

## The problem

Any replica passes commits on, and the log was only hashed. By reading the code, a stolen laptop could invent a
block, hash it, and have its camp serve it as final. `retire` would then call a write safe that no voter had seen. A signature had to
cost well under a byte a write in bulk, survive the cutting, joining and trimming that relays do, and be checked with no link.

## Who signs, and when

| Option | |
|-|-|
| Take commits only from servers | Weighed. Free, but a camp without its server stops, no laptop can carry history, and a stolen server can still forge. |
| A majority of voters signs each block | Weighed. It adds a round and three signatures, and would catch a lying voter that Raft trusts anyway. |
| The primary signs after the commit | Weighed. The signature needs its own way to the disk and to peers, and a primary that dies in between leaves a block unsigned. |
| **The primary signs before it proposes** | Built. The seal is inside the block, which is still encoded once. Only voters see a proposal that may fail. |

A seal states the log up to a commit, and not the block. So a block that is cut or joined keeps the seal of its end, and a range needs no signing of its own.

## What the digest left out

The digest covers trimmed entries, so that it is the same before and after truncation. A relay could still have changed fallbacks, all of a
rejected write's body, or a print, and with a wrong print a retry gets 409. A hash of each block would not survive joining, so the seal holds two more chains, of 16 bytes
each: one over full entries and one over prints. A receiver follows only the one that fits what it was sent. Wrong prints are dropped and not refused, because a satellite
link leaves them out and an honest range can have only some.

The chain over bodies also catches an origin that gave two writes one name, after which a notice fills in the wrong one. That used to look like a fork. Now the link ends, and the replica
asks for no notices for ten minutes. Rewinding within the link was weighed: writes that depend on the dropped block are already on their way.

## Cost

A seal is 104 bytes. Bytes down a camp's link for each write made elsewhere, with packet headers, in the simulation (b7dfc9b, then b5bb1ce):

| Writes a second | 1 | 10 | 100 | 1,000 | 3,000 | in `settle`, on real processes |
|-|-|-|-|-|-|-|
| before | 319 | 162 | 42.3 | 14.7 | 10.7 | 9.14 |
| after | 425 | 248 | 60.0 | 16.4 | 11.3 | 9.16 and 9.19 |

So it is cheap in bulk and dear in a trickle, but never more than about 1.7 kB/s outside a catch-up, as far blocks are 60 ms apart. An idle link still carries 130 B/s.

| `BenchmarkSeals`, on a busy machine | |
|-|-|
| sealing, in the primary's pack stage | 0.3 µs an entry |
| checking the signature | 52 to 63 µs a block |
| confirming bodies | 0.15 to 0.18 µs an entry |
| confirming prints, which a far catch-up doesn't have | 0.11 to 0.13 µs an entry |

The checks run under the replica's lock, since they need the head and the tail, and are small beside applying the block. A simulated return of 20,000 writes up and 45,000 down took
3.1 to 3.4 s before and 2.9 to 3.1 s after. The real `settle` runs shared a saturated machine, and their times (12 s before, 24 and 17 s after) don't tell the seals from the load.

**A wrong guess:** that a Hello could carry its head's seal and a list of known voters' keys. That added 154 bytes to each, and a restarted camp opens many links: its cost went
from 8,072 to 10,838 bytes, which `TestIdleLinkIsQuietAfterTenThousandRestarts` refused. A Hello now has one 8-byte sum of the keys, and no seal. Only a voter's Hello can
show a fork, and that is enough, because a voter answers everybody.

## What no signature shows

A sealed commit number in each heartbeat was weighed. It would prove that a peer has commits, but not that it will hand them over, and nothing can prove a route. So a laptop's claims
are taken on credit (`replica/credit.go`): one that fails to deliver is ranked last for half an hour. It keeps its link, because an honest laptop
may be slow and yet the only way. In 2,000 simulated runs with faults, no honest laptop was discredited.

For addresses, signed records were weighed: each needs its owner's certificate, on every link that opens. Ignoring what laptops say of others would break
joining by a laptop's address. So a laptop's word is a rumour, which adds an address to try and displaces nothing.

## Whether the tests can fail

Seven defences were taken out in turn: the signature, the signer's role, each of the two chains, credit, rumours, and the limit on connections without a Hello. Each time at least one test failed.
Our first test of twin writes passed without a notice ever being sent, since the cut was too short to end the link; it now checks that one was.
