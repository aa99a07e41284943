# A camp sent ranges that others had already sent for it

**Found by** `TestCampsShareABacklogWhateverTheirLinksDo`, once other changes had shifted its timing.

**How it showed.** Four camps took 35.6 s to share a backlog, where 35 are allowed.

**Cause.** One camp had been asked for far more ranges than the others. Those helped out with their idle links, but it never asked again, and sent its whole share.

**Fix.** Between sites, a range that has been waiting for 5 s is offered again. Six seeds took 33.3 to 36.5 s before, and take 32.8 to 34.1 s now.

**Test.** The same.
