# A force overlooked a dark site that has only laptops

**Found by** a second reader at 34761590, before any release had it. `voters force` did not ask to give such a site up, though it may have shown final results that the voters lacked. The site was also missing from the overview.

**Cause.** To carry thousands of lone replicas, a voter stopped looking at the links that other sites' laptops had dialed. Lone replicas got a census of their own. A site with no server, and whose laptops have other names than it, was then in neither list.

**Fix.** A voter notes its contact with every site but the lone ones.

**Test.** `TestASiteWithOnlyLaptopsIsRememberedOnceItIsDark` in `internal/replica`.
