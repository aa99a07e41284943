# The page keeps its copies of two rules, and its code for old browsers' data

The page still folds names and builds "as capable" searches itself, and `level3.js` and `migrate.js` stay. That is about 150 lines which we had hoped to delete. The copies are now held to the replica's code by one file of examples. We would drop them if the page no longer had to book while its replica is out of reach, and the two files once `LevelMin` is 4 and the browsers of 0.1.0 need no longer open.

## The copies

A review found that all three had [drifted](bugs/page-copies-of-the-rules-had-drifted.md).

| | |
|-|-|
| Let the replica name a shift's request, and build the search | A write is complete when it enters the outbox, perhaps hours before any replica sees it. So the replica would have to do this as it accepts the write. That is a new field and a rules level. Not built. |
| Let `/v1/availability` apply the test of types, and delete `lacks` | The page also says what a substitute lacks, which needs the same function. It would save only a few lines. |
| Mend only the two letters that the review named | The test over all of Unicode 15.0 also found the capital sharp s, Cherokee, U+0085 and names with no visible character. |
| **Keep them, and test both sides on `rules.json`** | The searches are compared by the units that the replica finds for them, and not by their text. Both tests take about 7 s. |

One of the two places that joined conditions is gone. The other brackets a condition unless the page itself has built it, since it must read those back into ticks.

## The two files

`level3.js` looks like code for old programs, but it serves a stored state. A cluster that was founded on 0.3.0 or earlier is at rules level 3 under this release too, until somebody raises it. Without the file, a change there would erase the hours that have been worked.

`migrate.js` takes unsent writes out of what the page of 0.1.0 left in a browser. No replica has those, so deleting it could lose a booking.
