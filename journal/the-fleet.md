# Seeing the fleet from an office, and whose clock ends a token

**As it stands.** A site tells the voters only what has changed about its laptops, and a voter takes a linked laptop to be heard whenever the
site's server is. An idle camp of 17 costs its emulated link 139 bytes a second, of which the reports are about 5. We would undo it if a laptop could be linked to its server and yet not be working.

## Reports

The first census was sent every five minutes, which is enough to know who runs which release. But a laptop that had stopped then looked like one that had not.
The whole list every ten seconds was weighed: about 54 bytes for each of 16 laptops, on each of a camp's two links to voters, is some 170 bytes a second, and the budget is 250 for everything.
So a link that opens or closes is reported at once, numbers that have moved every ten seconds, and nothing else until five minutes have passed.

The obvious alert is for a silent replica that had tentative writes. It would fire for most laptops that are shut in a busy camp, because each holds its neighbours'
writes for a moment. So a report has the time of the oldest tentative write, and the alert goes by its age at the last contact. Writes that a machine took after that
are beyond any report, and a second alert covers long silence.

## Tokens and wrong clocks

A laptop whose clock was far ahead took its crew's tokens for expired, and so refused their bookings. Three remedies were weighed.

- Accept stamps follow the fastest clock in the cluster, so they would spread the fault.
- Laptops could ignore expiry, but then `--expires` would mean nothing where crews work.
- The primary's beacon is signed and reaches everybody, and its time adds five bytes. We took this one.

A token has expired only if both clocks say so. Between beacons the replica counts its own running time, since a night with the lid shut can't be told from a clock that jumped.
The error is always toward taking a booking; [security.md](../docs/security.md) lists what that allows.
