# Giving way to a queue that overflows

**Decision.** A sender takes loss for congestion if the queue is about as long as it was after its last probe. It then lowers its rate by what was lost, drains for half a round trip, and lets no probe grow (`peer/rate`, fc2c7d6f).

**Figure.** Twenty camps on an office's link with a queue of 50 ms lose 4.4% of their packets in place of 7.1%, and fill the link as before. The test's bound is 5% again. One camp on `geo` is as fast as it was.

**We would undo it** if a real satellite's jitter and loss together passed for a full queue.

## The problem

A sender retreated only when it lost an eighth. Twenty of them each lost less, and each probe took a little from the others, so the queue never emptied. [Earlier tries](one-camp-at-its-floor.md#what-lost) went by loss alone, which a satellite has anyway.

## Trials

All figures are from the controller's simulation, on a path of 600 ms. We have not tried it with real packets.

| with loss and a queue | lost in the test | on other seeds, over 40 s |
|-|-|-|
| do nothing | 7.1% | 7.1% |
| lower the rate by what was lost | 6.4% | 5.4% |
| lower it by 12%, and let no probe grow | 4.0% | 6.0% |
| that, once in a cruise | 4.5% | 5.1% |
| **lower it by what was lost, drain for half a round trip, and let no probe grow** | 4.4% | 4.3%, and 5.6% in the worst of six |
| that from half the loss, with a whole round trip's drain that puts the next probe off | 3.2% | 3.9% |

The third and fourth pass the test and little else. We suppose that a queue which never empties comes to be taken for part of the path. The last cost a lone sender half its speed while it outgrew a low guess under 5% loss and jitter.

| | before | now |
|-|-|-|
| lost by 20 senders on a queue of 15 ms; of 200 ms | 7.1%; 5.9% | 4.9%; 3.9% |
| lost by 58 senders on one of 50 ms | 8.1% | **6.4%** |
| share of a `geo` uplink that one sender fills at 1% loss; at 5% | 0.988; 0.937 | 0.988; 0.933 |
| of its downlink | 0.990; 0.944 | 0.990; 0.944 |
| of that at 5% loss, with up to 50 ms of jitter | 0.950 | **0.919** |
| of `thin` at 1% loss; at 5% | 0.985; 0.832 | 0.984; **0.814** |
