# The list of unfilled requests froze a replica

Found by the review of the rules at 28fc2a94. After 5,000 refused tries of one request, each read took 15 s under the lock.

**Cause.** All the request's wants were read again for each closed one. With `kind`, every want for an unknown resource was read as well, without limit.

**Fix.** A request is described once in a search. A search counts its work and stops after about 0.15 s, with a cursor, and the route goes on under a new hold of the lock. The wants of one request, and those that start in one minute, are still taken in one go.

**Test.** `TestTheTriesOfOneRequestAreReadOnce` and `TestAListOfOneKindStopsWhenItsWorkIsDone` in `internal/booking`.
