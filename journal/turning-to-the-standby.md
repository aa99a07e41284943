# Turning to the standby

**Decision.** A hub leaves a source that owes it commits once no packet has come from there for 0.6 s, in which the standby was heard twice (`topology/peer.go`). The standby opens at the rate that the site has just had,
knows where to seek its receipts, and has told it how much of its backlog has arrived. Each site tries the voters in an order of its own.

**Figure.** On `geo`, a download whose office falls silent stops for about 1.3 s, and then goes on at the link's full rate. It used to stop for 3 to 8 s, and then lose 2.4 s more to a slow start.

**We would undo** the 0.6 s if sites in the field were seen to leave voters that were only stalled. Each such turn costs about a second.

## The problem

In the return of 58 camps, the largest stood still for 6 s after its office fell silent, though a new primary was known within one. With two of five voters lost, two fifths of the camps lose their source in mid-download, and the last of them decides the time to settle.
We logged every message between three camps and their voters, and found five causes.

| | it cost | now |
|-|-|-|
| A source that claimed more commits was kept until the link's silence ran out. Only a new primary cut that short, after 1.5 s and a "round trip" that was the time of the Hello, up to 2 s under load. | 3 to 8 s | 0.7 s, and a round trip |
| The standby's QUIC had seen no fast upload, so it opened at 150 KB/s and doubled each second. | 2.4 s | nothing |
| The standby sought the camp's receipts from the camp's own place in the log, and sent nothing meanwhile. | 0.3 s for each 400,000 commits | It starts from where the log stood when the link opened. |
| A camp that is far behind can't see in its log what has committed, so it sent its backlog from the start. | as much again as had committed | The standby repeats its `Have` as the backlog arrives. |
| All sites tried the voters in one order, so those of a voter had the same standby. With five voters in three offices, one survivor got none of the lost office's camps. | | an order by lot, in which the offices alternate |

We found the second only after mending the first, when the time to settle had hardly moved: 15.6 s and then 14.4, for four camps.
With three camps, of which one lost its voter, it then went from 11.5 s to 9.0. All are single runs on a crowded machine.

## Telling a lost voter from a lost packet

At 0.1% loss a full `geo` downlink loses a packet each second, and the messages behind it wait for a round trip or two. So silence of messages means nothing for 1.5 s. On a starved link one frame takes longer still.
But packets keep coming in both cases, so the shell tells the router when the last one came. Over TCP it can't know, and takes two round trips off the silence.

Silence alone would also be that of a cut. The standby is behind the same dish, so it is the witness: it must have been heard twice, 350 ms apart, since the source's last packet. Once is not enough, since after a short cut either link may recover first.
It speaks every 400 ms while the site lacks commits, and now does so even if an election holds the head still.

We weighed having the standby say which voters it has lost. That is no quicker, needs a new field, and in a split between two offices each side would name the other.

## The opening rate

A voter guesses a VSAT's rate once a site's upload has outrun a thin link. A standby gets no upload. The site knows better than either voter, so it now sends its recent peak in a QUIC datagram, which older releases ignore. It does so only for 30 s after a download, so an idle link pays nothing.

The same look showed that a voter guessed less for all but the first four sites that returned within 3 s, to spare its office's uplink. With 58 camps the last got a third of its rate. These are from the controller's simulation.

| opening rate, KB/s | 150 | 312 | 416 | 625 | 833 | 1,250 |
|-|-|-|-|-|-|-|
| seconds of a `geo` downlink lost | 2.35 | 1.46 | 1.12 | 0.66 | 0.33 | 0 |
| with a first probe that doubles, which we dropped | 1.84 | 1.05 | 0.80 | 0.38 | 0.22 | 0 |

| sites that open at the full rate | 4 | 8 | **16** |
|-|-|-|-|
| 12 camps on an office's 100 Mbit/s: loss in the worst second | 42% | 21% | 13% |
| 24 camps on it, from two voters | 34% | 52% | 56% |

So the caution mostly put the overflow off, and made it worse when all probed at once. Sixteen now open at the full rate. An office with far too little uplink loses more in the first second, which could cost an election there; we have not seen one, but have not tried it with real packets.

## Dials that outlive the cut

In a later return of 58 camps, the median one sent 0.95 MB for a backlog of 0.25, and its uplink was full for the first 3 s. A hub that is cut off dials every other camp each 10 s, and the first dial of an address waits for 15 s. So when the link returned, 43 of them connected, shook hands and were thrown away.
They are now called off as soon as a voter's TCP answers (`peer/visits.go`). That happens at most once in 30 s, or a voter that answers and is of no use would keep a camp from finding a relay.

## Wrong guesses

The order was at first wholly by lot. One site in five then linked to two voters of one office, and needed a third handshake and 2 s more to have a standby of any use. With the offices alternating, the survivors get 37, 37 and 25% of a lost office's camps.

We suspected that a camp which sends writes again would take the answer "I have those" for another camp's work, and fall into sharing its upload, at a round trip for each few ranges. Neither the simulation nor the logs showed that.

## What is left

- The gap is 0.7 s to be sure, and 0.6 for the round trip. Only sending everything twice would close it.
- What a lost voter had read and not yet passed on goes up again. A voter reads uploads ahead, so that can be most of a backlog. It costs bytes, but the uplink is idle by then.
- A voter that is alive but slow, and uneven shares, have [an entry of their own](sharing-the-sites.md).
- A returning link is idle for its first 1.8 s, which are three round trips: TCP's first packet, QUIC's handshake and the Hello. Early data in a resumed handshake would save one.
