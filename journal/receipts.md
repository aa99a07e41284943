# Crews hear first: receipts and urgent writes

**Decision.** A voter sends a returning camp the commits of that camp's own writes before the rest of the log. We call such a commit a *receipt*. It is an ordinary signed entry, and the blocks that follow leave it out.
A client that waits for a write is answered straight from its receipt, and the tentative view follows later. An urgent write goes in a second stream of its replica, and over the standby link.

**Figure.** On `geo` the first result comes after 2.4 to 2.6 s and the slowest urgent booking after 2.1 to 2.4 s. With real packets the first result went from 12.5 s to 3.7.
The price is high: with what is shown and the notices, `settle` went from about 10 s to between 11.1 and 11.8. [Some of that was won back](end-of-a-return.md).

**We would undo** the rebuilding of the view for receipts if it stays this costly, and show them only to those who wait or follow events.

Since 0.3.0 [a receipt goes on top of the view](receipts-on-top.md), and [an urgent write is two copies](declining-an-express-copy.md). The rest is as it was written for 0.2.0.

## The problem

The primary commits a returning camp's writes within seconds, but they stand behind a million other commits in the log. The camp read the log in order, so it heard last: after 12.5 s on `geo`, and after 182 s on `thin`.
A new booking was worse off still, since it also queued behind the backlog on its way up.

## Showing a receipt

We built four designs, one after the other. These are single runs or small sets of `settle --size small --camps 1` on a VM of 8 cores, in seconds.

| | `first_result_s` | `urgent_final_s` |
|-|-|-|
| Receipts are shown when the view is next rebuilt (fd8bc67) | 6.2 to 14.8 | 6.1 to 14.8 |
| That rebuilding keeps the old results where they still fit (383b2f5) | 4.7 | 4.6 |
| A wait is answered from the receipt, and the view follows (4034d12) | 2.9 to 3.05 | 2.6 to 4.0 |
| Urgent writes and their receipts take the standby link (a20b2fe) | | 1.9 to 2.1 |

We had guessed that the link was the delay. It was the view: a replay of 200,000 writes takes a second or more, and each new batch of receipts made the last replay stale.
Once waits no longer needed the view, the link did become the delay for urgent writes. A queue in the program can be passed, but bytes that a socket has taken can't.
The camp already kept a second connection in reserve, and it is empty. On `thin`, using it took the slowest urgent booking from 11.8 s to 3.4.

These we weighed, and did not build:

- **Applying receipts on top of the view, and repairing the writes that they clash with.** It needs no replay, but a repaired view depends on the order in which receipts came, so a camp's laptops would disagree.
- **Two overlays, merged at each read.** Every query would have to know both.
- **A window in the program,** so that the socket never holds much. It would help the first result too, but it needs the link's rate, which we did not learn then. It has [since been built](pacing.md).
- **A copy of an urgent write in a voter's stream.** A second stream of the replica's own needs no new signature, and the first copy to commit wins as with any retry.

## The standby must be empty

The drill "crews first" often found an urgent booking not final after 12 s on a busy VM. We suspected the shortage of processor time, but the cause that we could reproduce needs none.
The drill's cut lasts only as long as its writes take, and the connections survive a cut of a few seconds. So we set the cut to 3 s in a throwaway copy, and logged the messages between the hub and the voters.

The standby's connection recovered first, and told of commits that the parent had not brought. The hub turned to it, as it should when a voter dies. But the old voter was alive, and its sockets were already full.
Both links then carried the same commits, at half the rate each, and the old one was now the standby. A receipt took 8 to 9 s on either. Three urgent writes took 6.7 s, and twice over 12 s.

A hub now closes a link that it has left for another, and dials a new standby. That costs a handshake at each change of voter, and leaves the hub without a standby for a few seconds.
In 14 rounds of the drill with cuts of 1.5 to 3.6 s, all 42 urgent writes were final within 2.3 s. The hub left a live link in 4 of those rounds. In the simulation's script the write takes 2.0 s, and took 24.6.

We weighed giving the parent longer before the hub turns from it. That would slow every failover, and any other reason to change voters would fill the standby all the same.

## The first result on `thin` is late

On the emulated link it takes 10.1 s, where 6 was the aim. About 7 s of that is spent behind bytes in the buffers of the sockets and the emulator.
We gave a link's first receipts a head start of 1.5 s over the blocks (a20b2fe). It did not help, and we took it out (2ffc5ac). With real packets, one run took 6.0 s.
[Pacing](pacing.md#where-the-first-results-time-went-on-thin) has since brought it to 6.6.

## What it costs

Three runs of each on a quiet machine of 32 cores, `settle --size small --history 200000 --seed 7`. The first two columns alternated with each other, and the third with 3a356a2, which took 9.38 to 9.46 s.

| | 00aa265, just before 0.1.0 | 23fd6e6, first try | b1b6f5b |
|-|-|-|-|
| `settle_s` | 9.91, 9.95, 10.12 | 12.97, 12.71, 12.87 | 11.05, 11.83, 11.73 |
| bytes a write, up and down | 9.9 and 8.9 | 10.5 and 9.5 | 10.4 and 9.5 |
| `first_result_s` | | 2.76, 2.65, 2.56 | 2.36, 2.63, 2.52 |
| `urgent_final_s` | | 2.02, 2.08, 2.05 | 2.11, 2.38, 2.32 |

The bytes up are [what was shown](shown.md), and raise the link's floor by half a second. The rest is processor time at the camp.
In the first try its hub decoded and applied in one goroutine, and rebuilt its view for every batch of receipts. It now decodes beside applying, and rebuilds only for somebody who is looking (2ffc5ac).

About a second is still lost at the end. The camp's own 200,000 commits are the last in the log, so they are applied in one lump when the link has nothing left to carry.
Reads in that camp took up to 254 ms at p99, where 100 is the aim. [A later round](end-of-a-return.md) halved that lump.

## What the checks found

Sweeps of the simulation failed 49 of 21,000 seeds when receipts, holds and changes first met, and [the list of bugs](bugs/README.md) has each cause. The one that changed the design was that receipts at first went only from the hub down.
The replicas of a camp that was cut off again could then hold different numbers of them, and did not agree until the log came. Receipts now spread in every direction, as writes do.

## Receipts of a revoked voter

A replica refused every receipt whose signer it knew to be revoked and removed, but kept those that it had taken before it knew. So a camp's views could differ until the log came, which after another cut may be days.
An honest user could meet that. A voter that is revoked before it is removed goes on signing receipts for commits after its revocation, and a laptop may get those only once it has that commit and the new roster.
A session that had seen them at the server then got 503 at the laptop. P5 allows that, but we also promise that a cut-off camp agrees.

Receipts now follow the rule for seals: a revoked key's are believed from the site's server, and from no laptop. A thief who has both the server and the key could already forge whole blocks for that camp.
What only laptops hold stays [a limit](../spec/limits.md#voters-and-thieves). We weighed two ways to end it, and built neither:

- **Believing them from anybody.** A stolen key and any laptop could then show false final results for ever.
- **Dropping those already held.** Crews that had been shown one could then read nowhere in the camp. Nor would the views agree, since only some laptops hear the roster from a voter.
