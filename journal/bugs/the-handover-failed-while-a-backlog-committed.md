# The handover failed while a backlog committed

**Found by** a tester (a model), after face3eb6. No release has had it.

**How it showed.** While 60,000 waiting writes committed, `emberline history --since` printed nothing and exited 5, once in each of three returns.

**Cause.** That commit gave the waiting writes pages. A cursor among them got 410 once the view had moved, and no library resumed from that.

**Fix.** The last page has all the tentative items again, as in 0.4.0, and the cursor is always a commit. The writes are still taken a turn at a time, and decoded only if the filter may select them.

Reading the code showed a second fault, which a longer page would have made likelier. A tentative edit took `was` from the committed row, which is the edit's own outcome if that has committed meanwhile. The row is now used only if the log has not grown.

**What else was weighed.** The replica could begin again at the page's commit. But the libraries and the command line pass on each item as it comes, so they would list a write several times, and keep tentative outcomes that no longer hold. To keep a copy of the view for each reader would need an expiry, and so the 410 again.

**Cost.** An answer without a filter is again as large as the backlog since that time, whatever its `limit`, and takes memory to match.

**Tests.** `TestAHandoverSaysWhatABookingHadThoughItsEditCommitsMeanwhile`, and `TestAHandoverOfABacklogIsWholeThoughItChanges`. That replaces `TestAHandoverPagesABacklog`, which asked for the 410.
