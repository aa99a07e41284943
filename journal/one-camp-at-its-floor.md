# One camp's return, against what its link can carry

**Decision.** Writes and commits cross whole, and we take idle time out of the link. A return is then within a few per cent of what its bytes need, and misses the aims of 9 s on `geo` and 150 s on `thin`.
Both lie below what those links carry while [notes travel with their writes](what-could-follow-later.md).

**Figure.** With real packets a camp of two replicas settles 200,000 writes and a million commits in 9.56 s, where its bytes and round trips need 9.1. At 1% loss it takes 10.54 s. On `thin` it takes 194 s, of which 190 are bytes.

**We would undo it** if crews were content with a final result whose note can't be read yet.

All figures are single runs on a machine whose 32 cores were nearly all busy, and every answer in them was right. We have no three alternating runs of the whole `small` size on a quiet machine.

## The floor

| `geo`, `settle --size small --history 200000 --laptops 1 --rate 1000 --quick --packets` at efde26b9 | floor, s |
|-|-|
| Until the next dial, on average | 0.1 |
| The handshake | 0.6 |
| 1.91 MB of packets go up | 7.65 |
| The last write goes up, and its result comes down | 0.6 |
| Its commit, and the voter's beat | 0.1 to 0.2 |
| In all | 9.1 |
| Measured | **9.56** |

The download ended after 8.8 s, and the camp applied its own commits in the time that was left. Without `--quick` the backlog has more bytes: 2.00 MB of packets, for a floor of 9.4 s.
To settle in 9 s a write would have to take under 8.9 bytes. It takes 9.25 and a tenth for signatures, and [we find no more to predict](closer-predictions.md).

On `thin`, with `--laptops 1 --quick --returning-link thin --stop-writes`, two runs took 195.6 and 193.7 s, and their bytes 190.8 and 190.2. The camp's own results came after 42.2 and 46.3 s. In the second the voters were short of processor time.
We had reckoned with 175 s. But the other sites commit 70,000 more before the link returns, and headers and acknowledgements take 7% of so slow a link.

## Other traffic and other links

These are seconds to settle with a quarter of the data: `--camps 2 --laptops 1 --history 50000 --missed 250000 --backlog 50000 --rate 300 --quick --packets --seed 11`. The two versions ran side by side on 8 cores.
A short return flatters the newer one, since much of its gain is in the first seconds.

| | 172bb3d7 | aaad6345, or efde26b9 where marked † | its bytes alone |
|-|-|-|-|
| usual | 9.6 | 4.3 | 2.2 |
| 1% loss † | 12.1 | 5.5 | 2.3 |
| `--notes` | 8.5 | 4.9 | 3.4 |
| `--uuids` | 12.7 | 7.1 | 5.7 |
| `--mix bad-day` | 19.5 | 7.7 | 6.1 |
| `--link leo`, where processors are the limit | 4.4 | 3.3 | 0.4 |
| `--drops 2` | 38.5 | 24.5 | 5.0 |
| `--returning-link thin --stop-writes` † | 58.7 | 48.2 | 46.4 |

With `--drops` the camp's own results came later than before, after 24.5 s against 8.3, and it sent more: 1.24 MB against 1.03. We suppose that the first drop, which goes by the return's progress, now falls within the upload.

## Where the link stood idle

We printed each connection's rate and phase five times a second, and each message's size. Every fault below showed in such a trace, or in the bare harness.

| fault | mend | gain by itself |
|-|-|-|
| The uplink drained a queue that was the download's, since acknowledgements wait in that. It also took its rate without headers. | Reports carry their sender's clock, which shows the queue on the way back (8166f8c4). | The bare upload ends after 8.75 s, three times, in place of 8.81 to 8.91. Its floor is 8.74. |
| A voter that coded in spurts took its pauses for a slow link, and fell to 527 KB/s for 6 s. | Spurts count only if they leave loss or a lasting queue (39215407). | Not timed apart. In the controller's test the rate fell to 18%, and now stays above half. |
| When a path grew from 1 ms to 600, the old window made the link look slow, and the rate fell to 42 KB/s. The benchmark does that to the camps that stay, and so would a fibre that fails over to a satellite. | A jump between two packets' round trips is taken for another path (bde82af1). | Those camps had settled 1.2, 4.2 and 4.9 s after the returning one. In the later runs of that size none was behind it. |
| After a lost packet QUIC hands over a second's bytes at once, and the voter took the camp for [a slow reader](who-waits-in-a-mass-return.md). | A reader's pace counts only while it has something to read (00f1773d). | At 1% loss, 3 of 6 bare downloads took 10.4 to 12.7 s, one of them with a slow handshake. Now 11 of 12 take 9.4 to 10.1, and one with a slow handshake 11.1. |
| A cut of half a second sometimes looked like a slow link. | A sudden silence drops the sample (2e722dfc). | The controller's test failed at all 35 moments, and now at none. Eight bare runs each showed no difference. |

The third row had been the benchmark's real limit, while we looked only at the returning camp. Such a camp also made the voter [share spans](coding-the-log-once.md) with the returning one, which cost that 0.4 MB.

## Receipts go by time

A camp got [receipts](receipts.md) only if it lacked 8,192 commits. On `thin`, 800 with long notes take 15 s. The voter now times any stretch of more than 128 commits, and sends receipts if the rest is over 6 s away (1054c65e). The count is only its guess for the first 2 s.

## What lost

| | result |
|-|-|
| An opening window of 80 KB in place of 45 on `thin` (a19ac251) | A bare upload ends 0.5 s sooner. But on an uplink of 32 kbit/s, 64 KB take 31 and 35 s in place of 23 to 26. |
| Acknowledging every 125 ms in place of 40 there (the same commit) | Nothing, in bytes or in time. |
| Receipts until the log is half a second away, and not 6 s; one number in `pursuit.fed` | The camp's own results came after 9.2 s in place of 10.6, but it had caught up after 11.9 in place of 10.6. |
| Calling a reader slow only after 2 s of unread bytes | It cured the fourth row too. But a camp that really is slow then had 7 s queued, where its test allows 2.5. |
| Lowering the rate after a lossy probe, in three forms | Twenty senders on a short queue lost 7.3 to 8.4%, against 7.1. [Going by the queue as well](a-queue-that-overflows.md) has since met the aim of 5%. |
| Sending the backlog blindly while the link is down | Not built. It would save 0.7 s and so meet the aim. But with the offices down and the link up, it would send 32 GB in 36 hours. |
