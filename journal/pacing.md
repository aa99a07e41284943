# Pacing a link whose rate nobody knows

**Decision.** Between a site and a voter, the reader reports what has arrived and when. The writer learns the rate from that, and hands its sockets only 200 ms more than the link is about to carry (`internal/peer/uplink`).
Unless the link is thin, a site spreads a backlog over four connections. None of this needs anything of the operating system. The flags that told a camp its rates are gone.

**Figure.** After a cut so short that the connections survive it, the slowest urgent write on `thin` went from 16 s to 3.5. The first result on that link went from 10.4 s to 6.6.
At 1% loss with the camp on CUBIC, `settle` went from 33 s to 23.4, where 25 was the aim. On a clean link the bytes cross in 13.6 s instead of 17, but `settle` took 15.8 on a busy machine, which misses the aim of 14.
On a quiet machine f4b4bf0 took 15.1, 15.3 and 16.3 s, in alternation with 4d399b7 at 20.7 to 21.4. Other changes lie between those two.

**We would undo it** if sockets on all three systems could be told to take little, and the modems in the field proved to queue little.

Where UDP gets through, [QUIC](quic.md) now takes the link over, and this is what remains elsewhere.

## The problem

An urgent write can pass what waits in the log, but not what a socket has taken. A connection that is cut goes on taking bytes until its buffers are full, and has to deliver them all when it comes back to life.
A hub that changed its voter in such a cut left a backlog in the link that then served as its standby, so both of an urgent write's ways were blocked.

We cut a camp on `geo` for 1 to 4 s, wrote a bulky backlog on both sides, and restored the link as `thin`. These are the seconds that five urgent writes took, one after another, in two runs each.

| | before | paced |
|-|-|-|
| three voters | 4.5, **16.0**, 1.7, 1.2, 1.1 | 3.1, 3.1, 1.2, 1.2, 1.5 |
| | 7.0, **16.0**, 3.7, 1.1, 1.1 | 3.4, 3.5, 1.3, 1.2, 1.2 |
| one voter, and so no standby | 17.1, 16.9, 8.0, 9.8, 9.8 | 9.7, 2.9, 3.5, 2.9, 2.9 |
| | 23.0, 10.3, 9.2, 9.2, 12.0 | 9.1, 2.9, 3.5, 2.9, 2.9 |

The 9 s that remain presumably hold TCP's wait for its next try, and then a first window each way that was sized for `geo`.

**Pacing was not enough.** The page's test of this still failed: the urgent writes crossed the link ahead of the backlog's last message, and committed behind it.
The primary takes writes in rounds, by their stamps, and both had come within one round. Urgent streams now open a round.

### Where the first result's time went on `thin`

These are timelines of `settle --link thin --camps 1 --history 100000 --missed 150000 --backlog 40000`, one run each.

| | before | paced |
|-|-|-|
| TCP, TLS and the Hello, until commits begin to come down | about 2.7 s | about 3 s |
| commits that the voter had handed over before the first receipt existed | 38,000, or 7 s | 14,000, or 3 s |
| `first_result_s` | 10.4 | 6.6 |

The voter has the camp's first writes within a second of its Hello. By then it had filled its own socket, the emulator's socket and the emulator's window with about 350 KB of blocks.
Real packets had only the first of these buffers, which is why they did better. What is left is the first window, of 112 KB, and the rest of the message that it ends in.

## How it works

The stream is cut into numbered chunks. The reader sends a report for every 8 KB, at most 25 a second, so a quiet link has none.

- **The rate** is the highest of the last 4 s. If it has grown within a round trip, a voter expects as much again, so that TCP's slow start is not held back. A site doesn't, and aims at a queue of only 150 ms.
- **A report bears the reader's clock.** From the latest, the writer works out when the link will be free. A plain window would count the queue of the other direction too, and a download would throttle the upload.
- **Before any report** it sends what a VSAT's uplink carries in a round trip, but between 32 and 112 KB. That is all that a dead link takes.
  A new link opens with more: up to 176 KB upward, and downward a round trip of `geo` if 32 KB have come up within half a round trip, which no thin link brings.
- **It forgets** after a lull of 2 s, and every 30 s, since the path may have changed.
- **Reports have a connection of their own** once a backlog goes up.

The two ends agree on this in the TLS handshake. Release 0.1.0 gets a plain connection, as do neighbours and voters among themselves.

## With real packets

