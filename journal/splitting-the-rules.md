# Only the conditions have left the rules

**Decision.** CEL is in `booking/condition`. The rest of `booking` stays one package, whose opening comment maps its files by job.

**Figure.** The new package has about 800 lines. The rules reach it through an `Evaluator`, and give it a budget of two methods and facts of four. The traces of four simulated seeds with plans, holds and attributes are the same to the byte.

**We would split further** once `Request` no longer holds the rules' scratch space, and a step of the rules gets what it needs as arguments.

A review proposed four more packages. We counted, with the type checker, how many private names of other files each file uses.

| candidate | private names that it needs | |
|-|-|-|
| Tickets | 34 | They are encoded by the request's own attributes, and fill in its private fields. |
| Unfilled requests | 31 | They read the primary's history, the moment of a write and the state of the merge. |
| `tell.go` and `seen.go`, into `changes` | 20 and 11 | `changes` lies below `booking`, and these need a `Request`. The rule that they serve is there already. |
| Plans | up to 35 in a file | A plan's steps are requests, and are decided by the same functions. |
| Worked time | up to 42 in a file | Its code is frozen. |
| The arithmetic on slots | none | It would separate, but is 60 lines that are called everywhere, and has no invariant to state. |

Each of the first five would have had to export the rules' internals, which shows no design. `deadcode` found nothing in these packages.

Of the four kinds of *mark*, that of a change is now an `AckToken`, and the hashes in an urgent write's hint are *fingerprints*. *Line*, *ticket*, *keeper* and *hint* stay, since the API and the specification use them.
