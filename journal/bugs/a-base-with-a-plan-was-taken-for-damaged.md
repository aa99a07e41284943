# A base with a plan was taken for damaged

A base has the result of each id that it keeps, in the order of their commits. The steps of a plan share a commit, so a base that kept two of them had that result twice, and its decoder refused it.
The first read of such a result made a camp server or a laptop call its history damaged and throw it away. Voters went on.

Many seeds of `emberlab sim --mixed --plans` with an archive showed it, from 36 on, and so did the independent check. No release had plans.
A base now has each commit once (ecb62e7b), and `api.TestACampStartsFromABaseThatKeepsSeveralStepsOfAPlan` guards that.
