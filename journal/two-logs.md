# A replica that meets two logs calls nothing final

**Decision.** Two replicas compare their digests at the lower of their heads when they link. If those differ, each shows the other a sealed block, and both answer everything as tentative.
That ends at a replica once it has been in touch with a primary for 30 s without meeting the other log. Voters go on voting meanwhile.

**Figure.** The comparison costs no bytes, and took 0.2 to 0.4 ms for a peer that was far behind, on a busy machine with the history in memory. Before, only equal heads were compared, and only on a voter's word.

**We would undo** the stop at the side that has the present voters' log, if replicas could prove to each other which log will be kept.

## The problem

A restore can lose commits that a dark camp has, and [replaced machines](replaced-machines.md) that run on make more. The camp then has another log. It used to raise an alarm once a voter's block failed to continue its own, and went on calling its results final.
If its log was the longer, it was sent no block, and noticed nothing. Between two camps the other's blocks passed for forgeries.

## What counts as proof

A stolen laptop can claim any digest, so a bare word counts only from a voter. Anybody else must show a block under a voter's seal, with the digest before it.
The entries must lead from that digest to the sealed one, so the block proves every digest along the way. The side with the longer log can thus prove what it has at the other's head, which no seal alone would do.
A block that merely fails to continue the log proves nothing, since a thief may have altered it. Seals of a key that is revoked, even tentatively, don't count.

A follower that is ahead may link while the logs still agree, and the numbers are given out again later. So a replica also shows its new head to such a peer, every two seconds at most. In a sound cluster there is hardly ever one.

## Options weighed and not built

| | |
|-|-|
| Put the digest in the beacon, and stop only the side that the newest beacon contradicts | Beacons flow only down, and are lost at a restart. A laptop that moves into a cut-off camp would meet the other log, and neither would notice. |
| A voter that meets another log stops voting | One laptop with a few lost commits would stop every camp's commits and holds until somebody found it. A thief who had kept such a seal could do the same. |
| Refuse all reads | Crews could not see their calendars, and the operator could not export what must be booked again. |
| Stay stopped until an operator says which log to keep | The verdict would have to reach every replica that had met the other log, and name that log, whose point of divergence nobody knows. |

Being in touch is verdict enough. No link lasts between two logs, so a replica that keeps its way to a primary has that primary's log. One with the other log never does, and stays in dispute across restarts until it is emptied.

## Where answers are changed

The core only says that it is in dispute. The API rewrites each `state` as it encodes an answer, and refuses what can only be final: the committed view, the log and event streams.
That is one place, and covers fields that are added later. We first meant to refuse in the core, where reads begin, but the remedy needs `export`.

## A wrong guess

We first ignored all blocks from a peer whose digest differed. The test of a thief who lies about his log and then brings a true block failed, rightly: a seal that continues the log is good from anybody.

## Passing the proof on

A camp's server or a laptop keeps the other log's block, and sends it to its peers, marked as not its own. Whoever has the sender's log then has the same proof. Voters pass nothing on, or one stray laptop would stop the whole fleet from calling anything final.
A replica that is in touch tells only its site, and only what it has met itself. Otherwise new links could keep a proof going round after the other log had gone.

A replica that no primary bears out also sets aside its link to a peer that lacks the disputed commits. We first meant only to withhold the commits. But that peer would then grow another log over an open link, and the disputed replica would take its way to the primary for its own.

## What is left

A dispute that rests on a voter's bare word, as from a carried file, has no proof to pass on until a link brings one. A stolen server that hoards beacons can make its laptops believe that they are ahead of the primary, and call nothing final until they reach a voter. It could already keep all new results from them.
