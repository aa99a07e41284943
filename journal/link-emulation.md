# Emulating a satellite link without root

**Decision.** The lab emulates each site's link with a proxy that needs no root. It puts back the costs that a plain proxy hides: handshakes, headers, small buffers and silent cuts.

**Figure.** On `geo` it gave a round trip of 601.9 ms, and 9.649 Mbit/s of payload where 9.653 is ideal.
It has no slow start and no loss, so [real packets](separate-machines.md) settle seconds later by TCP. UDP now crosses it packet by packet, so QUIC meets the same queues in both.

**We would undo** it for any question that depends on congestion control. Only real packets can answer those, and on Linux [the lab can carry them](../internal/lab/README.md#real-packets).

## The problem

Time to settle is measured on an emulated link, so every kindness of the emulator becomes a false
claim about the product. It must also run on any developer's machine and in CI, with 35 camps at once.

**Options.** Only the last was built and measured.

- Kernel shaping (network namespaces, netem). Real packets and real TCP, but it needs root and Linux. The benchmarks have since gained [something like it](../internal/lab/README.md#real-packets) as an option.
- A delay inside the replica's own transport. Cheap, but a camp's rate is shared by 17 processes, and the code being
  measured would be grading itself.
- A proxy per site. A replica needs only an ordinary `--proxy` flag (SOCKS5), and one process sees all of a site's bytes.

**What a plain proxy gets wrong.** It ends TCP at both sides, which hides costs. We put these back:

| a plain proxy | this one |
|-|-|
| connects at once | a connection or a refusal costs a round trip |
| counts payload | 52 bytes of headers per 1,448-byte segment or part, counted and charged to the rate |
| buffers megabytes | holds at most a bandwidth-delay product plus 64 KB, behind 64 KB socket buffers |
| closes sockets on a cut, which tells both ends | lets no byte and no close cross; what was in flight is lost and sent again |
| resumes the moment a cut heals | resumes at the next retransmission: a round trip plus 200 ms after the loss, doubling up to 120 s; with one packet at first, and twice as many at each crossing ([why](resuming.md)) |
| connects the moment a cut heals | connects at the next SYN, 1, 3, 7… s after the dial, if the dialler still waits |

The last two matter most. After a long cut an old connection may stay silent for two minutes, so a replica settles
quickly only if it notices the silence and redials, as it would have to in the field.

**Keeping time.** Sleeping for each packet's duration would lose capacity whenever a timer is late. Instead each wire
records when it is next free, and a packet's times are computed from those of the packet before it. A late wake-up delays
one delivery and nothing after it. Each connection has one packet on a wire at a time, about 4 ms' worth, so busy
connections take turns. That arithmetic (`flow.go`) has no sockets or clock, and its tests are exact.

**Measured** with `go test -bench . ./internal/lab/link` on a shared 32-core machine. Rates are payload; the ideal is
1448/1500 of the link.

| link | round trip | down, Mbit/s (ideal) | up, Mbit/s (ideal) |
|-|-|-|-|
| `wan` | 30.8 ms | 96.44 (96.53) | 96.49 (96.53) |
| `leo` | 51.2 ms | 48.25 (48.27) | 9.659 (9.653) |
| `geo` | 601.9 ms | 9.649 (9.653) | 1.928 (1.931) |
| `thin` | 1,004.2 ms | 0.3861 (0.3861) | 0.3863 (0.3861) |

A `lan` round trip takes 2.3 ms instead of 1: timers are good to about a millisecond. With 35 `geo` camps each echoing
20 messages a second, round trips were 602.4 ms at the median, 605.6 ms at p99 and 609.0 ms at worst, on 0.28 cores
including both ends.

**Where it is still kinder than a real link.**

- No slow start and no random loss. They depend on the kernel's congestion control, and a model of ours would only
  measure our guesses. What a camp will see must be [measured with real packets](separate-machines.md).
- Acknowledgements are free. One for every two segments would take 9% of a `geo` uplink while its downlink is full.
- Connections share a link equally, as behind a fair-queueing router. Behind a plain modem queue a bulk transfer would delay the others.
- In a one-way cut the open direction keeps flowing, where TCP would soon stall for lack of acknowledgements. That
  makes it a stranger fault to test against, and no figure is measured on it.

## A SYN that blocked an office

Under `settle --thrash` the voters lost touch with each other and held elections, just as the starved camp came back. We blamed a busy machine, and alternating runs showed that wrong.
Then we suspected the product, since it had become worse.

| `--thrash --history 100000 --missed 250000 --seed 84` | final p99 at an office, ms | elections |
|-|-|-|
| `bb040d9` | 1,171, 897, 1,171 | in one run |
| `6088f8c`; a third run was stopped at 110 s, on a host that withheld much time | 4,308, 4,661 | in both |
| with the emulator mended (0f79a44); one run, on another machine | 117 | none |

A SYN booked the far site's downlink at once, for the moment when it would have left its own uplink's queue. Behind a starved uplink that is seconds away, and the office's link stood idle for everybody until then.
Data never had this fault. Now a SYN, too, books a wire only when it has reached it. We suppose that the prelude made it worse by adding connections, and so queueing.
