# Four rules in place of special cases

**Decision.** The tentative view is one overlay. An upstream is kept while it makes verified progress. Sending starts at once. Only the primary judges a gap.
Commit 3a356a2 is the last to have all the mechanisms that these replaced.

**Figure.** Kinds of message went from 22 to 11. `settle --size small` lost 0.46 s, and a laptop in `surge --size small` takes 0.15 cores instead of 0.11; see [the second design](second-design.md).

**We would undo** the first rule if laptops' CPU came to matter more than being able to add an operation. The layer had to know what each operation read.

## One overlay

*It replaced the layer, the follower, the pinned view, the outlook and the debt.*

The layer kept what each tentative write had read, and ran again only the writes that a commit touched. It needed each operation written a second time. Now a commit makes the whole overlay stale, and it is built again when somebody looks.
That may take a fifth of a core, and at most 15 ms of one reader's time. Beyond that the view stays on a fork of an older commit, and is rebased in the background.

Two additions go with it.

- A voter in touch with the primary overlays only its own writes. Otherwise it would run every camp's backlog just before that commits.
- A client that waits for a commit is answered only once the view shows it. On a machine that was short of CPU, a live camp's ordinary tail counted as long, and the rest between rebases came on top of every final result.
  While somebody waits, a replica now rests for three times as long as the last rebase took, instead of seven times or more. On a saturated VM the other camps' p99 was then 2.6 to 15 s in four runs, against 14 to 17 s in five before. That is too noisy to call a cure.

## Verified progress

*It replaced credit, inquiries, shunning, hauls and three starvation timers.*

A peer can claim any distance from the primary, and no signature shows that it will pass on what it has. So the primary signs a beacon every 8 s, and an upstream must bring new beacons, and commits toward the last one.
A laptop must also get the waiting writes committed. One that doesn't is backed off: it keeps its link, and is used only for want of another.

We kept two things that the plan wanted gone.

- **Rumours.** With its server dead and its addresses changed, a camp can find itself only by its laptops' word; see [coming home](coming-home.md).
- **A laptop still dials a voter now and then,** when its hub reports no way out. A revoked hub would otherwise hold its whole camp. This is now an ordinary link, which is dropped unused if the hub was honest.

When a site's link returns, the hub and such a laptop can both reach a voter, and everything would cross twice. So a laptop leaves its own uplink idle for 3 s while its hub is alive.

## Sending at once

*It replaced the prelude, early writes and the standby's reports of progress.*

A hub sends its backlog as soon as it has a connection, from what it last knew the voters to hold. The voter drops what it has already, and says how far it is. A wrong guess costs a round trip's worth of bytes.
The prelude sent the first 16,384 writes during the TLS handshake, on a second connection. It gained half a second, and took 313 lines.

## Only the primary judges a gap

*It replaced the giving up of origins, and their acquittal.*

A write whose predecessor is missing is parked, and passed on in its place. Between honest replicas the missing write is a commit, which the primary has.
A thief can make gaps that never close. A parked write that outlasts two new beacons, with no commit missing, is set aside: it is kept, but neither counted nor sent.

## Turns at the primary

This one is new. One batch of costly searches used to hold up every other site's commits for minutes. Writes still commit in the order in which they came, as long as the primary keeps up.
Once it has been busy for 200 ms, a site that has had more than 20 ms waits, and goes on in turns of 20 ms between the others' writes. Each site keeps its own order.

We weighed a queue for each site that is always served in turn. That would reorder writes from different sites even on an idle primary, and a crew that moves between sites would notice.
