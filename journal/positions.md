# Trackers and maps

**Decision.** A report becomes a `move` if the unit is 15 km from its recorded place and that is 10 minutes old, or 5 km and an hour. Any other stays in the memory of the replica that got it, which shows it on its map, and records it if no later one has come in that time.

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

## A unit that falls silent

The rule measured the time between two reports, so a tracker that slept soon after a write left its unit misplaced for good. We weighed three mends, and built only the last.

| | |
|-|-|
| Measure the recorded place's age up to the present | A write carries its report's time, which is already some minutes old. With reports every five minutes, a traveller would be written every five and not every ten. The travellers' 2,800 commits an hour would double. |
| Record an old report when the feed repeats it | That needs a feed that repeats. And a buffer that is sent oldest first would be written every 5 km. |
| **Record a report once it is itself 10 minutes or an hour old** | A tracker that goes on reporting never has one so old. The test's hour makes 4,074 commits for 4,900 units. |

It takes a loop that looks each second, and that writes under the feed's token after checking it again. All the reports of a feed that runs an hour late look like parked units. So the loop writes a unit at most once in 10 minutes, which bounds that case near the table's second row.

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
