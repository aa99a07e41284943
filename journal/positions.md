# Trackers and maps

**Decision.** A report becomes a `move` if the unit is 15 km from its recorded place and that is 10 minutes old, or 5 km and an hour. Any other stays in the memory of the replica that got it, which shows it on its map.

**Figure.** An hour of reports from 4,900 units is 147,000, and makes 3,300 to 4,900 commits. The target was under 5,000.

**We would undo it** if crews searched within a few kilometres, or if every camp's map had to be live. Positions would then need a path of their own beside the log.

## The problem

A trial sent each report as a `move`. That is 3.5 million commits a day, against 2 million bookings in a season, and a camp that returns must fetch them all. A position's time could not be read back, a map had to fetch the whole fleet each time, and an import put every unit back in its depot.

## Which reports to keep

We modelled four hours of reports, every two minutes. One unit in ten travels straight on at 50 to 300 km/h, five are parked, and four drive at 30 km/h between random points within some radius of a fire. A cell has the commits of the worst hour for 4,900 units, and the mean error of a working unit's recorded place in km.

| moved once it is | fire of 3 km | 6 km | 10 km |
|-|-|-|-|
| 1 km away | 45,700 (0.3) | 52,500 (0.3) | 55,100 (0.3) |
| 5 km and 10 minutes | 3,600 (2.4) | 7,700 (2.3) | 10,000 (2.2) |
| 10 km and 10 minutes | 2,900 (2.5) | 3,300 (4.6) | 4,900 (4.7) |
| 15 km and 10 minutes | 2,800 (2.5) | 2,800 (4.9) | 3,300 (7.0) |
| **that, or 5 km and an hour** | 3,300 (2.4) | 4,700 (3.7) | 4,900 (5.5) |

We first built the second row. Its test passed with 2,940 commits, because the test's fire had a radius of 3 km. Only the model showed that the rule misses the target twice over on a larger one. The third row is as cheap as the last, but leaves a unit that parks 9 km away wrong for good, where the usual fallback looks within 20.

The travellers alone cost 2,800 an hour. If no unit were parked, the chosen rule would miss the target on large fires.

The rule reads only the recorded place and its time, which every replica has. So a feed can move to another replica, or repeat a request, and write nothing twice.

## The map's cursor

A commit number was the obvious cursor, and is wrong. A unit also looks different when its booking begins, when a tentative write is undone, and when a report is not written. So a replica works out every unit's look for each request, and remembers a hash of it with the number of the answer in which it last changed. That costs a pass over the fleet even when nothing has changed. A cursor from elsewhere gets the whole fleet, marked `complete`.

| one voter, median of five | 4,900 units | 49,000 |
|-|-|-|
| a report from each unit, none written | 19 ms | 235 ms |
| the same, one in ten moved and final (one run) | 51 ms | 531 ms |
| the whole map, with six attributes a unit | 39 ms, 1.5 MB | 437 ms, 15 MB |
| the map since a cursor, with no change | 17 ms | 156 ms |

GDAL reads the map, and a test reads it with go-geom.

## Imports

A file has no time for its positions, so it can't be ordered against a tracker. The rule is that a unit which has ever been seen stays, unless the user says `--positions`. That then counts as a sighting of now. A fleet without trackers, whose units never had a dated `move`, imports as before.
