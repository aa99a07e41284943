# A booking stayed tentative after a dispatcher's committed cancel

reach-1. A crew sent a book twice, and a dispatcher cancelled it. A camp had the results of the second copy and of the cancel ahead of its log, and not the first copy's.
It executed the second copy in its place, and showed the cancelled booking as tentative, to a client that had been given the cancel as committed. The simulation found it with `--holds`, seed 55, under P4.

[The mend of xarchive-24](a-rivals-book-was-shown-as-final.md) caused it, by doubting the owner of every book that is executed in the place of its result. But a `duplicate` says whose the id is, and the view now remembers that.
After a `conflict` the owner is really unknown, and that booking stayed tentative until [xreach-2](an-early-edit-made-a-losers-book-final.md) was mended. `TestAnEarlyCancelMakesADuplicatesBookingFinal` shows it. It costs one map entry for each such duplicate.
