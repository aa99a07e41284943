# Two restored voters wait for a commit that the third holds as a proposal

stall-2. **Mended:** the mark now has the digest of its commit. The primary makes a commit and notes it in its mark. All voters stop before the others hear that it is final, and no camp gets it. Then the primary's folder is put back, while another voter has yet to recover from a restore.
Those two elect nobody until the commit turns up. The third voter has it in its Raft log, but can't be elected alone. [A fault run](../fault-runs.md#the-second-run-of-30-minutes) got there by way of [stall-1](a-restored-voter-looked-well-too-soon.md).

To let them elect the third would be wrong. A mark has only a commit's number. The third's proposal for that number may be a deposed primary's, while the other two gave it to another write, which a camp out of reach has shown as final.
The voters see the same in both cases, so they stall, and `status` names the mark. If it is deleted, the third voter is elected, and commits its proposals under the same numbers.

The voters that gather now tell each other their marks. One whose proposals lead from its last commit to a mark's digest takes them as commits, and the rest fetch them from it.
That is what a voter already did with the digest in a camp's base, so no rule of elections changed, which we had feared. A mark from before folder format 7 has no digest, and stalls as before until the voter has saved its next commit.

`commit.TestTwoRestoredVotersLetTheThirdCommitWhatAMarkNames` tries the right digest, another and none, and `replica.TestAProposalThatLeadsToAMarkCountsAsItsCommit` runs it with real blocks.
