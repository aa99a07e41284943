# Pacing a link whose rate nobody knows

**Decision.** Between a site and a voter, the reader reports what has arrived and when. The writer learns the rate from that, and hands its sockets only 200 ms more than the link is about to carry (`internal/peer/uplink`).
It needs nothing of the operating system. The flags that told a camp its rates are gone.

**Figure.** After a cut so short that the connections survive it, the slowest urgent write on `thin` went from 16 s to 3.5. The first result on that link went from 10.4 s to 6.6.

**We would undo it** if sockets on all three systems could be told to take little, and the modems in the field proved to queue little.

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

- **The rate** is the highest of the last 4 s. If it has grown within a round trip, as much growth is expected again, so that TCP's slow start is not held back.
- **A report bears the reader's clock.** From the latest, the writer works out when the link will be free. A plain window would count the queue of the other direction too, and a download would throttle the upload.
- **Before any report** it sends what a VSAT's uplink carries in a round trip, but between 32 and 112 KB. That is all that a dead link takes.
  A new link opens with more: up to 176 KB upward, and downward a round trip of `geo` if 32 KB have come up within half a round trip, which no thin link brings.
- **It forgets** after a lull of 2 s, and every 30 s, since the path may have changed.
- **Reports have a connection of their own** once a backlog goes up.

The two ends agree on this in the TLS handshake. Release 0.1.0 gets a plain connection, as do neighbours and voters among themselves.

## What we got wrong

*Bare* figures are from two programs that only move 2.0 MB up and 9.4 MB down through package `peer`, in seconds from the dial. The machine was very busy throughout, and they need little of it.

- **Reports behind chunks stalled the download.** On an emulated uplink of 32 kbit/s with 60 KB to send, it took 32 s. With their own connection it takes 14.
  With real packets, where TCP's acknowledgements starve too, 2 MB took 29 and 32 s against 23 and 24 unpaced. That loss stands.
- **One small opening for all links** cost the emulated `geo` return 0.35 s upward and 1.4 s downward, by a timeline. The voter had also measured its own encoder and taken that for the link.
  It now doubles its rate until it sees the link lag, and opens as above. Bare, that took the emulated return from 10.3 s to 9.9. With real packets the larger openings do nothing, since slow start is the limit.
- **A path that grew longer looked like a queue.** The benchmark's set-up runs on fast links, and the camps that stay keep their connections. Their pacers throttled themselves to 30 KB/s for up to 25 s,
  and `settle` took 13 to 19 s. Runs with one camp could not show it. A chunk that is sent with next to nothing ahead of it now measures the path afresh, and light traffic counts as a lull. In the package's test the lag fell from 12 s to under 1.
- **Expecting growth before any was seen** overfilled a link that was already full. In the package's own test, a message on `geo` then took up to 1.4 s, and now takes 1.0.
