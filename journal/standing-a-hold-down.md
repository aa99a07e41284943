# Standing a hold down

**Decision.** The log lists the replicas that may cover under a hold, and the last of their answers stands it down. [The specification](../spec/holds.md#keepers) has the rules.

**Cost.** A return takes two commits for each hold, and one more for each laptop that was on in the outage. The hold stays in force until each of those laptops has been in touch, or a dispatcher puts it again. If the server has restarted in the outage, that goes for all the camp's laptops. A replica of 0.3.0 stops at the first commit that names a keeper, which needs rules level 4.

**We would undo** the wait for laptops if dispatchers came to put holds again as a habit. A laptop would then have to get its server's receipt before it says "covered".

## The problem

The primary stood a hold down when a server of the site had been heard for 15 s and had not said that it was behind. A late, wiped, spare or uninformed server says nothing, so covers were lost. A relayed server, or one that was low on disk, kept the hold in force for good.

## Options

| option | |
|-|-|
| Mend each timer | Five faults had five local fixes, and none helped a camp that lost its link just after the switch. |
| One write by any server of the site | A spare makes it too. |
| Wait for every server in the directory | A dead server, or a spare on its shelf, would block every later hold as well. |
| One keeper for each hold | A spare at the office would win the race to join, and the real camp would get no covers. |
| The server collects its laptops' word on their links | A laptop that has moved to another camp never links to it again, and the office can't see who is missing. |
| Every keeper answers by a write | Chosen. Relays and carried files need nothing new, and every `status` can name the missing ones. |

## What we got wrong on the way

- **The server first answered together with its call.** With one laptop shut, the camp would then have given no covers in any later outage. So it answers last. A camp with two servers had the same cost, which hit every camp whose dead server was replaced. Now each waits for the other's call, which shows that it is back and gives nothing up.
- **A server can't stop covering as soon as it hears of the switch.** A spell of five seconds would cost it all covers for the next outage. It goes on until its backlog is in, then pauses, waits for a second short backlog, and only then saves that it has answered.
- **A write is not enough for a relayed camp.** Its silence puts the hold in force again a second later. The census already reports such a server, but a stolen relay could forge that and keep a dark camp's hold dormant. So the server signs beacons.
- **A wiped server's directory doesn't have its laptops.** Voters keep only their own site's there. A test showed it, and a voter now names them from its census.
- **Keepers were matched by name and key.** The simulation's cloned laptops change names, and were waited for in vain. The key now decides.
- **Laptops were named without keys** where a census or a rumour had only names. A revocation names a key, so it could not end that wait, and a thief could make names up. The census now has keys, from servers and voters alone.
- **The log showed what a write did to the keepers, and not what it said.** `audit` runs the rules again, and failed. An entry now has both.

## Other choices

These writes have a stream of their own. Release 0.3.0 refuses a stream that has a write without a token, and no client's write may wait behind that.

`put_hold` names a lone server itself. If every server had to join, a link that went within a round trip of the put would leave a camp with a final hold and no covers. A replica that has never met the server names it without its key, and the server's join supplies that. We expected this to be enough, but the case that showed the bug puts its hold before the new server's first link. So a replica also names a server that it has just enrolled. The round trip remains for a site with two servers, or with one that the accepting replica has not heard of.

## When a server's book of borrowers can be trusted

A server that was off all through an outage looks exactly like one that lent its hold and was then put back to a snapshot. The office sees the same silence, and only the laptop knows, which is off.

| option | |
|-|-|
| Trust any book that the folder's mark bears out | A snapshot of the whole machine has the mark too. This lost covers. |
| Trust it if it has a note of being dark | That spares a restart in the dark, but a snapshot from the outage has the note too. |
| Call only on laptops that were heard in the last day | That spares those on a shelf, but one may have been taken down in the outage. |
| Trust only what this run has seen | Chosen. It is one rule, and covers a wiped server and a spare as well. |

The price is paid in plain use: after a night without the generator, a hold stays in force until every laptop of the camp has been on. A server goes on covering meanwhile, and `status` names the laptops.

Two cases remained. Nobody calls on a laptop that only the lost server had met. And a server that is put back while there is no primary forgets that it has relied on a dormant hold. It could presume that from the wall clock, but its last contact is noted only once a minute, so a plain restart would put holds in force. Lending only to laptops that an office knows would end the first case, and leave any laptop that is enrolled in the dark without covers. [Both were built later](who-may-cover.md).

Below level 4 a voter answers for a server that has seen the switch. That mends the hold made in the outage, but not the spare, the relay or the low disk.
