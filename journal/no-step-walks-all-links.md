# No step walks all links

**Decision.** After a step, a voter looks at its links to voters and neighbours, and at only those sites for which the step can have mattered (`replica/wake.go`). Its router considers only the voters, except once in 50 ms. No usual step looks at another lone replica's link.

**Figure.** With 1,000 stand-in sites, each with two links, waking links and routing no longer show in the primary's profile, and working out links' terms takes 1.6% of a core. Before, 500 sites kept the lock 91% busy even with one chain of frames.

**We would undo** nothing here, but the turns could be rarer if every change of a status woke the links itself.

## The problem

Every step ended by working out the terms of every link, and by choosing the upstream among all peers. Each site also causes steps, so the lock's time grew with the square of their number. Planning which links to drop was quadratic by itself.

## Options

A prototype looked at far links only on a timer, every 40 ms, and took the lock at 500 sites from 91% to 42%. But that adds 20 ms to every result in a quiet cluster, and still walks all links in one step.

Waking a link only for listed reasons has no such delay, but a reason that somebody forgets to list leaves a link silent. So we do both. Three reasons wake a site at once: it has heard a message, one has been queued for it, or it waits for the next commit and that has come.
Each of those ends in real work for the link. Anything else, such as a new primary, waits for the site's turn, and a fifth of the sites have theirs in each tick of 10 ms. Beyond 160 links a round takes longer, up to 0.4 s.

## Lone replicas

With 1,000 new sites, these were the primary's seconds under the lock, of 10.5 in a run of 16 s:

| | |
|-|-|
| Each new key saved the census, the directory and the keys whole, and was told to every link | 2.3 |
| The median of all servers' clocks, for each batch | 0.8 |
| The choice of arbiters among all servers, at each tick | 0.6 |

A lone replica is a laptop, so it is in no directory, tells no clock and is no arbiter. That left the walks themselves: some ten in each plan, every 50 ms, and six more whenever a link opened or ended.

- A voter keeps its links to laptops of other sites in a list apart (`replica/links.go`). Clocks, holds, the policy and the router don't see them. What is periodic reaches 64 of them in each plan, or a twentieth if that is more.
  A claim to be ahead of the voter is looked at as it comes, since by the link's turn it might no longer be one.
- Lists of links are ordered by a number and searched by halves, and links are found by name or key in maps.
- The median is kept until a clock or a link changes.
- A new key or member is saved as a small note beside its list (`replica/notes.go`). The list is saved whole when those are a quarter of it, and always [while a rollback to 0.3.1 is possible](bugs/a-rollback-forgot-replicas.md).
  Saving it only now and then would have been simpler, but a crash would lose keys that an operator needs for a revocation.
- A Hello has a hash of the sender's records of camps, and only a peer whose hash differs is sent them all. A link otherwise opens with the voters and the peer's own site.

The test takes away the peer and session of all but 162 links, among 250 and among 1,000, so that any step which looks at one panics. It found a walk that we had missed in reading, in the search for a second log.

## What still grows with the sites

Each of these costs the same for a site however many there are, but makes one step longer:

- Once a second, a voter [weighs its sites](sharing-the-sites.md). A change of the roster, or a camp's new address, is queued for every link.
- Each plan looks at every link to a *camp*, for its clock and its holds.
- While a voter is starting, salvaging commits or in a dispute about two logs, it looks at all links.
