# Cold voters skipped a camp whose server was being replaced

A tester (a model) found it on real processes. A camp's server was revoked, and its successor was enrolled. The only voter was put back to a snapshot from before the successor's first link, did not wait for that camp, and made T-14 final a second time.

`liveSites` marked the camps as awaited while an enrolled server had yet to link, and then overwrote that with the census's word that all of this camp's servers were revoked. A successor of the same name also passed for the revoked server. Now the mark wins, and a revoked server stands only for its own key.
A voter doesn't keep the site of an enrolled key. So while any enrolled server has neither linked nor been revoked, cold voters also wait for camps that have been dismantled.

`TestColdVotersWaitForTheSuccessorOfARevokedServer` shows it.
