# A replica that stops answers its open waits

**Decision.** When a replica is stopped, a write that waits for its commit gets its tentative result with 200, about a second later. So `wait=committed` can end before its timeout, and a program must look at `state`, as it must after any wait.

**Undo it if** programs turn out to take an early tentative answer for a timeout, to their harm. The last option below is then the one to build.

## The problem

The review of the clients at 53f83f69 stopped a cut-off server during a wait of 20 s, which ended after 3 s. The libraries then try no other replica. The answer is true, and the write is saved.

## Options

All were only weighed, by reading the three libraries.

| | |
|-|-|
| Answer 503 | A client with one replica is told that its saved write only may be stored. One with several sends a second copy without having had the first answer, so two replicas may answer it differently. A clean stop would become as bad as a crash. |
| Keep 200, and let the libraries send the write again elsewhere | A token has room for only some of a batch's tickets. The second copy could commit first, with another result than the caller is given. |
| Put off the stop | A wait may last ten minutes. |
| Mark the answer, wait at another replica by reading, and only then send the write again | It is safe, but takes a new header and a second kind of retry in each library. A write that has not committed within a second is usually in a cut-off camp, where the other replica can't commit it either. |
