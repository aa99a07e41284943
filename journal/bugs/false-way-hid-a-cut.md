# A laptop's false way to the primary hid that its camp was cut off

thief-3. A laptop that claims a way to the primary is backed off after 20 s, but stays the parent of a cut-off server for want of any other. The camp's status then said that it was in touch, and it never gave covered results.

The router now also counts the time since the last sign of the primary that rests on no laptop's word: a new beacon, new commits, or a server for a parent, unless that says that it is cut off. From 40 s on, that counts as time out of touch, for the status and for holds.
Routing is as it was: to call the way lost would have let the outage lift the liar's back-off. `TestALaptopsFalseWayDoesNotHideThatItsCampIsCutOff` shows it. It cost nothing. A thief with hoarded beacons can still put it off while they last.
