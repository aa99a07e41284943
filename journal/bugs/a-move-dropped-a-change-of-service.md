# A move dropped its session's change of service

rules-3. A dispatcher took a tender out of service in a cut-off camp, and then moved it at the office. The move's fence was on the whole resource, so the put was `superseded`, and the broken tender was booked.

A fence on a resource now says, by its table, which parts the write has set. A put sets the parts that no later write of its session has, and is `superseded` only if none is left. `TestAMoveSupersedesOnlyThePosition` shows it.

Such a result has two effects, the put as it was sent and the put as it stands, because release 0.1.0 knows a retry by the first. Results of level 1 are unchanged.
The simulation's check of last words now lets a put follow a later move if it leaves the position alone. It also demands that only a put supersedes a put, and that one which is applied sets all that no move has.
A planted return of this bug failed only 1 of 60 seeds with `--holds` and none of 106 without, since a crew seldom moved what it had just put. With `--movers` it does: that fault, and a put that keeps the wrong part, each fail 3 of the 60 seeds of `TestSeedsWithMovers`.
