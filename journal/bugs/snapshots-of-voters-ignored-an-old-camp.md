# Snapshots of voters ignored a camp on 0.3.0 that was ahead

**Found by** the review of the fixes to the voters, as vote-3. The voter gave the camp's commit numbers out again.

**Cause.** A voter stops only for a seal, since a bare claim may be a thief's. Release 0.3.0 shows none.

**Fix.** The voter asks such a camp for commits until one block has come, and takes that block's seal. It keeps the blocks for the force that follows. With the real 0.3.0, a camp that was 150,000 commits ahead stopped the voter, and the force fetched them all.

**Not chosen.** Believing the claim of an old release would let a stolen server stop all commits by posing as one.

**Test.** It went with the fix, when links with 0.3.0 were ended. `e2e.TestRelease030IsCutOffUntilItIsUpgraded` tests that.