These ran on one machine with [`--packets`](../internal/lab/README.md#real-packets), on `geo`, and nobody was told a rate. *Lossy* is 1% each way, with the camp on CUBIC and none of Linux's socket options.
Others kept the machine busy throughout. *Bare* figures are from two programs that only move 2.0 MB up and 9.4 MB down through package `peer`, and need little of it.
They are seconds from the dial until both have arrived, as the range of four to six runs.

| bare | clean | lossy |
|-|-|-|
| no pacing, one connection | 16.4 to 18.1 | 19.4 to 49.2 |
| paced, one connection for chunks | 14.3 to 15.8 | 26.0 to 39.6 |
| two for chunks, at once and both ways | | 19.6 to 23.2 |
| four | 14.2 to 15.9 | 16.6 to 21.3 |
| seven | 14.6 to 17.1 | 17.3 to 19.7 |
| four, with a queue of 50 ms | 15.1 to 16.4 | |
| four, with 100 ms | 13.3 to 15.7 | 17.9 to 21.8 |
| four, with 350 ms | 15.7 to 18.7 | 18.2 to 19.9 |
| four, but only once the link has outrun a thin one | 16.8 to 17.7 | 19.9 to 24.0 |
| that, and only upward | 14.1 to 14.8 | 19.8 to 23.8 |
| that, and the site expects no growth | 13.5 to 14.1 | 17.9 to 24.7 |
| that, going by the most hopeful report of the last 1.2 s | 13.9 to 14.8 | 18.4 to 25.4 |
| **the latest report again, and 150 ms upward** | **13.3 to 13.9** | **18.0 to 23.3** |

With the camp on CUBIC and no loss, the last took 14.6 to 15.1. Letting the voter run further ahead (600 ms, or threefold growth) did not shorten a clean return.
Four connections at once were best under loss, but on `thin` their slow starts overflowed the queue: a message took up to 10 s instead of under 5, and one link in nine died of silence.

| `settle --size small --history 200000 --packets` | `settle_s` | 97% of the bytes down by | `urgent_final_s` | other camps' p99, s | busy cores of 32 |
|-|-|-|-|-|-|
| clean, before | 22.4 | 17.1 | 4.1 | 1.8 | 24 |
| clean, with 200 ms upward | 15.8 | 13.6 | 3.0 | 1.0 | 19 |
| clean, as it stands; the generator was half a second late | 38.0 | 29.0 | 4.1 | 22.4 | 31 |
| clean, as it stands, again | 19.2 | 15.4 | 2.9 | 7.9 | 28 |
| lossy, before | 33.2 | 30.3 | 12.1 | 3.8 | 28 |
| lossy, with 200 ms upward | 23.4 | 20.6 | 2.9 | 2.0 | 17 |
| lossy, as it stands | 23.4 | 20.8 | 2.9 | 3.0 | 20 |

These are single runs, and they follow the load of the machine, so the bare figures are the fairer comparison. We take the other camps' long waits for want of processor time, but have no quiet run to show it.
On the emulated link with three camps, `settle_s` was 11.4 and 11.6, and the other camps' p99 was 1.2 and 1.1 s.

**What it costs.** Bare, a return on `leo` takes 2.4 to 3.2 s instead of 2.2. Under loss the download alone takes about 19 s instead of 16.5, since bytes behind a hole look like a queue.
`settle --size smoke --thrash` takes 16.4 s instead of 12.7; we have not traced why.

**The kernel's tricks stay.** A voter still asks for BBR, restarts it, and limits its unsent bytes. A download under loss rests on BBR, and links that are not paced need the rest. We did not measure without them.
Only the kernel's pacing by a given rate is gone.

## What we got wrong

- **Reports behind chunks stalled the download.** On an emulated uplink of 32 kbit/s with 60 KB to send, it took 32 s. With their own connection it takes 14.
  With real packets, where TCP's acknowledgements starve too, 2 MB took 29 and 32 s against 23 and 24 unpaced. That loss stands.
- **One small opening for all links** cost the emulated `geo` return 0.35 s upward and 1.4 s downward, by a timeline. The voter had also measured its own encoder and taken that for the link.
  It now doubles its rate until it sees the link lag, and opens as above. Bare, that took the emulated return from 10.3 s to 9.9. With real packets the larger openings do nothing, since slow start is the limit.
- **A path that grew longer looked like a queue.** The benchmark's set-up runs on fast links, and the camps that stay keep their connections. Their pacers throttled themselves to 30 KB/s for up to 25 s,
  and `settle` took 13 to 19 s. Runs with one camp could not show it. A chunk that is sent with next to nothing ahead of it now measures the path afresh, and light traffic counts as a lull. In the package's test the lag fell from 12 s to under 1.
- **Expecting growth before any was seen** overfilled a link that was already full. In the package's own test, a message on `geo` then took up to 1.4 s, and now takes 1.0.

## A link that has never lagged

The pacer forgot what it had measured every 30 s, and began again from a small window, to drain the queue. It did so too where a slow reader was the limit and there was no queue. That reader then starved for 1.6 s, and `TestASlowCampIsSentLittleAheadAndNeverWaits` failed in 8 of 60 runs. We first blamed the rate controller, but 4 of 60 failed without its change. Now only a link that has lagged starts over, and 300 of 300 pass.
