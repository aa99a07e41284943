# A voter hung up on commits that it had asked for

sweep-3. `emberlab sim --from 54000029 --seeds 1 --owners --squatters --thief` showed it at afa039e9. A restored voter asked a camp for its commits, and stopped asking a moment later. The block was on its way by then.
A voter takes commits from a camp only while it is fetching, so it refused the block and closed the link. The camp dialled again, and nothing was lost or wrong. But the simulation allows only a liar's message to be refused.

Now the voter puts such a block aside and keeps the link (`replica/salvage.go`). It lets go of the block once the other voters have brought those commits. If it has to fetch again before then, it takes the block with the usual checks, as if that had only just arrived.
A block from a peer that it has never asked still ends the link.

To drop the block would leave the camp believing that it had been delivered, and a voter that needed it later would wait for it. To renew the link at that point would be unsafe, since the voters wait for a camp's commits only while they have a link to it.

`replica.TestAVoterKeepsItsLinkToACampWhoseCommitsItNoLongerNeeds` shows it, and `replica.TestAVoterThatFetchesAgainTakesTheCommitsThatCameLate` holds the voter to the block.

At first it kept each block as it was decoded, which points into its frame. A frame with requests may have 48 MiB, so a stolen laptop that had been asked could have tied up 3 GiB at a voter.
That was never released. Now the block is packed afresh, and `replica.TestALateBlockDoesNotKeepItsFrameInMemory` shows it.

The cost is the memory of up to 64 packed blocks, or 13 MiB, for each link on which a voter has asked. With more than that on their way, the link ends as before, and the camp dials again.
