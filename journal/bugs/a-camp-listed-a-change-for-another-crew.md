# A camp listed an `archived` change for another crew than a voter

sweep-1. At b2d3aaa6, `emberlab sim --from 48006003 --seeds 1 --seasons --holds --thief` failed P9. One owner had sent two books for different crews under an id that a forgotten write held, and the second still waited.
A voter listed the change for the second book's crew. The camp listed it as `archived`, but only for the first book's crew. The owner's own list had it.

**Cause.** A notice that rests on something forgotten takes no crew or incident from its write, so that it is in the list of every crew. But it kept those of the notice before it.

**Fix.** If the write names others than that notice had, the notice now has none (`state.putNotice`). `booking.TestAnArchivedChangeIsInTheListOfTheCrewThatAVoterGivesIt` fails without that, and the seed passes with it.

**Cost.** Such a change is in the list of every crew and incident until the write commits. No result or format has changed.
