# QUIC at a remembered rate

**Decision.** On a path of 40 ms or more a site shakes hands with a voter by QUIC and by TLS on TCP at the same time, and QUIC then carries everything (`peer/quic.go`, `peer/udp`).
Its congestion control is ours (`peer/rate`). It opens at the rate that was last measured, or else at a VSAT's, and retreats to what arrives. Where UDP is blocked, [the paced TCP link](pacing.md) goes on, and nothing has waited.

**Figure.** Bare, a return on `geo` takes 9.6 to 10.4 s instead of 13.6, and 10.5 to 11.1 instead of 18.6 to 19.4 at 1% loss. The link can't do it in under 9.3.
A voter spends about 0.1 CPU-s more on each returning camp.

**We would undo it** if the field's modems all sped TCP up themselves, or if the library's fork were no longer kept. Its upstream lets nobody else's congestion control in.

## The problem

With real packets `settle` took 15.8 s, and 19 under loss, where the emulated link took 11.8. TCP needs about six round trips to fill a `geo` downlink, only root can give it a larger first window, and on Windows and macOS a lost packet slows it for many seconds.
[Four connections, BBR and pacing](pacing.md) were the best that we had found for TCP.

## Bare figures

These are seconds from the dial until 2.0 MB are up and 9.4 MB down, by [`lab/link/bare`](../internal/lab/README.md#real-packets), with real packets. The machine had a load of 60 to 230 on 32 cores, and runs went side by side.
QUIC is as of 7036d107, or ceefb2c4 where marked †. It had no rate to remember unless a row says so.

| | TCP | QUIC |
|-|-|-|
| `geo` | 13.5, 13.5 | 10.1, 10.1, 10.2 |
| 1% loss | 17.7, 20.0 | 10.7, 10.7, 10.9, 11.4 |
| that, with the camp on CUBIC | 20.1, 20.5 | it doesn't use the system's |
| 5% loss; both QUIC runs lost 2 s to a handshake | 22.7 | 13.8 †, 15.4 |
| nothing to upload | 14.4 | 12.3 |
| a cut of 0.5, 2 and 5 s | 15.9, 20.4, 24.9 | 12.1, 14.9 to 15.0, 20.0 |
| `leo` | 2.5 | 2.3, 2.3; with a remembered rate 1.9, in a draft |
| `thin`, with 0.5 and 0.7 MB: up; down | 14.9; 25.2 | 15.0, 15.4; 18.3, 18.4 |
| its slowest message: up; down | 4.6; 6.3 | **6.0, 6.3**; 3.9, 3.8. With a remembered rate 1.9; 1.6 |
| an uplink of 32 kbit/s, with 64 KB and 2 MB: first message; up; down | 2.1; 19.8, 21.1; 28.4, 29.8 | **4.8**; **26.1**; 15.6 |
| 12 camps on an office's 100 Mbit/s | 17.0, 17.5 | 16.3 † |
| the voter's CPU-s for those; for one camp | 2.2, 2.3; 0.3 | **3.5** †; **0.6** |
| idle, in bytes a second | 107 | 100, in a draft |
| the voter's UDP port is closed: first message; all | 1.52; 13.5 | 1.53; 14.1, in a draft |

One lossy run of a draft took 14.6 s, since its first message came only after 5.4. The harness dials once, where a camp has several dials under way.

## Opening in one round trip

A cut-off hub with a long backlog now sends QUIC's greeting with each SYN, and either connection may open the link (a932ec51). It does so only while no dial is answered, so the 2.6 KB mostly go nowhere. They do cross a working link whose offices are all unreachable.
A sender that hears nothing also asks every 300 ms whether a cut has ended (75847ca9). [Later mends of the controller](one-camp-at-its-floor.md#where-the-link-stood-idle) are in these bare figures too, which are of aaad6345.

| | TCP | QUIC |
|-|-|-|
| `geo`: the first message | 1.55, 1.58 | 0.94 to 0.99 |
| all | 13.6, 13.6 | 9.7, 9.7, 10.4 |
| 1% loss | 18.6, 19.4 | 10.5, 11.1, 11.1 |
| a cut of 2 and of 5 s | 19.5, 29.8 | 13.1, 15.9 |
| `leo`, at a load of 190; at 140 | 2.6, 2.7 | **3.2, 3.4**; 2.3 to 2.4 |
| 12 camps on 100 Mbit/s, at a load of 190 | | 19.0 |
| the voter's UDP port is closed | | 14.1, 14.7 |
| idle, in bytes a second | 107 | 105 |

## Whole returns

[Later returns](one-camp-at-its-floor.md) have an entry of their own. These are the first runs of `settle --size small --history 20000 --laptops 1 --quick --packets`. They are single runs on a busy machine, with no control, so they show only that it works. Those that ended had every answer right.

| | `own_results_s` | `settle_s` | busy cores |
|-|-|-|-|
| `--camps 2`, as it stands | 12.3 | 12.3 | 28 |
| half the backlog and half the missed commits, at 1% loss on CUBIC, as it stands | 8.6 | 8.6 | 26 |
| `--camps 2` on `thin`, with 40,000 writes, 80,000 missed and `--rate 200`; its bytes need 20.2 s | 15.3 | 22.7 | 11 |
| `--camps 2` at 1% loss on CUBIC, earlier | 18.6 | **304** | 32 |
| `--camps 2`, earlier, with the change of 3d1914ec | about 30 | **stopped after 67** | |

In the last two the returning camp caught up and some other replica did not. A rebase could then starve on a busy replica, and the stall has not come back since that was mended.
**The last one also downloaded only 2.7 MB in its first 10 s, and we don't know why.** The voter may have lacked processor time. The controller then ended a probe whenever its sender paused, so a voter that stalled often stayed at 2 to 7% of its link. Commit eadc2a9a mends that.

## What it costs

- **A second handshake,** of about 5 KB each way. On a starved uplink that is over a second, and in the lab's short queue it also pushes TLS's first packet out.
- **A wrong guess on a thin link** loses most of the first 190 KB and fills the modem's queue for some seconds. That happens once after each start of the hub, since rates are kept only in memory.
- **Processor time.** For 58 camps we estimate 6 CPU-s more, over all voters. The profile is flat: a third is the library's loop, and a fifth system calls.
- **Fairness.** In the controller's simulation it takes 73% of a link that it shares with one Reno flow. Twenty senders on a queue of 50 ms lost 8% of their packets for as long as they lasted, and [now 4.4%](a-queue-that-overflows.md).
  So when more than four camps return within 3 s, a voter guesses less for the later ones. That is why 12 camps took 14.5 s † even at 1 Gbit/s.
- **About 1,000 lines, and a dependency** without tagged releases, which brings uTLS along. The TCP design stays whole, as networks that block UDP need it.

Strangers can hold 128 handshakes, where TCP allows 1,024. Forged addresses get only 64, which took 8 MB in the test, its own dialers included. A camp that finds them taken stays on TCP.

## Designs

| | |
|-|-|
| quic-go as it is | An earlier trial took 30 s, and over 98 under loss. Version 0.67 offers only NewReno and Prague. So we use `apernet/quic-go`, which the Hysteria proxy keeps. |
| A fixed rate | The same trial took 10.1 and 10.7 s, which we now match or nearly so. It never backs off. |
| Always dial by QUIC, and race TCP | Built only for a long backlog. It saves 0.6 s. But a cut-off hub dials five times a second, and QUIC's first flight is 2.6 KB with a post-quantum key, where a SYN is 60 bytes. With the voters down that is a quarter of `thin`, and a gigabyte a day. A killed voter would also be noticed only by its silence. |
| **QUIC joins the TCP link** | Versions, guests, the proxy and the choice among dials stay as they are, and a late handshake simply joins late. |

The lab's proxy relays UDP, so benchmarks and fault runs use QUIC too.

## What we got wrong

- **Acknowledgements don't show the rate when both directions are full.** They wait in the other direction's queue, so while that grows this one seems slow. The camp took a thin uplink of 50 KB/s for 19, and needed 19.5 and 25.5 s; `geo` took 10.6 to 11.8.
  The receiver now reports the rate by its own clock, in a datagram (d2fdea58). That alone gave 14.0, and 10.1 to 10.4.
- **The library learns no round trip from a satellite handshake,** since it repeats its packets after 200 ms. We believed its default of 100 ms, and the upload took 14 to 21 s (2324a5fc).
- **It numbers the handshake's packets like the others.** One acknowledgement then passed for a round trip of 53 ms.
- **A cut looked like a slow link.** After 2 s of it the uplink began again from 18 KB/s, and the return took 19.1 and 21.6 s. A sample across a silence is now dropped.
- **Taking steady loss off the rate** did nothing for twenty senders (8.7% with and without), since the next sample raised it again. On paper, a form that worked would collapse under random loss at the same level.
  We had hoped for 5%, and the test asks for 12. Having large senders probe less, and less often, did make their shares more equal.

The library acknowledges every second packet, which we reckon at a tenth of a `geo` uplink. The site therefore hands it a download's packets in batches, of up to 40 ms. The uplink carries 2.11 MB, against TCP's 2.33.

## Next

1. **Save the rates,** and let a camp tell a voter that it has not used before.
2. **Try QUIC again on an open link.** One that opened on a short path, or whose handshake failed, stays on TCP.
3. **Run it on Windows and macOS.** It is only compiled for them so far.
