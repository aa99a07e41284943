# A camp's waiting change differed from a voter's in its mark, or in its state

xarchive-22, xarchive-23. The simulation with `--owners --seasons` found both. Neither hid a change.

A waiting `seen` named a version that the camp had forgotten, and the camp put that before the book. Its next mark then named the book as the last that the owner had learnt. A forgotten version now comes after its book.
`TestACampPutsAForgottenVersionAfterItsBook` shows that (xarchive-22). It was still put before an amend of the owner's that the base had kept, until [xreach-7](a-second-seen-was-taken-for-an-old-one.md) was mended.

All the notices of an id are kept together, so one name's waiting write made another's change look tentative, and only at the camp, which had forgotten whose the id was. A view now notes whose notices its waiting writes have put.
A first mend compared the notice with the committed one, and seed 9710335 showed that a camp and a voter can then differ the other way.
`TestAnothersWaitingNoticeLeavesAChangeCommitted` shows that (xarchive-23). Neither costs anything.
