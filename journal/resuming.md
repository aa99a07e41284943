# Going on after a drop, a crash or a failover

**Decision.** After a drop, a crash or a failover, a return goes on from what the other side already holds.
We no longer have a target for the bytes that are sent again, nor the mechanisms that served it.

**Figure.** With those mechanisms, two drops cost 9.3% more bytes and a crash of the camp server 7.2%, in one run each.

**We would undo** their removal if links were paid for by the byte, and camp servers often crashed in mid-return.

**What is gone.** Hauls and the standby's reports gave way to [four rules](four-rules.md). Commit 3a356a2 is the last that has them.

## The problem

When the link drops twice during a return, or the camp server crashes, under 10% of bytes may be sent again. By subtracting runs we
had put it at 13 to 18% and 21%. All figures here are single runs on a busy machine, unless they are from the simulation.

## Counting

Three ways to get `resent_percent`. We built the last, and only weighed the others.

- **Replicas count what they receive twice.** The product would grade itself, and miss what never arrived, handshakes and worse packing.
- **Extrapolate from the bytes a write before the first fault.** Entries get dearer toward the end of a return.
- **Run it again without the fault**, and take the difference ([definition](../internal/lab/bench/README.md#settle)). It doubles the benchmark's time, and misses nothing.

**The emulator was charging for bytes that TCP doesn't send.** A cut loses what is in the air, which is right. But after the heal it sent the
whole window again at the link's rate, on a connection that both ends had given up. TCP tries one packet, and is reset. Now the emulator also
starts from one. That makes a connection which survives a cut slower than before, and a dead one nearly free. **Most of the gain for drops is this
correction, and not a better product**, though we didn't measure the two apart.

A busy machine flatters the figure for drops, since less is in flight when the replicas can't fill the link. So we also ran on a *stretched* link: half
of `geo`'s rates at twice its round trip, with half the live writes. It holds as many bytes, and stayed full.

| `settle --size small`, short history | link | drops | crash |
|-|-|-|-|
| old product, old emulator | stretched | 18.0 | |
| with hauls (2e28b68) | stretched | 9.3 | **78** |
| with hearsay of hauls, and signed writes | stretched | 9.9 | 7.0 |
| with hauls, on an overloaded machine | `geo` | 6.9 | **10.1** |
| with all of this, overloaded | `geo` | 9.2 | **10.2** |

The `geo` rows are worked out by hand, from a plain run of the same build and seed. **There the crash just misses the target.** We suppose that a server which can't
keep up with its link dies with unread commits in its socket, and with others that its laptops haven't taken yet.

Two drops leave **next to no margin**, and little can be done about it. Of a return's 11.4 MB, each costs:

| | KB | |
|-|-|-|
| in the air: 300 ms each way | 450 | reckoned |
| dictionaries learnt again | 42 up, 51 down | measured in process |
| a message that had partly arrived | about 28 | reckoned |
| handshakes | about 30 | from a timeline; attempts that another has beaten now skip theirs |

Real TCP goes on sending until its window is full, so a meter on the sender's side of the break would see twice the first line.
By that meter two drops cost two round trips of a full link, or 16%, whatever the dictionaries do. Only a slower return could get under 10%.

## Who keeps the uplink

A crash used to lose the flight twice: with the server, and when the laptop that had taken over handed the uplink back. Now whoever moves a backlog says that it is
**hauling**, and a neighbour leaves a new uplink idle meanwhile (`replica/haul.go`). It does so for 30 s at most, counted from its own link's opening, so a lying laptop gains little.

The first version passed its test and then sent 78% too much in the benchmark. On the busy machine three laptops had missed each other, and each
had taken the uplink. That had always been possible, but the server's return used to end it, and now the server was waiting politely. So a server passes on that somebody
hauls, one step only, and the other laptops give up.

Two more leaks:

- **A standby was sent the backlog again.** It said what it held only when the link opened, and the commits that would say more come at the end of the
  download. With the voter killed late in an upload of 16,000 writes, 30,336 went up in the simulation. Telling the camp of progress made that 20,096, and
  showed that a standby's 400 ms heartbeat often slept for 3 s. `TestStandbyIsNotSentWhatWentUpBefore` now holds it under 20,000.
- **A failed write threw away what was waiting to be read.** A voter leaves a backlog in the socket until it has room, so one heartbeat to a dead server cost
  what had already crossed: about 210 KB in one run. The reader now finishes first.

Not built:

- **Priming dictionaries** from history that both ends hold. In process, 4 ranges save 21 of the 51 KB down, and 16 save 34. That is 0.6% for two drops,
  and the decoder would need the disk.
- **Keeping dictionaries across connections.** The encoder is ahead of the decoder by what was lost, and the next connection is mostly to another voter.
- **Smaller messages** could save 0.5% at most, and would cost bytes in every return.
- **Queueing less.** What waits in a socket has not crossed the link, and costs nothing when lost. What is in the air can be had only by going slower.
- **Outlasting a drop.** TCP already does, for 8 s. Beyond that a new connection is sooner than the old one's next retransmission.

## The bytes that a joining laptop seemed to cost

One run of `settle --join` counted 2,977 bytes on the camp's link in 3 s, where an idle link takes 400. We expected a handshake, and logged every dial and every message on a far link.
The laptop sent nothing out of the camp, and the same seed gave 472 bytes in 3.5 s on a busier machine.

**They were most likely retransmissions on the connections that died at the cut.** Like TCP, the emulator tries one packet again after 0.8, 2.4, 5.6, 12, 24.8 and 50.4 s. In that run the cut came at 5.4 s, and the laptop joined
from 53.6 to 56.6, so the sixth try fell within the join. Logged in two other runs, that first try after the heal took 2,480 and 1,901 bytes. They come once after an outage, whether or not anybody joins, so we left them.

## A thin link holds nobody up

Nothing needed fixing: the earlier p99 of 4.9 s came from an overloaded machine. With 40,000 writes up and 250,000 missed, a return on `thin` took 75 s over a floor of 73.

| final result elsewhere, p50 / p99 ms | the 20 s before | during the return |
|-|-|-|
| at a camp | 723 / 870 | 724 / 850 |
| at an office | 75 / 132 | 76 / 149 |

In the simulation the other camp's p99 went from 818 to 831 ms.

## A paused camp server

A takeover took up to 4.83 s, of 5 allowed. Now a laptop starts one handshake after two missed heartbeats, without waiting for the link to be given up: 3.1 to 3.8 s over 20 seeds.
We weighed a shorter silence, but a false alarm would then cost the camp its links; this way it costs a handshake.

## Refused reads after the primary dies

Every refusal that we logged, 214 of 6,035 reads, went to one of three clients of the dead primary. Each had a write among its last five, acknowledged and
waiting out the 25 ms between blocks, which no other machine had. P5 demands those refusals, so the cure is to have fewer such writes. The primary now waits only 3 ms when its own clients' writes do.

| gap for the primary's own writes | acknowledged and stranded, in 40 simulated kills | reads refused of about 6,000, in `surge` with 9 replicas | the primary's cores |
|-|-|-|-|
| 25 ms | 81 | 214, 0, 247, 138, 145 | 0.32 to 0.42 |
| 8 ms | 7 | | |
| **3 ms** | 0 | 68, 0, 6, 0 | 0.29 to 0.51 |

The window is smaller, not shut. We weighed holding the acknowledgement until the write is proposed, which would slow a client that writes in turn, and
passing tentative writes to a second voter, which would have to pass on everybody's to keep their order.

**The camps' 1.4 s is the price of the link.** A write that leaves just before the kill is lost, the camp hears of that after one round trip, and needs another through its standby.
In 24 simulated kills the worst write took 1.34 to 1.50 s. We guessed that camps were waiting for the standby's heartbeat, and tried one of 50 ms after a failover: 1.42 s at the
median, against 1.43. It is gone again. Only sending every write to two voters would help, at twice the bytes.

## When the round trip jumps

Linux's `bbr_init` starts from the least round trip that the socket has seen in five minutes, which fits our guess in [separate machines](separate-machines.md).
A socket whose present round trip is more than twice that now takes its backlog on CUBIC, with a fresh slow start. With real packets [one such return](separate-machines.md#real-packets-again) then took 13.2 s, down from about 30.
Ending such connections is known to work, but a queue on the path could then cost a healthy link. Slow start itself, 8 s of a real return, we left alone.

## On a quiet machine

One run each at `2608435`, with `--history 300000`: `resent_percent` was 9.3 for two drops and 7.2 for a crash of the server.
