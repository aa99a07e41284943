# The seconds in which the link stood idle

**Decision.** Neither a camp nor its voter sends faster than their link. They were once told its rates, as below, and now [learn them](pacing.md).
We also built a *prelude*, which sent the start of a backlog during the TLS handshake, and have since removed it.

**Figure.** With real packets, the prelude took a return from 14.4 s to 13.1, and telling the downlink's rate took it to 12.5.
On the emulated link the prelude was worth half a second, for about 320 lines.

**We would undo** the learning if it proved much slower in the field than being told.

**What is gone.** The prelude and early writes are gone, and a hub now [sends at once](four-rules.md#sending-at-once). Commit 3a356a2 is the last that has them.

## The problem

Of a return's 10.3 s, only 8.1 were bytes on the uplink. With real packets it took 14.4. Timelines showed where the rest went:

| emulated | | with real packets, besides | |
|-|-|-|-|
| until the next dial | 0.1 s | slow start, upward | about 1.8 s |
| TCP, then TLS | 1.2 | slow start, downward | about 3 |
| early writes used up before the voter's answer | 0.1 | the upload at a third of its rate, in the middle | 0.7 |
| the last write goes up, commits and comes back | 0.8 | two pauses in which the camp could read nothing | 1 to 1.5 each |

All figures are single runs. Emulated ones are from a busy machine. *Real* ones are `settle --size small --history 200000` between VMs, with
[the link as before](separate-machines.md), three voters on one VM and the returning camp on two. *Bare* ones are two sockets on that link that
imitate a handshake and then move 1.93 MB up and 8.5 down.

## A prelude during the handshake

TLS takes a round trip, and the camp can't know who is listening until it ends. So it sends its first 16,384 writes encrypted under a random key, and gives that key
away inside TLS once the voter has proved itself (`peer/prelude.go`). Unlike TLS's early data, this can't be replayed and loses no forward secrecy.

We meant to send it right behind the ClientHello, and gave that up on paper. The camp's Finished would queue behind it, and the download waits for that: three
more round trips in slow start, and on a starved uplink longer than the handshake may take. So a prelude has a **connection of its own**. That also spares the voter
from buffering for strangers, since it leaves the socket unread until the key comes.

| emulated | the upload begins | and ends | `settle_s` |
|-|-|-|-|
| before; two runs | 1.4 s | 9.4, 9.5 | |
| 12,288 writes; three runs | 0.9 to 1.0 | 8.8 to 9.0 | |
| the same, with [fewer bytes](bytes-on-the-link.md), `--camps 1 --missed 500000` | 0.9 | 8.8 | 9.6 |
| **16,384 writes**, which closes the gap before the answer | 0.9 | 8.7 | 9.6 |
| the same, with all camps and all missed commits (`--history 300000`) | | | **9.45** |

In the first two rows the machine was too busy to keep up with the download, so `settle_s` (10.7 to 13.6) says nothing. We have no pair from a quiet machine.
With real packets the prelude gained 0.5 s in one pair (11.5 against 12.0), but only once the download was no longer the limit. It cost about 320 lines.

With `--drops 2 --camps 1`, `resent_percent` was **10.2**, against a target of 10, and 9.3 just before these changes (a36ca58). The first ran on a busy machine and the second on a quiet one.
The difference was all downward, where a prelude sends nothing, but we have not shown that the machine was the cause. With half the missed commits it was 14.7, as the same loss is a share of less.

What we got wrong:

- **The link's own slow start stalled**, because the voter leaves it unread while the prelude arrives, and its window filled. After 5 s the upload was
  only 55 KB ahead of the old one. With a larger receive buffer it was 230.
- **A second voter was sent the same writes**, if it answered first: 20,512 went up for 16,000 in the simulation. A prelude now counts as an early offer.
- **One for each absence was too many.** A prelude [then](staying-camps.md) counted only when all of it had arrived, so [short spells of a thin link moved nothing](bugs/README.md). Now there is one for each
  backlog, after at least 15 s away, so a drop in mid-return doesn't bring another.

## Slow start

**A retried SYN starts from one packet.** After two retransmissions Linux opens with a window of one instead of ten, and attempts that waited for the link compete with fresh ones.
Bare, counted from the SYN that got through, the upload then ended at 13.9 s instead of 12.8, and the download at 12.6 instead of 11.7. Such an attempt now waits 300 ms, so that a fresh one wins.
We didn't count how often it had won.

**The download overran the link's queue.** BBR's start lost about 860 packets, and while TCP filled the holes the camp could read nothing, and then had to catch up.
A camp that knows its downlink (`--downlink-kbit`) now says so in its Hello, and the voter sends no faster. That also ended the dip in the upload, which we take to have been BBR
draining a queue that was the download's.

| real; `--uplink-kbit 2000` unless said | clean | 0.1% loss and a drop |
|-|-|-|
| before (becc69f, 20d3fc6) | 14.4, 14.3 | 27.5 |
| prelude | 13.1 | |
| **prelude, `--downlink-kbit 10000`** | **12.5** | **26.2** |
| the same, and `initcwnd 40` at the voters | | 24.1 |
| prelude and CUBIC upward (below) | 13.8 | |
| that, with `initcwnd 40`; with the camp's window held to 1 MB by a route; with both | 12.6; 12.7; 11.5 | |
| CUBIC both ways, `--downlink-kbit 10000` (0e9bd8c) | **17.9** | **31.2** |
| no rate told: before; with the prelude | 16.8; **17.5** | |

The drops lasted 8.0 to 8.5 s. **A camp that is told no rate gained nothing**, and may have lost a little: its upload fills the modem's queue, and the download is the limit.
The staying camps' p99 to a final result was 0.8 to 4.3 s in these runs, and often over its target of 2; both shared one VM and one link.

**CUBIC until the first loss (f33e558) was a mistake.** On a paced socket it avoided the dip, and bare it ended the upload at 12.1 s instead of 12.8. But once the voter used it too,
the download left slow start at about a sixth of the link's rate, on a clean link. We suppose that HyStart took the uplink's queue for its own; a real satellite's jitter could do the same to the upload. It is gone.

**A larger first window** is worth about a second, but only root can set it, so it is [advice](../docs/deploying.md#camps). Bare, the download ended at 10.7 s with 40 packets and 10.4 with 100, instead of 11.7.

Tried bare, and not built:

- **Four connections** ended the download at 10.8 s. That is the same second without root, but the blocks would have to be dealt out and put back in order.
- **Restarting BBR** before its pause to measure the round trip changed nothing: that was our first guess at the dip.
- **A larger receive buffer at the camp** changed nothing either.

## Only weighed

- **TCP Fast Open** would save the other round trip, both ways. But a ClientHello with a post-quantum key doesn't fit in a SYN, and Linux servers have it off by default.
- **A prelude downward.** The voter would have to read and encode most of a megabyte for a stranger. It is the next thing to want: emulated, the download is now within about half a second of being the limit.
- **Padding the voter's handshake** to grow its window a round trip sooner. It is a trick that every connection would pay for.
- **Dialling every 100 ms** would save 0.05 s on average.
- **A shorter end.** Of its 0.8 s, 0.6 are the round trip.
