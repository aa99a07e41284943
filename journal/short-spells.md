# Links that return badly

**Decision.** A message counts only when all of it has arrived, so messages are kept short.
A returning hub also gives up a silent voter after 4 s and eight round trips, so that a dead connection can't use up a spell.

**Figure.** On a `geo` link that was up for 5 s and down for 12, each spell committed 750 writes with long notes, where it had committed none. That was measured on the first core.

**We would undo** the shorter silence if real packet loss made it end healthy links.

**What is gone.** The prelude, early writes, hauls and ranges are gone. [Segments](log-of-results.md) end at 56 KiB, so the long ranges that this entry leaves open no longer arise.
Commit 3a356a2 is the last that has the old mechanisms.

## The method

The benchmark's link returns once, and stays. We tried worse returns on real processes, with a server, three laptops and emulated links.
The scripts were thrown away. Figures are from single runs on a busy machine. "3 / 5" is a link that is up for 3 s and down for 5, over and over.

## Short writes broke nothing

100,000 writes to go up and 300,000 missed, on `geo`. Every run settled, and its results agreed at all replicas.

| return | the link was up for | MB up / down | |
|-|-|-|-|
| once, and for good | 6.3 s | 1.2 / 4.2 | |
| spells of 3 or 4 s, 5 or 10 s apart | 17 s | 1.8 / 5.7 | each spell moved something |
| spells of 3 or 4 s, 10 or 20 s apart | 22 s | 1.8 / 5.2 | a handshake takes 1.2 s of each, and what is in the air is lost |
| spells of 4 s, with the server dead | 12 s | 1.5 / 4.6 | |
| 4 s both ways, then 15 s with only the downlink | | 1.3 / 4.2 | |
| 4 s both ways, then 15 s with only the uplink | | 1.2 / 5.0 | |
| the server is killed every 3 s | | 1.2 / 4.8 | |
| a laptop drives the backlog to a connected camp, and has missed 100,000 | | 1.2 / 0.03 | all final there about 6 s after it arrived |

A laptop spent about a second on replay in all, however many spells there were.

## Long writes and short drops did

These backlogs have random notes, which don't compress, and so outlast many spells.

| link, spells | notes | before, a spell committed | now | why |
|-|-|-|-|-|
| `geo`, 5 / 12 | 1,000 characters | **nothing** | 750 | messages of a megabyte |
| `geo`, 4 / 20 | 200 | **nothing** | 1,280 | those, and early writes |
| `leo`, 3 / 5 | 200 | 2,200 at best, and fetched 8,200 | 20,000, and fetched 102,000 | TCP's back-off |

First spells are left out: they have the [prelude](first-round-trips.md).

**A message counts only when all of it has arrived.** One of writes is now cut at 256 KiB, as a prelude's already were. A signed run of the
longest notes is about that long, and can't be cut. On `geo`, spells of 3 s that are 12 s or more apart still move no such message.

**Early writes started over.** After 15 s away a hub sends its oldest writes without waiting for the voter's answer. While it is catching up,
those are the ones that went up in the first spell, since their commits come at the end of the download. Now it waits for the answer in that case.
We weighed starting from what a voter last said that it held, but the next link may be to another voter, which may not hold that yet.

**A drop of 5 s cost more than one of 7.** On `leo` TCP tries again after 3.75 s and then after 7.75, just inside the 8 s of silence that end a link. So the old connection got
the last quarter second of each spell, and that kept it alive. A hub that hauls now gives a voter 4 s and eight round trips, which on `geo` and `thin` is 8 s as before.
With 3 / 4, one spell in eight was still lost, apparently to a standby that had outlived the drop. We have not tried this with real packets.

Weighed and not built:

- **A shorter silence on all far links.** On `geo` a new link costs about as much as the wait, and real loss can hold up reads for seconds.
- **Dialling beside a quiet link**, and changing over if the new one answers. It would never end a healthy link, but the replica can't tell a quiet link from one that is in a long message.

## Long ranges: two cases that stay

A range of long notes [is one frame](uneven-traffic.md). A spell that is too short for it fetches nothing, and on `thin` a laptop that is the hub can be silent for long enough to be discredited. We weighed these, and built none:

| | |
|-|-|
| The hub tells its neighbours that a long message is coming | A thief would say so too. It would have to excuse the hub as a parent as well, and so let him hold up a camp's writes for minutes, where he now has 20 s. |
| A neighbour trusts the hub again once it delivers | The next range would discredit it again. |
| Keep the unproved start of a range, and ask for the rest | It mends only the spells. It needs a new message, and a way to tell whose piece was wrong. |
| Store seals within a range | It mends both, and is the one to build. It changes the history's format, and what is checked before a commit is applied. |

## The ordinary return

`settle --size small --history 300000` took 9.4 s without these changes, twice, and 10.6 and 9.4 s with them, on a busy machine. Bytes a write were within 1.3%.
