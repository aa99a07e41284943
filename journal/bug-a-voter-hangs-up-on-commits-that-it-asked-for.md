# A voter hangs up on commits that it has asked for

sweep-3. **Open.** `emberlab sim --from 54000029 --seeds 1 --owners --squatters --thief` showed it at afa039e9. A restored voter asked a camp for its commits, and stopped asking a moment later. The block was on its way by then.
A voter takes commits from a camp only while it is fetching, so it refused the block and closed the link. The camp dials again, and nothing is lost or wrong. But the simulation allows only a liar's message to be refused.

We left it. To drop the block and keep the link would leave the camp believing that it had been delivered, and a voter that needed it later might wait for it. A new link starts from what the voter has.

`replica.TestAVoterKeepsItsLinkToACampWhoseCommitsItNoLongerNeeds` is expected to fail.
